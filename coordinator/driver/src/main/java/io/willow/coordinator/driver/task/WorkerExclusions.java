package io.willow.coordinator.driver.task;

import io.willow.coordinator.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * The workers on which one job starts no task, because its other workers cannot reach them. The
 * sides of a network partition would otherwise recompute each other's outputs forever.
 */
public final class WorkerExclusions {
  private static final long FIRST_DURATION_MILLIS = 10_000;

  private record Exclusion(long durationMillis, long endMillis) {}

  private final EventLoop loop;
  private final Map<String, Exclusion> exclusions = new HashMap<>();

  WorkerExclusions(EventLoop loop) {
    this.loop = loop;
  }

  /** Each exclusion of a worker lasts twice as long as the last, so one outlasts any job. */
  public void excludeWorker(String workerId) {
    if (!isExcluded(workerId)) {
      long durationMillis =
          exclusions.get(workerId) instanceof Exclusion last
              ? 2 * last.durationMillis()
              : FIRST_DURATION_MILLIS;
      exclusions.put(
          workerId, new Exclusion(durationMillis, loop.getElapsedMillis() + durationMillis));
    }
  }

  public boolean isExcluded(String workerId) {
    return exclusions.get(workerId) instanceof Exclusion exclusion
        && loop.getElapsedMillis() < exclusion.endMillis();
  }

  /** Call when the job loses a worker, which may have been the only one that it could use. */
  public void clearExclusions() {
    exclusions.clear();
  }
}
