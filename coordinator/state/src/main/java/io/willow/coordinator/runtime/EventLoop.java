package io.willow.coordinator.runtime;

import java.util.concurrent.Executor;

/**
 * The single thread and the clock of a coordinator's control logic. Production uses {@link
 * ThreadEventLoop}; the simulation substitutes virtual time.
 */
public interface EventLoop extends Executor {
  /** Returns a monotonic time. */
  long getElapsedMillis();

  long getWallClockMillis();

  void schedule(long delayMillis, Runnable action);
}
