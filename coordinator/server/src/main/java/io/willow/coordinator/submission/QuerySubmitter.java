package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.api.QueryRequest;
import io.willow.api.QueueStatus;
import io.willow.api.RunIds;
import io.willow.coordinator.leader.JobDispatcher;
import io.willow.coordinator.planning.BranchOrder;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FinishedJob;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.submission.RequestDeduplicator.PendingJobs;
import io.willow.scheduler.JobRank;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.script.CacheScope;
import io.willow.sql.script.Script;
import io.willow.sql.session.CacheOwner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Submits the single statements of a request: queries, and writes whose commit it waits for. */
public final class QuerySubmitter {

  private final EventLoopClient access;
  private final long ownSessionId;
  private final ClusterState state;
  private final Proposer proposer;
  private final RequestDeduplicator requests;
  private final DefinitionLoader definitions;

  /** Logged with each run that outlives this process, so that a restart cannot change them. */
  private final Map<String, String> sparkDefaults;

  public QuerySubmitter(
      EventLoopClient access,
      long ownSessionId,
      ClusterState state,
      Proposer proposer,
      RequestDeduplicator requests,
      DefinitionLoader definitions,
      Map<String, String> sparkDefaults) {
    this.access = access;
    this.ownSessionId = ownSessionId;
    this.state = state;
    this.proposer = proposer;
    this.requests = requests;
    this.definitions = definitions;
    this.sparkDefaults = sparkDefaults;
  }

  public RequestDeduplicator getRequests() {
    return requests;
  }

  public static JobSpec createJob(String sql, StatementSummary summary) {
    return createJob(new JobSpec.Sql(sql), summary);
  }

  public static JobSpec createJob(JobSpec.Statement statement, StatementSummary summary) {
    return new JobSpec(
        CacheOwner.isCacheTable(summary.target())
            ? "cache"
            : Objects.requireNonNullElse(summary.target(), "query"),
        statement,
        summary.target(),
        summary.inputs(),
        0,
        JobOrdering.createLocks(summary),
        new JobSpec.Origin("", 0, 0));
  }

  public JobSpec addLocks(JobSpec job, TargetFiles files) {
    return definitions.addLocks(job, files);
  }

  public CacheScope.NameKind findNameKind(String name) {
    return definitions.findNameKind(name);
  }

  /**
   * Runs one job that writes a table, and returns its record. Throws unless it commits.
   *
   * @param requestText all that the request specifies; another text under the same id is refused
   */
  public Job executeJob(
      RequestFence fence,
      String id,
      String requestText,
      JobSpec job,
      TargetFiles files,
      Map<String, String> parameters) {
    return executeJob(
        fence,
        id,
        requestText,
        job,
        files,
        parameters,
        spec -> spec.withClusterDefaults(sparkDefaults));
  }

  /** As above, but {@code defaultsRecorder} adds the cluster's SQL defaults to the run. */
  public Job executeJob(
      RequestFence fence,
      String id,
      String requestText,
      JobSpec job,
      TargetFiles files,
      Map<String, String> parameters,
      UnaryOperator<RunSpec> defaultsRecorder) {
    RunSpec spec =
        defaultsRecorder.apply(
            new RunSpec(
                id,
                RequestDeduplicator.computeFingerprint(
                    Stream.of(job.name(), requestText), parameters),
                0,
                JobRank.INTERACTIVE_PRIORITY,
                parameters,
                RunSpec.NO_RESULT_SESSION,
                createScheduling(parameters),
                Caller.getUser()));
    return awaitCommit(
        id,
        requests.submitJobs(
            fence,
            spec,
            1,
            () ->
                new PendingJobs(
                    job.getStoredText().length(),
                    () ->
                        List.of(
                            definitions.addLocks(
                                requests.getAuthorizer().checkTargets(spec.owner(), job, files),
                                files)))));
  }

  private static RunSpec.Scheduling createScheduling(Map<String, String> parameters) {
    String queue = parameters.getOrDefault(QueryRequest.QUEUE, QueueStatus.DEFAULT_NAME);
    QueueStatus.checkName(queue);
    return new RunSpec.Scheduling(queue, 0, 0);
  }

  public Map<String, String> getCurrentDefaults() {
    return sparkDefaults;
  }

