package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.api.RunIds;
import io.willow.api.RunRequest;
import io.willow.coordinator.planning.JobLockLimit;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Rejects the submissions that are malformed, or that do not fit beside the unfinished jobs. */
public final class SubmissionLimits {

  private static final int MAX_ID_LENGTH = 200;

  private final EventLoopClient access;
  private final JobTable jobTable;

  SubmissionLimits(EventLoopClient access, JobTable jobTable) {
    this.access = access;
    this.jobTable = jobTable;
  }

  static void checkRequest(RunRequest request, int fileCount) {
    if (fileCount == 0 || request.maxJobs() < 0) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "A run needs at least one job and a non-negative max_jobs, but has %d jobs and max_jobs %d"
              .formatted(fileCount, request.maxJobs()));
    }
  }

  public static void checkId(String id) {
    if (id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "id must have 1 to %d characters, but has %d".formatted(MAX_ID_LENGTH, id.length()));
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(id)) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST, "id must not contain an unpaired surrogate");
    }
    if (RunIds.isWriteId(id)) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "id '" + id + "' ends with #write-N, which is reserved for the statements of scripts");
    }
  }

  /** Throws unless a new run fits. Call on the event loop. */
  void checkCapacity(RunSpec spec, int jobCount) {
    if (!spec.hasResultSession()
        && !jobTable.getRetention().canRetainId(spec.id(), System.currentTimeMillis())) {
      throw new ApiException(
          ApiException.Kind.QUEUE_FULL,
          "The cluster has kept %,d run ids in the last %d days, which is its limit. Start ids that are not repeated later with 'auto-'"
              .formatted(RunRetention.MAX_CHOSEN_IDS, RunRetention.CHOSEN_ID_RETENTION.toDays()));
    }
    boolean isSealed = RunSealer.isLarge(jobCount);
    if (isSealed
        ? jobTable.getSealedJobCount() + jobCount > JobTextLimit.MAX_RUN_JOBS
        : jobCount > 0 && !jobTable.canQueueJobs(jobCount)) {
      throw createQueueFullError(jobCount, isSealed);
    }
  }

  void checkTextFits(SplitRun run) {
    JobTextLimit.checkQueueFits(
        run.jobCount(), run.characterCount(), this::countUnfinishedCharacters);
  }

  List<JobSpec> checkJobsFit(RunSpec spec, List<JobSpec> jobs, JobLockLimit locks) {
    JobTextLimit.checkQueueFits(spec, jobs, this::countUnfinishedCharacters);
    return locks.reserveLocks(spec, jobs, () -> access.callOnLoop(jobTable::estimateLockBytes));
  }

  private long countUnfinishedCharacters() {
    return access.callOnLoop(jobTable::countUnfinishedCharacters);
  }

  static ApiException createQueueFullError(int jobCount, boolean isSealed) {
    return new ApiException(
        ApiException.Kind.QUEUE_FULL,
        "%,d more jobs would exceed the limit of %,d unfinished jobs. Submit them again when others have ended"
            .formatted(
                jobCount, isSealed ? JobTextLimit.MAX_RUN_JOBS : JobTable.MAX_UNFINISHED_JOBS));
  }
}
