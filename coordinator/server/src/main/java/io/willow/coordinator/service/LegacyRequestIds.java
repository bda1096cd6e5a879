package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.QueryRequest;
import io.willow.columnar.WillowException;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.SemanticsVersion;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.StatementSummary;
import io.willow.sql.script.Script;
import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Refuses to repeat a script whose statements an earlier release logged under other ids. The
 * repetition would not find them, and would commit them again.
 */
final class LegacyRequestIds {
  private LegacyRequestIds() {}

  static void rejectIfUsed(
      EventLoopClient access, ClusterState state, QueryRequest request, List<Script.Job> jobs) {
    String requestId = request.id();
    // Formats 1 to 3 logged each statement but the last as ID#INDEX.
    if (access.callOnLoop(
            () ->
                IntStream.range(0, jobs.size())
                    .anyMatch(index -> isUsed(state.getJobs(), requestId + "#" + index)))
        || (access.callOnLoop(() -> precedesLevel8(state.getJobs(), requestId))
            && jobs.stream().anyMatch(job -> isWriteSinceLevel8(job, request)))) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Run id %s was already used by an earlier release. Check which statements of the script have committed, and submit the others under a new id"
              .formatted(requestId));
    }
  }

  private static boolean precedesLevel8(JobTable jobs, String runId) {
    return jobs.findRun(runId) instanceof Run run
        && run.jobCount() == 1
        && jobs.getJob(run.firstJobId()).spec().semanticsVersion() < SemanticsVersion.LEVEL_8;
  }

  /** These statements had no effect and no write number, so they shift those of later writes. */
  private static boolean isWriteSinceLevel8(Script.Job job, QueryRequest request) {
    try {
      StatementSummary summary = SqlPlanner.summarizeStatement(job.sql(), request.parameters());
      return summary.isRefresh()
          || DatabaseTargets.isCreateTarget(summary.target())
          || DatabaseTargets.isDropTarget(summary.target());
    } catch (WillowException reportedByItsJob) {
      return false;
    }
  }

  private static boolean isUsed(JobTable jobs, String runId) {
    return jobs.findRun(runId) instanceof Run run
        ? run.jobCount() == 1 && jobs.getJob(run.firstJobId()).spec().origin() == null
        : jobs.getRetention().isExpired(runId);
  }
}