  /** Returns the SQL defaults that the run {@code runId} has recorded, or else the current ones. */
  public Map<String, String> readDefaults(String runId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(runId) instanceof Run run
                ? run.spec().getClusterDefaults(sparkDefaults)
                : sparkDefaults);
  }

  /**
   * Orders the insert clauses of a multi-insert whose jobs take {@code runIds}. Those that a copy
   * of the request has submitted keep their position, since its later statements may have changed a
   * view.
   */
  public BranchOrder orderInsertClauses(
      List<Script.Job> jobs, List<StatementSummary> summaries, List<String> runIds) {
    access.commit(new Command.Barrier());
    List<JobSpec> clauses =
        summaries.stream()
            .map(summary -> definitions.addLocks(createJob("", summary), summary.targetFiles()))
            .toList();
    List<Long> submittedHashes =
        access.callOnLoop(
            () ->
                runIds.stream()
                    .map(state.getJobs()::findRun)
                    .filter(Objects::nonNull)
                    .flatMap(run -> run.statementHashes().stream())
                    .toList());
    List<Integer> submittedIndexes = new ArrayList<>();
    for (long hash : submittedHashes) {
      IntStream.range(0, jobs.size())
          .filter(
              index ->
                  !submittedIndexes.contains(index)
                      && FinishedJob.hashText(jobs.get(index).sql()) == hash)
          .findFirst()
          .ifPresent(submittedIndexes::add);
    }
    return BranchOrder.orderBranches(clauses, submittedIndexes);
  }

  /** Waits for the only job of a submitted run. Throws unless it commits. */
  public void awaitRun(Identity user, String runId) {
    awaitCommit(
        runId,
        access.callOnLoop(
            () ->
                RequestDeduplicator.findUnexpiredRun(state.getJobs(), runId)
                    .filter(run -> run.spec().owner().equals(user))
                    .orElseThrow(() -> RequestDeduplicator.createOtherUserError(runId))
                    .firstJobId()));
  }

  private Job awaitCommit(String runId, long jobId) {
    Job job =
        access.waitForValue(
            () -> {
              RequestDeduplicator.checkNotExpired(state.getJobs(), runId);
              return Optional.of(state.getJobs().getJob(jobId))
                  .filter(current -> current.outcome() != null);
            });
    JobOutcome outcome = Objects.requireNonNull(job.outcome());
    if (outcome.state() != JobState.COMMITTED) {
      throw JobErrors.toException(outcome);
    }
    return job;
  }

  /** Starts a job that this coordinator drives and whose result it streams; returns its id. */
  public long submitQuery(String requestId, JobSpec job, Map<String, String> parameters) {
    return submitQuery(requests.openFence(requestId), requestId, job, parameters, sparkDefaults);
  }

  /** As above, for a job that cancelling {@code requestId} ends. */
  public long submitQuery(
      RequestFence fence,
      String requestId,
      JobSpec job,
      Map<String, String> parameters,
      Map<String, String> defaults) {
    // A query has no effect, so each delivery attempt is a run of its own.

    RunSpec spec =
        new RunSpec(
            RunIds.generateQueryId(requestId),
            0,
            0,
            JobRank.INTERACTIVE_PRIORITY,
            parameters,
            ownSessionId,
            createScheduling(parameters),
            Caller.getUser());
    try {
      return requests.submitJobs(
          fence,
          // This coordinator plans the query, so its own defaults need no record.
          defaults.equals(sparkDefaults) ? spec : spec.withClusterDefaults(defaults),
          job.isExemptFromJobLimit() ? 0 : 1,
          () ->
              new PendingJobs(
                  job.getStoredText().length(), () -> List.of(definitions.addQueryLocks(job))));
    } catch (ApiException e) {
      access.executeOnLoop(() -> cancelIfSubmitted(spec.id()));
      throw e;
    }
  }

  /** A submission that timed out can still be applied, and then nobody would read its result. */
  private void cancelIfSubmitted(String runId) {
    proposer.propose(
        new Command.Barrier(),
        () -> {
          Run run = state.getJobs().findRun(runId);
          if (run != null) {
            proposer.propose(
                new Command.CancelJob(run.firstJobId(), JobDispatcher.ORPHANED_QUERY_ERROR));
          }
        });
  }
}
