package io.willow.coordinator.planning;

import io.willow.api.ApiException;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.RunSpec;
import io.willow.sql.parser.Script;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the text of unfinished jobs, which every coordinator holds on its heap. An instance counts
 * one run while its scripts are split, and is thread-safe.
 */
public final class JobTextLimit {
  private static final long MAX_CHARACTERS = Runtime.getRuntime().maxMemory() / 16;

  /** The limit on the number of jobs bounds the shorter ones, so queries work when text is full. */
  private static final int MIN_LIMITED_CHARACTERS_PER_JOB = 1_024;

  private static final String EXPLANATION =
      "Each job of a script counts the settings and temporary views before it";

  private final AtomicLong jobCount = new AtomicLong();
  private final AtomicLong characterCount = new AtomicLong();

  JobTextLimit() {}

  void addJobs(List<Script.Job> jobs) {
    if (jobCount.addAndGet(jobs.size()) > JobTable.MAX_UNFINISHED_JOBS) {
      throw new ApiException(
          ApiException.Kind.TOO_LARGE,
          "The run has more than %,d jobs, which is the limit"
              .formatted(JobTable.MAX_UNFINISHED_JOBS));
    }
    checkRunFits(
        characterCount.addAndGet(jobs.stream().mapToLong(job -> job.sql().length()).sum()));
  }

  /** Throws unless {@code jobs} fit beside the text of the unfinished jobs. */
  public static void checkQueueFits(
      RunSpec run, List<JobSpec> jobs, LongSupplier unfinishedCharacterCount) {
    long addedCount = run.countCharacters(jobs);
    checkRunFits(addedCount);
    if (addedCount > (long) MIN_LIMITED_CHARACTERS_PER_JOB * jobs.size()
        && addedCount + unfinishedCharacterCount.getAsLong() > MAX_CHARACTERS) {
      throw new ApiException(
          ApiException.Kind.QUEUE_FULL,
          "%,d more characters would exceed the limit of %,d for unfinished jobs. %s. Submit them again when others have ended"
              .formatted(addedCount, MAX_CHARACTERS, EXPLANATION));
    }
  }

  private static void checkRunFits(long runCharacterCount) {
    if (runCharacterCount > MAX_CHARACTERS) {
      throw new ApiException(
          ApiException.Kind.TOO_LARGE,
          "The jobs of the run have more than %,d characters, which is the limit for this coordinator's heap. %s"
              .formatted(MAX_CHARACTERS, EXPLANATION));
    }
  }
}
