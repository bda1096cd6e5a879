package io.willow.coordinator.raft;

/** The application behind a {@link RaftNode}. Entries and snapshots arrive in log order. */
public interface LogConsumer {
  void applyEntry(byte[] entry);

  /** Returns the state after every entry passed to {@link #applyEntry} so far. */
  byte[] createSnapshot();

  void restoreSnapshot(byte[] snapshot);

  void onLeaderChanged();
}
