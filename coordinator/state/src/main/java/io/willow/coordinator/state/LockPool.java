package io.willow.coordinator.state;

import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Lets jobs share their equal inputs, read scopes and location locks, and estimates the heap of
 * those and of their entries in {@link TableLocks}. No command's effect depends on the estimate.
 */
public final class LockPool {
  /**
   * An entry in the queue of a name or a location takes about 14 bytes. The rest is for the indexes
   * that a job's failure builds, which cannot be refused.
   */
  private static final int QUEUE_ENTRY_BYTES = 64;

  private final InstancePool<String> names = new InstancePool<>(name -> 160 + name.length());
  private final InstancePool<RowScope> scopes =
      new InstancePool<>(scope -> 160 + 240L * scope.ranges().size());
  private final InstancePool<LocationLock> locations =
      new InstancePool<>(lock -> 480 + lock.name().length() + 2L * lock.location().length());
  private final InstancePool<List<String>> inputLists = createListPool(names);
  private final InstancePool<List<LocationLock>> locationLists = createListPool(locations);
  private final InstancePool<Map<String, RowScope>> scopeMaps =
      new InstancePool<>(map -> 144 + 48L * map.size(), this::retainScopes, this::releaseScopes);
  private long queueBytes;

  private static <T> InstancePool<List<T>> createListPool(InstancePool<T> elements) {
    return new InstancePool<>(
        list -> 40 + 4L * list.size(),
        list -> list.stream().map(elements::retainValue).toList(),
        list -> list.forEach(elements::releaseValue));
  }

  /** Returns the heap that {@code jobs} add at most, once their views are expanded. */
  public static long estimateBytes(List<JobSpec> jobs) {
    LockPool pool = new LockPool();
    jobs.forEach(pool::retainLocks);
    return pool.getSizeBytes();
  }

  /** Returns the part of the estimate that {@code job} can share with no other job. */
  public static long estimateQueueBytes(JobSpec job) {
    return (long) QUEUE_ENTRY_BYTES * (job.inputs().size() + job.locks().locations().size());
  }

  /** Returns a job that equals {@code job}. */
  JobSpec retainLocks(JobSpec job) {
    queueBytes += estimateQueueBytes(job);
    JobSpec.Locks locks = job.locks();
    return new JobSpec(
        job.name(),
        job.statement(),
        job.target(),
        inputLists.retainValue(job.inputs()),
        job.downstreamBytes(),
        locks.equals(JobSpec.Locks.WHOLE_TABLES)
            ? JobSpec.Locks.WHOLE_TABLES
            : new JobSpec.Locks(
                scopeMaps.retainValue(locks.readScopes()),
                locks.writeScope(),
                locks.secondTarget(),
                locationLists.retainValue(locks.locations()),
                locks.keepsRows(),
                locks.ordering()),
        job.origin(),
        job.semanticsVersion(),
        job.owner());
  }

  /** {@code job} has the inputs and locks of a result of {@link #retainLocks}. */
  void releaseLocks(JobSpec job) {
    queueBytes -= estimateQueueBytes(job);
    inputLists.releaseValue(job.inputs());
    if (!job.locks().equals(JobSpec.Locks.WHOLE_TABLES)) {
      scopeMaps.releaseValue(job.locks().readScopes());
      locationLists.releaseValue(job.locks().locations());
    }
  }

  private Map<String, RowScope> retainScopes(Map<String, RowScope> readScopes) {
    Map<String, RowScope> shared = new LinkedHashMap<>();
    readScopes.forEach(
        (name, scope) -> shared.put(names.retainValue(name), scopes.retainValue(scope)));
    return shared;
  }

  private void releaseScopes(Map<String, RowScope> readScopes) {
    readScopes.keySet().forEach(names::releaseValue);
    readScopes.values().forEach(scopes::releaseValue);
  }

  long getSizeBytes() {
    return queueBytes
        + Stream.of(names, scopes, locations, inputLists, locationLists, scopeMaps)
            .mapToLong(InstancePool::getSizeBytes)
            .sum();
  }
}
