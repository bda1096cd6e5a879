package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.api.RunIds;
import io.willow.api.RunRequest;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FinishedJob;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.coordinator.submission.RequestDeduplicator.PendingJobs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Submits, retries and cancels runs of job files. */
public final class RunSubmitter {
  private final EventLoopClient access;
  private final ClusterState state;
  private final RequestDeduplicator requests;
  private final SubmissionLimits limits;
  private final DefinitionLoader definitions;

  /** Logged with each run, so that a restart cannot change them. */
  private final Map<String, String> sparkDefaults;

  public RunSubmitter(
      EventLoopClient access,
      ClusterState state,
      RequestDeduplicator requests,
      DefinitionLoader definitions,
      Map<String, String> sparkDefaults) {
    this.access = access;
    this.state = state;
    this.requests = requests;
    this.definitions = definitions;
    this.sparkDefaults = sparkDefaults;
    limits = new SubmissionLimits(access, state.getJobs());
  }

  public void submitRun(RunRequest request) {
    SubmissionLimits.checkRequest(request);
    RunSpec spec =
        new RunSpec(
                request.id(),
                RequestDeduplicator.computeFingerprint(
                    request.jobs().stream().map(RunRequest.JobSource::sql), request.parameters()),
                request.maxJobs(),
                request.priority(),
                request.parameters(),
                RunSpec.NO_RESULT_SESSION,
                new RunSpec.Scheduling(
                    request.queue(), request.deadlineMillis(), request.jobTimeoutMillis()))
            .withClusterDefaults(sparkDefaults);
    RequestFence fence = requests.openFence(spec.id());
    if (request.retryFailed()) {
      submitOrRetryRun(fence, spec, request);
    } else {
      requests.submitJobs(fence, spec, request.jobs().size(), () -> splitRun(request));
    }
  }

  private PendingJobs splitRun(RunRequest request) {
    SplitRun run = SplitRun.splitScripts(request, definitions::findNameKind);
    return new PendingJobs(
        run.characterCount(),
        () -> {
          // Parsing a run that cannot fit would delay the submissions that wait for a reservation.
          limits.checkTextFits(run);
          return orderJobs(run);
        });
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
    SplitRun run = SplitRun.splitScripts(request, definitions::findNameKind);
    List<Command> commands =
        JobTextLimit.callWithReservation(
            run.characterCount(), () -> commitNextAttempt(fence, spec, run));
    for (Command command : commands) {
      int attempt = command instanceof Command.RetryRun retry ? retry.attempt() : 1;
      if (access.callOnLoop(() -> findRunAttempt(state.getJobs(), spec.id())) < attempt) {
        fence.recordFailure();
        throw SubmissionLimits.createQueueFullError(request.jobs().size());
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
              .callOnLoop(() -> requests.findRun(spec, requested.request().jobs().size()))
              .isPresent()
          ? Optional.empty()
          : Optional.of(
              new Command.SubmitRun(spec, limits.checkTextFits(spec, orderJobs(requested))));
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
            new Command.RetryRun(
                spec, finished.run().attempt() + 1, limits.checkTextFits(spec, jobs)));
  }

  private static int findRunAttempt(JobTable jobs, String runId) {
    return RequestDeduplicator.findUnexpiredRun(jobs, runId).map(Run::attempt).orElse(0);
  }

  public void cancelRun(String runId) {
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
              fence.createCancellation(),
              new Command.CancelRequest(runId, JobErrors.CANCELLATION_REASON));
        });
  }

  private boolean hasRunOfRequest(String requestId) {
    return requests.isSubmitted(requestId)
        || access.callOnLoop(state.getJobs()::getRuns).stream()
            .anyMatch(run -> run.spec().isPartOfRequest(requestId));
  }
}
