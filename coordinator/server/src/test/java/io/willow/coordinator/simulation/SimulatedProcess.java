package io.willow.coordinator.simulation;

import io.willow.coordinator.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/** One process lifetime. A killed process drops its events, and a frozen one defers them. */
final class SimulatedProcess implements EventLoop {
  private final VirtualTime time;
  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private boolean isKilled;
  private int freezeCount;

  SimulatedProcess(VirtualTime time) {
    this.time = time;
  }

  boolean isKilled() {
    return isKilled;
  }

  boolean isRunning() {
    return !isKilled && freezeCount == 0;
  }

  void kill() {
    isKilled = true;
  }

  void freeze(long durationMillis) {
    freezeCount++;
    time.schedule(
        durationMillis,
        () -> {
          freezeCount--;
          runDeferred();
        });
  }

  void repeat(long intervalMillis, Runnable action) {
    schedule(
        intervalMillis,
        () -> {
          action.run();
          repeat(intervalMillis, action);
        });
  }

  private void runDeferred() {
    while (isRunning() && !deferred.isEmpty()) {
      deferred.remove().run();
    }
  }

  @Override
  public long getElapsedMillis() {
    return time.getMillis();
  }

  @Override
  public long getWallClockMillis() {
    return time.getMillis();
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    time.schedule(
        delayMillis,
        () -> {
          deferred.add(action);
          runDeferred();
        });
  }
}
