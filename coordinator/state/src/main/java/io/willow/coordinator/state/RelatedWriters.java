package io.willow.coordinator.state;

import io.willow.coordinator.dependency.AccessSet;
import io.willow.coordinator.dependency.AccessSet.Conflict;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * A table's writers without the appends that read nothing of a failed writer. Those of other runs
 * neither depend on it nor make up for its failure, so thousands of failing appends need not visit
 * each other. It serves every failed writer that has the same targets and locations.
 */
final class RelatedWriters {
  private final AccessSet writes;
  private final LockQueue queue = new LockQueue();
  private long lastScannedId;

  RelatedWriters(JobSpec failed) {
    writes = selectWrites(failed);
  }

  private static AccessSet selectWrites(JobSpec job) {
    List<LocationLock> locations =
        job.locks().locations().stream().filter(LocationLock::isWrite).toList();
    return new AccessSet(List.of(), Map.of(), job.listTargets(), RowScope.ALL, locations);
  }

  boolean servesJob(JobSpec failed) {
    return writes.equals(selectWrites(failed));
  }

  /** Adds the jobs that {@code allWriters} has got since the last call, and returns the queue. */
  LockQueue updateQueue(LockQueue allWriters, LongFunction<JobSpec> specLoader) {
    allWriters
        .getScopes()
        .visitScopes(
            lastScannedId,
            (jobId, scope) -> {
              lastScannedId = jobId;
              JobSpec spec = specLoader.apply(jobId);
              if (!spec.locks().keepsRows()
                  || spec.getAccessSet()
                      .conflictsWith(writes, Conflict.READS_TABLE, Conflict.READS_LOCATION)) {
                queue.addJob(jobId, scope);
              }
            });
    return queue;
  }

  void removeJob(long jobId) {
    queue.removeJob(jobId);
  }
}
