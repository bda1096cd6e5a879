package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.api.JobUpload;
import io.willow.api.RunIds;
import io.willow.api.RunRequest;
import io.willow.coordinator.planning.JobLockLimit;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.ParsedRun;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.state.BlobTable;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FinishedJob;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.submission.RequestDeduplicator.PendingJobs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Submits, retries and cancels runs of job files. */
public final class RunSubmitter {
  private static final int TABLES_PER_TURN = 4_096;

  private final EventLoopClient access;
  private final ClusterState state;
  private final RequestDeduplicator requests;
  private final SubmissionLimits limits;
  private final RunSealer sealer;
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
    sealer = new RunSealer(access, state);
    limits = new SubmissionLimits(access, state.getJobs());
  }

  public JobUpload.Receipt uploadJobs(JobUpload upload) {
    return new JobUpload.Receipt(sealer.putBlob(RunFiles.encodeUpload(upload)));
  }

  public void submitRun(RunRequest request) {
    SubmissionLimits.checkId(request.id());
    // Before the uploads are read, so that a cancellation meanwhile stops the request.
    RequestFence fence = requests.openFence(request.id());
    BlobTable blobs = state.getJobs().getBlobs();
    if (!request.uploadIds().isEmpty()
        && !access.readLatest(() -> blobs.containsAll(request.uploadIds()))) {
      throw RunFiles.createMissingUploadError();
    }
    RunFiles files = new RunFiles(request, blobs.getReader());
    SubmissionLimits.checkRequest(request, files.getFileCount());
    RunSpec spec =
        new RunSpec(
                request.id(),
                files.getFingerprint(),
                request.maxJobs(),
                request.priority(),
                request.parameters(),
                RunSpec.NO_RESULT_SESSION,
                new RunSpec.Scheduling(
                    request.queue(), request.deadlineMillis(), request.jobTimeoutMillis()),
                Caller.getUser())
            .withClusterDefaults(sparkDefaults);
    if (request.retryFailed()) {
      submitOrRetryRun(fence, spec, files);
    } else {
      requests.submitJobs(fence, spec, files.getFileCount(), () -> createPendingJobs(files));
    }
  }

  /**
   * Jobs that may be parsed only under a reservation of {@code characterCount}.
   *
   * @param parser its argument may move the statements off the heap
   */
  private record PendingRun(
      long characterCount,
      int fileCount,
      boolean isSealed,
      Function<UnaryOperator<List<JobSpec.Statement>>, ParsedRun> parser) {}

  private PendingRun splitRun(RunFiles files) {
    if (files.isUploaded()) {
      return new PendingRun(
          JobTextLimit.UPLOAD_RESERVATION,
          files.getFileCount(),
          /* isSealed= */ true,
          storer -> files.parseParts(definitions::findNameKind, storer));
    }
    SplitRun run = SplitRun.splitScripts(files.getRequest(), definitions::findNameKind);
    return new PendingRun(
        run.characterCount(),
        files.getFileCount(),
        RunSealer.isLarge(run.jobCount())
            || files.getCharacterCount() > JobUpload.TARGET_CHARACTERS,
        _ -> {
          // Parsing a run that cannot fit would delay the submissions that wait for a reservation.
          if (!files.getRequest().retryFailed()) {
            limits.checkTextFits(run);
          }
          return ParsedRun.parseRun(run);
        });
  }

  private PendingJobs createPendingJobs(RunFiles files) {
    PendingRun run = splitRun(files);
    return new PendingJobs(run.characterCount(), fence -> orderJobs(run, fence), run.isSealed());
  }

  private List<JobSpec> orderJobs(PendingRun run, DefinitionFence fence) {
    return orderJobs(run.parser().apply(sealer::storeStatements), fence, _ -> new BitSet());
  }

  private List<JobSpec> orderJobs(
      ParsedRun run, DefinitionFence fence, Function<List<JobSpec>, BitSet> committedFinder) {
    JobOrdering ordering = new JobOrdering(run, fence::loadDefinitions, committedFinder);
    Map<String, Long> sizes = new HashMap<>();
    access
        .mapOnLoop(
            ordering.listInputs(),
            TABLES_PER_TURN,
            name -> Optional.ofNullable(state.getCatalog().findTable(name)))
        .forEach(found -> found.ifPresent(table -> sizes.put(table.name(), table.getSizeBytes())));
    return requests
        .getAuthorizer()
        .invalidateDeniedJobs(
            Caller.getUser(),
            ordering.createSpecs(name -> sizes.getOrDefault(name, 0L)),
            run.listDeclaredLocations());
  }

  private void submitOrRetryRun(RequestFence fence, RunSpec spec, RunFiles files) {
    requests.getAuthorizer().checkRun(spec);
    PendingRun run = splitRun(files);
    List<Attempt> attempts =
        JobTextLimit.callWithReservation(
            run.characterCount(), () -> commitNextAttempt(fence, spec, run));
    for (Attempt attempt : attempts) {
      if (access.callOnLoop(() -> findRunAttempt(state.getJobs(), spec.id())) < attempt.number()) {
        fence.recordFailure();
        throw SubmissionLimits.createQueueFullError(run.fileCount(), run.isSealed());
      }
    }
  }

  private record Attempt(int number, Command command, DefinitionFence definitions) {}

  private Attempt createAttempt(
      RunSpec spec,
      int number,
      PendingRun run,
      DefinitionFence fence,
      List<JobSpec> ordered,
      JobLockLimit locks) {
    List<JobSpec> jobs = fence.addJobs(limits.checkJobsFit(spec, ordered, locks));
    if (run.isSealed() && !jobs.isEmpty()) {
      return new Attempt(number, sealer.createSeal(spec, number, jobs), fence);
    }
    return new Attempt(
        number,
        number == 1 ? new Command.SubmitRun(spec, jobs) : new Command.RetryRun(spec, number, jobs),
        fence);
  }

  private List<Attempt> commitNextAttempt(RequestFence fence, RunSpec spec, PendingRun run) {
    List<Attempt> attempts = new ArrayList<>();
    try (JobLockLimit locks = new JobLockLimit()) {
      fence.applyOnce(
          () -> {
            attempts.clear();
            createNextAttempt(spec, run, locks).ifPresent(attempts::add);
            return attempts.stream().map(Attempt::command).toList();
          },
          command -> {
            if (attempts.isEmpty()) {
              access.commit(command);
            } else {
              // Without an effect, the fence asks for a new decision.
              var _ =
                  attempts
                      .getFirst()
                      .definitions()
                      .tryCommit(command, run.isSealed(), fence::isApplied);
            }
          });
    }
    return attempts;
  }

  /** Returns no attempt if the run is unfinished, or has committed all of {@code requested}. */
  private Optional<Attempt> createNextAttempt(
      RunSpec spec, PendingRun requested, JobLockLimit locks) {
    record FinishedRun(Run run, List<Job> jobs) {}
    DefinitionFence fence = new DefinitionFence(access, state, definitions);
    JobTable table = state.getJobs();
    FinishedRun finished =
        access
            .callOnLoop(
                () ->
                    Optional.ofNullable(table.findRun(spec.id()))
                        .filter(Run::isFinished)
                        .map(run -> new FinishedRun(run, table.listRunJobs(run))))
            .orElse(null);
    if (finished == null) {
      return access.callOnLoop(() -> requests.findRun(spec, requested.fileCount())).isPresent()
          ? Optional.empty()
          : Optional.of(
              createAttempt(spec, 1, requested, fence, orderJobs(requested, fence), locks));
    }
    RunSpec earlier = finished.run().spec();
    if (!earlier.owner().equals(spec.owner())) {
      throw RequestDeduplicator.createOtherUserError(spec.id());
    }
    if (!earlier.hasSameParameters(spec)) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "A retry of run "
              + spec.id()
              + " needs the same parameters, "
              + new TreeMap<>(earlier.parameters()));
    }
    boolean isSameRequest = earlier.fingerprint() == spec.fingerprint();
    List<FinishedJob> finishedJobs =
        FinishedJob.streamJobs(finished.run(), finished.jobs()).toList();
    boolean hasCommitted = finishedJobs.stream().allMatch(FinishedJob::isCommitted);
    // The jobs of a release before format version 7 are identified by their text.
    boolean needsText = finishedJobs.stream().anyMatch(job -> job.spec().origin() == null);
    List<JobSpec> jobs =
        RetrySelection.selectJobs(
            finishedJobs,
            orderJobs(
                requested
                    .parser()
                    .apply(needsText ? UnaryOperator.identity() : sealer::storeStatements),
                fence,
                listed -> RetrySelection.findCommittedIndexes(finishedJobs, listed, isSameRequest)),
            isSameRequest);
    return jobs.isEmpty() && hasCommitted
        ? Optional.empty()
        : Optional.of(
            createAttempt(spec, finished.run().attempt() + 1, requested, fence, jobs, locks));
  }

  private static int findRunAttempt(JobTable jobs, String runId) {
    return RequestDeduplicator.findUnexpiredRun(jobs, runId).map(Run::attempt).orElse(0);
  }

  /** A user's cancellation affects neither the runs of other users nor their use of the id. */
  public void cancelRun(String runId) {
    RequestFence fence = RequestFence.forRun(access, state, runId);
    fence.applyOnce(
        () -> {
          if (!hasCancellableRun(runId, fence)) {
            // A user who has left a role can still cancel its runs.
            requests.getAuthorizer().checkIdPrefix(Caller.getUser(), runId);
            // A submission that got status 503 may still be pending on its coordinator.
            // Only a chosen id must stay usable.
            fence.invalidateSubmissions(/* isFinal= */ RunIds.isGenerated(runId));
            if (!hasCancellableRun(runId, fence)) {
              throw new ApiException(
                  ApiException.Kind.NOT_FOUND, "Run " + runId + " does not exist");
            }
          }
          return List.of(
              fence.createCancellation(),
              new Command.CancelRequest(
                  runId,
                  JobErrors.CANCELLATION_REASON,
                  fence.isLimitedToUser() ? Caller.getUser() : null));
        });
  }

  /** Throws if the request has runs, and the caller cannot cancel its own ones alone. */
  private boolean hasCancellableRun(String requestId, RequestFence fence) {
    Identity user = Caller.getUser();
    Set<Identity> owners =
        access.callOnLoop(state.getJobs()::getRuns).stream()
            .map(Run::spec)
            .filter(run -> run.isPartOfRequest(requestId))
            .map(RunSpec::owner)
            .collect(Collectors.toSet());
    if (owners.isEmpty()) {
      return access.callOnLoop(() -> state.getJobs().getRetention().isExpired(requestId));
    }
    if (user.isAdministrator()
        || (owners.contains(user) && (owners.size() == 1 || fence.isLimitedToUser()))) {
      return true;
    }
    throw RequestDeduplicator.createOtherUserError(requestId);
  }
}
