package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.api.RunIds;
import io.willow.api.RunRequest;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.leader.JobDispatcher;
import io.willow.coordinator.planning.BranchOrder;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FinishedJob;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.script.CacheScope;
import io.willow.sql.script.Script;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Validates submissions, makes them durable exactly once, and waits for single jobs. */
public final class JobSubmitter {
  /** Someone is waiting at a terminal for single statements, so they precede default runs. */
  private static final int INTERACTIVE_PRIORITY = 10;

  private static final int MAX_ID_LENGTH = 200;

  static final String CANCELLATION_REASON = "Cancelled by request";

  /** Below every admission limit, so the leader would admit each ready job. */
  private static final int MAX_IDLE_JOB_COUNT = 64;

  private final EventLoopClient access;
  private final long ownSessionId;
  private final ClusterState state;
  private final Proposer proposer;
  private final int maxIdleJobCount;
  private final DefinitionLoader definitions;

  /** Logged with each run that outlives this process, so that a restart cannot change them. */
  private final Map<String, String> sparkDefaults;

  /** For a cluster without SQL defaults. */
  JobSubmitter(
      EventLoopClient access,
      long ownSessionId,
      ClusterState state,
      Proposer proposer,
      DefinitionLoader definitions,
      int unshardedJobCount) {
    this(access, ownSessionId, state, proposer, definitions, unshardedJobCount, Map.of());
  }

  /** See {@link JobDispatcher} for {@code unshardedJobCount}. */
  public JobSubmitter(
      EventLoopClient access,
      long ownSessionId,
      ClusterState state,
      Proposer proposer,
      DefinitionLoader definitions,
      int unshardedJobCount,
      Map<String, String> sparkDefaults) {
    this.sparkDefaults = sparkDefaults;
    maxIdleJobCount = Math.min(unshardedJobCount, MAX_IDLE_JOB_COUNT);
    this.ownSessionId = ownSessionId;
    this.state = state;
    this.proposer = proposer;
    this.access = access;
    this.definitions = definitions;
  }

