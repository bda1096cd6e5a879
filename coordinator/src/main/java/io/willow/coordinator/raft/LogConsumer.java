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

  /** Returns whether a snapshot that no digest confirms is complete and undamaged. */
  boolean isSnapshotIntact(byte[] snapshot);

  void onLeaderChanged();
}
