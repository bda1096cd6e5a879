package io.willow.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A Ratis request to install a snapshot, with the history of the entries that it replaces. */
record SnapshotTransfer(AppliedHistory leaderHistory, byte[] request) {
  byte[] encode() {
    byte[] history = leaderHistory.encode();
    return ByteBuffer.allocate(Integer.BYTES + history.length + request.length)
        .putInt(history.length)
        .put(history)
        .put(request)
        .array();
  }

  static SnapshotTransfer decode(byte[] bytes) {
    int historyBytes = ByteBuffer.wrap(bytes).getInt();
    return new SnapshotTransfer(
        AppliedHistory.decode(ByteBuffer.wrap(bytes, Integer.BYTES, historyBytes)),
        Arrays.copyOfRange(bytes, Integer.BYTES + historyBytes, bytes.length));
  }
}