  void submitRun(RunRequest request) {
    if (request.jobs().isEmpty() || request.maxJobs() < 0) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "A run needs at least one job and a non-negative max_jobs, but has %d jobs and max_jobs %d"
              .formatted(request.jobs().size(), request.maxJobs()));
    }
    if (request.jobs().size() > JobTable.MAX_UNFINISHED_JOBS) {
      throw new ApiException(
          ApiException.Kind.TOO_LARGE,
          "The run has %,d jobs, but the limit is %,d"
              .formatted(request.jobs().size(), JobTable.MAX_UNFINISHED_JOBS));
    }
    checkId(request.id());
    request.jobs().forEach(job -> JobTextLimit.checkNameLength(job.name()));
    RunSpec spec =
        new RunSpec(
                request.id(),
                computeFingerprint(
                    request.jobs().stream().map(RunRequest.JobSource::sql), request.parameters()),
                request.maxJobs(),
                request.priority(),
                request.parameters(),
                RunSpec.NO_OWNER,
                new RunSpec.Scheduling(
                    request.queue(), request.deadlineMillis(), request.jobTimeoutMillis()))
            .withClusterDefaults(sparkDefaults);
    RequestFence fence = openFence(spec.id());
    if (request.retryFailed()) {
      submitOrRetryRun(fence, spec, request);
    } else {
      submitJobs(fence, spec, request.jobs().size(), () -> splitRun(request));
    }
  }

  /** Jobs whose text {@code builder} may allocate only under a reservation of its length. */
  private record PendingJobs(long characterCount, Supplier<List<JobSpec>> builder) {}

  private PendingJobs splitRun(RunRequest request) {
    SplitRun run = SplitRun.splitScripts(request, this::findNameKind);
    return new PendingJobs(
        run.characterCount(),
        () -> {
          // Parsing a run that cannot fit would delay the submissions that wait for a reservation.
          JobTextLimit.checkQueueFits(
              run.jobCount(), run.characterCount(), this::countUnfinishedCharacters);
          return orderJobs(run);
        });
  }

  /** Call when the request {@code id} arrives. */
  RequestFence openFence(String id) {
    RequestFence fence = RequestFence.forRun(access, state, id);
    fence.readVersions();
    return fence;
  }

  CacheScope.NameKind findNameKind(String name) {
    return definitions.findNameKind(name);
  }

  private List<JobSpec> orderJobs(SplitRun run) {
    return orderJobs(run, _ -> new BitSet());
  }

  private List<JobSpec> orderJobs(SplitRun run, Function<List<JobSpec>, BitSet> committedFinder) {
    JobOrdering ordering = new JobOrdering(run, definitions::loadDefinitions, committedFinder);
    return access.callOnLoop(
        () ->
            ordering.createSpecs(
                name -> {
                  TableVersion table = state.getCatalog().findTable(name);
                  return table == null ? 0 : table.getSizeBytes();
                }));
  }

  private void submitOrRetryRun(RequestFence fence, RunSpec spec, RunRequest request) {
    SplitRun run = SplitRun.splitScripts(request, this::findNameKind);
    List<Command> commands =
        JobTextLimit.callWithReservation(
            run.characterCount(), () -> commitNextAttempt(fence, spec, run));
    for (Command command : commands) {
      int attempt = command instanceof Command.RetryRun retry ? retry.attempt() : 1;
      if (access.callOnLoop(() -> findRunAttempt(state.getJobs(), spec.id())) < attempt) {
        fence.recordFailure();
        throw createQueueFullError(request.jobs().size());
      }
    }
  }

  private List<Command> commitNextAttempt(RequestFence fence, RunSpec spec, SplitRun run) {
    List<Command> commands = new ArrayList<>();
    fence.applyOnce(
        () -> {
          commands.clear();
          createNextAttempt(spec, run).ifPresent(commands::add);
          return List.copyOf(commands);
        });
    return commands;
  }

  /** Returns no command if the run is unfinished, or has committed all of {@code requested}. */
  private Optional<Command> createNextAttempt(RunSpec spec, SplitRun requested) {
    record FinishedRun(Run run, List<FinishedJob> jobs) {}
    JobTable table = state.getJobs();
    FinishedRun finished =
        access
            .callOnLoop(
                () ->
                    Optional.ofNullable(table.findRun(spec.id()))
                        .filter(Run::isFinished)
                        .map(run -> new FinishedRun(run, FinishedJob.listJobs(run, table))))
            .orElse(null);
    if (finished == null) {
      return access
              .callOnLoop(
                  () ->
                      findRun(
                          table,
                          spec,
                          requested.request().jobs().size(),
                          System.currentTimeMillis()))
              .isPresent()
          ? Optional.empty()
          : Optional.of(new Command.SubmitRun(spec, checkTextFits(spec, orderJobs(requested))));
    }
    RunSpec earlier = finished.run().spec();
    if (!earlier.hasSameParameters(spec)) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "A retry of run "
              + spec.id()
              + " needs the same parameters, "
              + new TreeMap<>(earlier.parameters()));
    }
    boolean isSameRequest = earlier.fingerprint() == spec.fingerprint();
    boolean hasCommitted = finished.jobs().stream().allMatch(FinishedJob::isCommitted);
    List<JobSpec> jobs =
        RetrySelection.selectJobs(
            finished.jobs(),
            orderJobs(
                requested,
                listed ->
                    RetrySelection.findCommittedIndexes(finished.jobs(), listed, isSameRequest)),
            isSameRequest);
    return jobs.isEmpty() && hasCommitted
        ? Optional.empty()
        : Optional.of(
            new Command.RetryRun(spec, finished.run().attempt() + 1, checkTextFits(spec, jobs)));
  }

  private static int findRunAttempt(JobTable jobs, String runId) {
    return findUnexpiredRun(jobs, runId).map(Run::attempt).orElse(0);
  }

  private static Optional<Run> findUnexpiredRun(JobTable jobs, String runId) {
    checkNotExpired(jobs, runId);
    return Optional.ofNullable(jobs.findRun(runId));
  }

  void cancelRun(String runId) {
    RequestFence fence = RequestFence.forRun(access, state, runId);
    fence.applyOnce(
        () -> {
          if (!hasRunOfRequest(runId)) {
            // A submission that got status 503 may still be pending on its coordinator.
            // Only a chosen id must stay usable.
            fence.invalidateSubmissions(/* isFinal= */ RunIds.isGenerated(runId));
            if (!hasRunOfRequest(runId)) {
              throw new ApiException(
                  ApiException.Kind.NOT_FOUND, "Run " + runId + " does not exist");
            }
          }
          return List.of(
              fence.createCancellation(), new Command.CancelRequest(runId, CANCELLATION_REASON));
        });
  }

  /**
   * Runs one job that writes a table, and returns its record. Throws unless it commits.
   *
   * @param requestText all that the request specifies; another text under the same id is refused
   */
  Job executeJob(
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
  Job executeJob(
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
                computeFingerprint(Stream.of(job.name(), requestText), parameters),
                0,
                INTERACTIVE_PRIORITY,
                parameters,
                RunSpec.NO_OWNER,
                RunSpec.Scheduling.DEFAULT));
    return awaitCommit(
        id,
        submitJobs(
            fence,
            spec,
            1,
            () ->
                new PendingJobs(
                    job.describeStatement().length(),
                    () -> List.of(definitions.addLocks(job, files)))));
  }

  Map<String, String> getCurrentDefaults() {
    return sparkDefaults;
  }

  /** Returns the SQL defaults that the run {@code runId} has recorded, or else the current ones. */
  Map<String, String> readDefaults(String runId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(runId) instanceof Run run
                ? run.spec().getClusterDefaults(sparkDefaults)
                : sparkDefaults);
  }

  /**
   * Orders the branches of a multi-insert whose jobs take {@code runIds}. Those that a copy of the
   * request has submitted keep their position, since its later statements may have changed a view.
   */
  BranchOrder orderBranches(
      List<Script.Job> jobs, List<StatementSummary> summaries, List<String> runIds) {
    access.commit(new Command.Barrier());
    List<JobSpec> branches =
        summaries.stream()
            .map(
                summary ->
                    definitions.addLocks(QueryRunner.createJob("", summary), summary.targetFiles()))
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
    return BranchOrder.orderBranches(branches, submittedIndexes);
  }

  private Job awaitCommit(String runId, long jobId) {
    Job job =
        access.waitForValue(
            () -> {
              checkNotExpired(state.getJobs(), runId);
              return Optional.of(state.getJobs().getJob(jobId))
                  .filter(current -> current.outcome() != null);
            });
    JobOutcome outcome = Objects.requireNonNull(job.outcome());
    if (outcome.state() != JobState.COMMITTED) {
      throw toException(outcome);
    }
    return job;
  }

  private boolean hasRunOfRequest(String requestId) {
    return isSubmitted(requestId)
        || access.callOnLoop(state.getJobs()::getRuns).stream()
            .anyMatch(run -> run.spec().isPartOfRequest(requestId));
  }

  boolean isSubmitted(String runId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(runId) != null
                || state.getJobs().getRetention().isExpired(runId));
  }

  /** Starts a job that this coordinator drives and whose result it streams; returns its id. */
  long submitQuery(String requestId, JobSpec job, Map<String, String> parameters) {
    return submitQuery(openFence(requestId), requestId, job, parameters, sparkDefaults);
  }

  /** As above, for a job that cancelling {@code requestId} ends. */
  long submitQuery(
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
            INTERACTIVE_PRIORITY,
            parameters,
            ownSessionId,
            RunSpec.Scheduling.DEFAULT);
    try {
      return submitJobs(
          fence,
          // This coordinator plans the query, so its own defaults need no record.
          defaults.equals(sparkDefaults) ? spec : spec.withClusterDefaults(defaults),
          job.isExemptFromJobLimit() ? 0 : 1,
          () ->
              new PendingJobs(
                  job.describeStatement().length(),
                  () -> List.of(definitions.addLocks(job, TargetFiles.NONE))));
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

  static void checkId(String id) {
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

  private long submitJobs(
      RequestFence fence, RunSpec spec, int jobCount, Supplier<PendingJobs> jobs) {
    Supplier<Optional<Run>> lookup =
        () -> findRun(state.getJobs(), spec, jobCount, System.currentTimeMillis());
    try {
      Optional<Run> run =
          access
              .callOnLoop(lookup)
              // A coordinator that is catching up may still hold a run that has expired.
              .flatMap(_ -> access.readLatest(lookup))
              .or(() -> commitWithReservation(fence, spec, jobs.get(), lookup));
      if (run.isEmpty()) {
        fence.checkGuard(spec);
        throw createQueueFullError(jobCount);
      }
      return run.get().firstJobId();
    } catch (ApiException refusal) {
      if (spec.hasOwner()
          || refusal.getKind() == ApiException.Kind.UNAVAILABLE
          || tryFailBefore(fence, spec.id())) {
        throw refusal;
      }
      return access.callOnLoop(lookup).orElseThrow(() -> refusal).firstJobId();
    }
  }

  /**
   * Makes the request's failure final. Returns false if a copy of it has submitted {@code runId}.
   */
  boolean tryFailBefore(RequestFence fence, String runId) {
    if (!isSubmitted(runId)) {
      fence.recordFailure();
    }
    return !isSubmitted(runId);
  }

  private Optional<Run> commitWithReservation(
      RequestFence fence, RunSpec spec, PendingJobs jobs, Supplier<Optional<Run>> lookup) {
    Supplier<Optional<Run>> submission =
        () ->
            commitSubmission(fence, spec, () -> checkTextFits(spec, jobs.builder().get()), lookup);
    // An earlier copy of the request may have been logged during the wait.
    return JobTextLimit.callWithReservation(
        jobs.characterCount(), () -> access.callOnLoop(lookup).or(submission));
  }

  /** Usually takes one log entry, which also admits a single job to a cluster with few others. */
  private Optional<Run> commitSubmission(
      RequestFence fence,
      RunSpec spec,
      Supplier<List<JobSpec>> jobs,
      Supplier<Optional<Run>> lookup) {
    if (spec.hasOwner()) {
      access.commit(fence.guardSubmission(spec, new Command.SubmitRun(spec, jobs.get())));
      return access.callOnLoop(lookup);
    }
    long nextJobId = access.callOnLoop(state.getJobs()::getNextJobId);
    List<JobSpec> ordered = jobs.get();
    Command submission =
        fence.guardSubmission(spec, new Command.TrySubmitRun(spec, ordered, nextJobId));
    access.commit(
        submission,
        () ->
            ordered.size() == 1
                    && access.findLeaderId() instanceof String leaderId
                    && state.getMembers().findCoordinator(leaderId)
                        instanceof Members.Coordinator leader
                ? List.of(new Command.AdmitIfIdle(spec.id(), leader.sessionId(), maxIdleJobCount))
                : List.of());
    return access
        .callOnLoop(lookup)
        .or(
            () -> {
              // The local state now has every job that was submitted before this request.
              access.commit(fence.guardSubmission(spec, new Command.SubmitRun(spec, jobs.get())));
              return access.callOnLoop(lookup);
            });
  }

  private List<JobSpec> checkTextFits(RunSpec spec, List<JobSpec> jobs) {
    JobTextLimit.checkQueueFits(spec, jobs, this::countUnfinishedCharacters);
    return jobs;
  }

  private long countUnfinishedCharacters() {
    return access.callOnLoop(state.getJobs()::countUnfinishedCharacters);
  }

  private static void checkNotExpired(JobTable jobs, String runId) {
    if (jobs.findRun(runId) == null && jobs.getRetention().isExpired(runId)) {
      throw new ApiException(
          ApiException.Kind.EXPIRED,
          "Run "
              + runId
              + " has already finished, and its report has expired, so it is unknown whether it committed");
    }
  }

  private static Optional<Run> findRun(JobTable jobs, RunSpec spec, int jobCount, long timeMillis) {
    checkNotExpired(jobs, spec.id());
    Run run = jobs.findRun(spec.id());
    if (run == null
        && !spec.hasOwner()
        && !jobs.getRetention().canRetainId(spec.id(), timeMillis)) {
      throw new ApiException(
          ApiException.Kind.QUEUE_FULL,
          "The cluster has kept %,d run ids in the last %d days, which is its limit. Start ids that are not repeated later with 'auto-'"
              .formatted(RunRetention.MAX_CHOSEN_IDS, RunRetention.CHOSEN_ID_RETENTION.toDays()));
    }
    if (run != null && run.spec().fingerprint() != spec.fingerprint()) {
      throw createUsedIdError(spec.id());
    }
    if (run == null && jobCount > 0 && !jobs.canQueueJobs(jobCount)) {
      throw createQueueFullError(jobCount);
    }
    return Optional.ofNullable(run);
  }

  private static ApiException createUsedIdError(String id) {
    return new ApiException(
        ApiException.Kind.CONFLICT,
        "Run id " + id + " was already used for different statements or parameters");
  }

  private static ApiException createQueueFullError(int jobCount) {
    return new ApiException(
        ApiException.Kind.QUEUE_FULL,
        "%,d more jobs would exceed the limit of %,d unfinished jobs. Submit them again when others have ended"
            .formatted(jobCount, JobTable.MAX_UNFINISHED_JOBS));
  }

  private static long computeFingerprint(
      Stream<String> statements, Map<String, String> parameters) {
    return Fingerprints.computeFingerprint(
        Stream.concat(statements, Stream.of(new TreeMap<>(parameters).toString()))
            .map(text -> (text + '\0').getBytes(StandardCharsets.UTF_8)));
  }

  static ApiException toException(JobOutcome outcome) {
    String message = Objects.requireNonNullElse(outcome.error(), "The job has ended");
    ApiException.Kind kind;
    if (outcome.errorCode() != null) {
      kind = toKind(outcome.errorCode());
    } else if (message.equals(JobDispatcher.ORPHANED_QUERY_ERROR)) {
      kind = ApiException.Kind.UNAVAILABLE;
    } else {
      kind =
          outcome.state() == JobState.FAILED
              ? ApiException.Kind.INTERNAL
              : ApiException.Kind.CONFLICT;
    }
    return new ApiException(kind, message);
  }

  static ApiException toException(WillowException error) {
    return new ApiException(toKind(error.code()), String.valueOf(error.getMessage()), error);
  }

  private static ApiException.Kind toKind(ErrorCode code) {
    return switch (code) {
      case TABLE_NOT_FOUND -> ApiException.Kind.NOT_FOUND;
      case TABLE_ALREADY_EXISTS -> ApiException.Kind.CONFLICT;
      case PERMISSION_DENIED -> ApiException.Kind.FORBIDDEN;
      default -> ApiException.Kind.INVALID_REQUEST;
    };
  }
}
