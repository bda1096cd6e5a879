package io.willow.coordinator.service;

import static java.util.Objects.requireNonNull;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.api.RunIds;
import io.willow.api.RunRequest;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.leader.JobDispatcher;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.sql.TargetFiles;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Validates submissions, makes them durable exactly once, and waits for single jobs. */
public final class JobSubmitter {
  /** Someone is waiting at a terminal for single statements, so they precede default runs. */
  private static final int INTERACTIVE_PRIORITY = 10;

  private static final int MAX_ID_LENGTH = 200;

  /** Below every admission limit, so the leader would admit each ready job. */
  private static final int MAX_IDLE_JOB_COUNT = 64;

  private final ControlAccess access;
  private final long ownSessionId;
  private final ClusterState state;
  private final Proposer proposer;
  private final int maxIdleJobCount;
  private final DefinitionLoader definitions;

  /** See {@link JobDispatcher} for {@code unshardedJobCount}. */
  public JobSubmitter(
      ControlAccess access,
      long ownSessionId,
      ClusterState state,
      Proposer proposer,
      DefinitionLoader definitions,
      int unshardedJobCount) {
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
                request.queue(), request.deadlineMillis(), request.jobTimeoutMillis()));
    if (!request.retryFailed() || !tryRetryRun(spec, request)) {
      submitJobs(spec, request.jobs().size(), () -> orderJobs(request));
    }
  }

  private List<JobSpec> orderJobs(RunRequest request) {
    JobOrdering ordering = new JobOrdering(request, definitions::loadDefinitions);
    return access.callOnLoop(
        () ->
            ordering.createSpecs(
                name -> {
                  TableVersion table = state.getCatalog().findTable(name);
                  return table == null ? 0 : table.getSizeBytes();
                }));
  }

  /** Returns false if there is no finished run to retry. */
  private boolean tryRetryRun(RunSpec spec, RunRequest request) {
    record FinishedRun(Run run, RetrySelection selection) {}
    FinishedRun finished =
        access
            .readLatest(
                () -> {
                  JobTable jobs = state.getJobs();
                  return Optional.ofNullable(jobs.findRun(spec.id()))
                      .filter(Run::isFinished)
                      .map(run -> new FinishedRun(run, new RetrySelection(run, jobs)));
                })
            .orElse(null);
    if (finished == null) {
      return false;
    }
    if (!finished.run().spec().parameters().equals(spec.parameters())) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "A retry of run "
              + spec.id()
              + " needs the same parameters, "
              + new TreeMap<>(finished.run().spec().parameters()));
    }
    List<JobSpec> jobs = finished.selection().selectJobs(orderJobs(request));
    if (jobs.isEmpty() && finished.selection().hasEveryJobCommitted()) {
      return true;
    }
    int attempt = finished.run().attempt() + 1;
    access.commit(new Command.RetryRun(spec, attempt, jobs));
    if (access.callOnLoop(() -> findRunAttempt(state.getJobs(), spec.id())) < attempt) {
      throw createQueueFullError(jobs.size());
    }
    return true;
  }

  private static int findRunAttempt(JobTable jobs, String runId) {
    checkNotExpired(jobs, runId);
    return requireNonNull(jobs.findRun(runId)).attempt();
  }

  void cancelRun(String runId) {
    List<Run> runs =
        access.readLatest(
            () -> {
              JobTable jobs = state.getJobs();
              List<Run> unfinished =
                  jobs.listUnfinishedRuns().stream()
                      .filter(run -> RunIds.isPartOfRequest(run.spec().id(), runId))
                      .toList();
              if (unfinished.isEmpty()
                  && jobs.findRun(runId) == null
                  && !jobs.getRetention().isExpired(runId)) {
                throw new ApiException(
                    ApiException.Kind.NOT_FOUND, "Run " + runId + " does not exist");
              }
              return unfinished;
            });
    runs.forEach(
        run ->
            access.commit(
                new Command.CancelRun(run.spec().id(), run.attempt(), "Cancelled by request")));
  }

  /**
   * Runs one job that writes a table, and throws unless it commits.
   *
   * @param requestText all that the request specifies; another text under the same id is refused
   */
  void executeJob(
      String id,
      String requestText,
      JobSpec job,
      TargetFiles files,
      Map<String, String> parameters) {
    RunSpec spec =
        new RunSpec(
            id,
            computeFingerprint(Stream.of(job.name(), requestText), parameters),
            0,
            INTERACTIVE_PRIORITY,
            parameters,
            RunSpec.NO_OWNER,
            RunSpec.Scheduling.DEFAULT);
    long jobId = submitJobs(spec, 1, () -> List.of(definitions.addLocks(job, files)));
    JobOutcome outcome =
        access.waitForValue(() -> Optional.ofNullable(state.getJobs().getJob(jobId).outcome()));
    if (outcome.state() != JobState.COMMITTED) {
      throw toException(outcome);
    }
  }

  boolean isSubmitted(String runId) {
    return access.callOnLoop(() -> state.getJobs().findRun(runId) != null);
  }

  /** Starts a job that this coordinator drives and whose result it streams; returns its id. */
  long submitQuery(JobSpec job, Map<String, String> parameters) {
    return submitQuery(RunIds.generateId(), job, parameters);
  }

  /** As above, for a job that cancelling {@code requestId} ends. */
  long submitQuery(String requestId, JobSpec job, Map<String, String> parameters) {
    // A query has no effect, so each delivery attempt is a run of its own.

    RunSpec spec =
        new RunSpec(
            RunIds.deriveId(requestId, UUID.randomUUID().toString()),
            0,
            0,
            INTERACTIVE_PRIORITY,
            parameters,
            ownSessionId,
            RunSpec.Scheduling.DEFAULT);
    try {
      return submitJobs(spec, 1, () -> List.of(job));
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
  }

  private long submitJobs(RunSpec spec, int jobCount, Supplier<List<JobSpec>> jobs) {
    Supplier<Optional<Run>> lookup =
        () -> findRun(state.getJobs(), spec, jobCount, System.currentTimeMillis());
    return access
        .callOnLoop(lookup)
        // A coordinator that is catching up may still hold a run that has expired.
        .flatMap(_ -> access.readLatest(lookup))
        .or(() -> commitSubmission(spec, jobs, lookup))
        .orElseThrow(() -> createQueueFullError(jobCount))
        .firstJobId();
  }

  /** Usually takes one log entry, which also admits a single job to a cluster with few others. */
  private Optional<Run> commitSubmission(
      RunSpec spec, Supplier<List<JobSpec>> jobs, Supplier<Optional<Run>> lookup) {
    if (spec.hasOwner()) {
      access.commit(new Command.SubmitRun(spec, jobs.get()));
      return access.callOnLoop(lookup);
    }
    long nextJobId = access.callOnLoop(state.getJobs()::getNextJobId);
    List<JobSpec> ordered = jobs.get();
    access.commit(
        () -> {
          List<Command> commands =
              new ArrayList<>(List.of(new Command.TrySubmitRun(spec, ordered, nextJobId)));
          if (ordered.size() == 1
              && access.findLeaderId() instanceof String leaderId
              && state.getMembers().findCoordinator(leaderId)
                  instanceof Members.Coordinator leader) {
            commands.add(new Command.AdmitIfIdle(spec.id(), leader.sessionId(), maxIdleJobCount));
          }
          return commands;
        });
    return access
        .callOnLoop(lookup)
        .or(
            () -> {
              // The local state now has every job that was submitted before this request.
              access.commit(new Command.SubmitRun(spec, jobs.get()));
              return access.callOnLoop(lookup);
            });
  }

  private static void checkNotExpired(JobTable jobs, String runId) {
    if (jobs.findRun(runId) == null && jobs.getRetention().isExpired(runId)) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Run " + runId + " has already finished, and its report has expired");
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
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "Run id " + spec.id() + " was already used for different statements or parameters");
    }
    if (run == null && !jobs.canQueueJobs(jobCount)) {
      throw createQueueFullError(jobCount);
    }
    return Optional.ofNullable(run);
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
