package io.willow.coordinator.raft;

import java.util.function.Supplier;

/** The application behind a {@link RaftNode}. Entries and snapshots arrive in log order. */
public interface LogConsumer {
  void applyEntry(byte[] entry);

  /**
   * Captures the state after every entry passed to {@link #applyEntry} so far. The result encodes
   * it, on any thread.
   */
  Supplier<byte[]> captureSnapshot();

  void restoreSnapshot(byte[] snapshot);

  void onLeaderChanged();
}
