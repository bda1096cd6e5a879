package io.willow.coordinator.raft;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;

/** What a coordinator reports to a recovering peer. An empty log ends at {@link #EMPTY_LOG}. */
record PeerStatus(
    long term,
    TermIndex lastEntry,
    boolean isLeader,
    boolean knowsLeader,
    boolean hasLostLog,
    boolean hasLostVote,
    boolean hasRejoined,
    boolean isCopy,
    AppliedHistory history) {
  /** Ratis sends this value for an empty log; real terms start at 1. */
  static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, 0);

  /** A log that contradicts {@code ownHistory} has none of its entries, and so counts as lost. */
  PeerStatus restrictTo(AppliedHistory ownHistory) {
    return history.contradicts(ownHistory)
        ? new PeerStatus(0, EMPTY_LOG, false, false, true, true, false, false, history)
        : this;
  }

  /**
   * Returns whether this log was rolled back, or {@code ownHistory} is too recent to tell if it
   * continues this log.
   */
  boolean isTooOldToCompare(AppliedHistory ownHistory) {
    return !hasLostLog
        && (lastEntry.getIndex() < ownHistory.replicatedIndex()
            || (isCopy && lastEntry.getIndex() < ownHistory.getLastIndex())
            || ownHistory.hasForgotten(lastEntry.getTerm()));
  }

  byte[] encode() {
    byte[] encodedHistory = history.encode();
    return ByteBuffer.allocate(3 * Long.BYTES + 6 + encodedHistory.length)
        .putLong(term)
        .putLong(lastEntry.getTerm())
        .putLong(lastEntry.getIndex())
        .put((byte) (isLeader ? 1 : 0))
        .put((byte) (knowsLeader ? 1 : 0))
        .put((byte) (hasLostLog ? 1 : 0))
        .put((byte) (hasLostVote ? 1 : 0))
        .put((byte) (hasRejoined ? 1 : 0))
        .put((byte) (isCopy ? 1 : 0))
        .put(encodedHistory)
        .array();
  }

  static PeerStatus decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new PeerStatus(
        buffer.getLong(),
        TermIndex.valueOf(buffer.getLong(), buffer.getLong()),
        buffer.get() != 0,
        buffer.get() != 0,
        buffer.get() != 0,
        buffer.get() != 0,
        buffer.get() != 0,
        buffer.get() != 0,
        AppliedHistory.decode(buffer));
  }
}
