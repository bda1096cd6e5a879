package io.willow.coordinator.planning;

import io.willow.api.ApiException;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LockPool;
import io.willow.coordinator.state.RunSpec;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the inputs and locks of unfinished jobs, which every coordinator holds on its heap. An
 * instance counts one submission until the replicated state does.
 */
public final class JobLockLimit implements AutoCloseable {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** The limit on the number of jobs bounds the smaller ones, so DROP TABLE is always accepted. */
  private static final int MIN_LIMITED_BYTES_PER_JOB = 1_024;

  private static final String EXPLANATION =
      "Each job locks every table that it reads, also through views, and each of their locations";

  /** Of the submissions that this coordinator is logging. */
  private static final AtomicLong PENDING_BYTES = new AtomicLong();

  private long reservedBytes;

  /** Throws if a part of a run's locks, or of its order, takes more than an empty queue has. */
  static void checkRunFits(long sizeBytes) {
    if (sizeBytes > MAX_BYTES) {
      throw new ApiException(
          ApiException.Kind.TOO_LARGE,
          "The locks of the run's jobs take more than %,d bytes, which is the limit for this coordinator's heap. %s. Split the run, or raise --coordinator-heap"
              .formatted(MAX_BYTES, EXPLANATION));
    }
  }

  /** Returns {@code jobs} if they fit beside the unfinished jobs. They replace earlier ones. */
  public List<JobSpec> reserveLocks(RunSpec run, List<JobSpec> jobs, LongSupplier unfinishedBytes) {
    close();
    long addedBytes = LockPool.estimateBytes(jobs);
    checkRunFits(addedBytes);
    // A query is never queued.
    if (run.hasResultSession() || addedBytes <= (long) MIN_LIMITED_BYTES_PER_JOB * jobs.size()) {
      return jobs;
    }
    reservedBytes = addedBytes;
    // In this order, a submission that is applied meanwhile is in at least one of the two sums.
    if (PENDING_BYTES.addAndGet(addedBytes) + unfinishedBytes.getAsLong() > MAX_BYTES) {
      close();
      throw new ApiException(
          ApiException.Kind.QUEUE_FULL,
          "%,d more bytes of locks would exceed the limit of %,d for unfinished jobs. %s. Submit them again when others have ended"
              .formatted(addedBytes, MAX_BYTES, EXPLANATION));
    }
    return jobs;
  }

  @Override
  public void close() {
    PENDING_BYTES.addAndGet(-reservedBytes);
    reservedBytes = 0;
  }
}
