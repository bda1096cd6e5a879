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
    boolean hasLostVote) {
  /** Ratis sends this value for an empty log; real terms start at 1. */
  static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, 0);

  byte[] encode() {
    return ByteBuffer.allocate(3 * Long.BYTES + 4)
        .putLong(term)
        .putLong(lastEntry.getTerm())
        .putLong(lastEntry.getIndex())
        .put((byte) (isLeader ? 1 : 0))
        .put((byte) (knowsLeader ? 1 : 0))
        .put((byte) (hasLostLog ? 1 : 0))
        .put((byte) (hasLostVote ? 1 : 0))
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
        buffer.get() != 0);
  }
}
