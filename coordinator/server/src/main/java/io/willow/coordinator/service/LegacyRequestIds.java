package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import java.util.stream.IntStream;

/**
 * Formats 1 to 3 logged each statement of a script but the last as {@code ID#INDEX}. A repetition
 * of such a request would not find them under the current ids, and would commit them again.
 */
final class LegacyRequestIds {
  private LegacyRequestIds() {}

  static void rejectIfUsed(
      EventLoopClient access, ClusterState state, String requestId, int jobCount) {
    if (access.callOnLoop(
        () ->
            IntStream.range(0, jobCount)
                .anyMatch(index -> isUsed(state.getJobs(), requestId + "#" + index)))) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Run id %s was already used by an earlier release. Check which statements of the script have committed, and submit the others under a new id"
              .formatted(requestId));
    }
  }

  private static boolean isUsed(JobTable jobs, String runId) {
    return jobs.findRun(runId) instanceof Run run
        ? run.jobCount() == 1 && jobs.getJob(run.firstJobId()).spec().origin() == null
        : jobs.getRetention().isExpired(runId);
  }
}
