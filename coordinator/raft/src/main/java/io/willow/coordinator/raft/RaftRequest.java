package io.willow.coordinator.raft;

import io.willow.columnar.Since;

/** A request from one coordinator to another. The {@code payload} encoding depends on the kind. */
public record RaftRequest(Kind kind, byte[] payload) {
  /** The first four kinds carry Ratis protocol buffers, one within a {@link SnapshotTransfer}. */
  public enum Kind {
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    START_ELECTION,
    /** Asks for the peer's {@link PeerStatus}. A peer answers even while it is recovering. */
    GET_STATUS,
    /** Forwards a log entry to the leader. */
    FORWARD_ENTRY,
    /** Asks which attachments of a snapshot the follower lacks; see {@link AttachmentTransfer}. */
    RESERVE_ATTACHMENTS,
    PUT_ATTACHMENT,
    /** Has the id of a voter that the peer does not list; see {@link RollbackDetector}. */
    @Since(9)
    ANNOUNCE_VOTER,
    /** Asks for a part of an attachment whose local copy is damaged. */
    @Since(9)
    GET_ATTACHMENT
  }
}
