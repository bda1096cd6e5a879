package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.coordinator.leader.JobDispatcher;
import io.willow.coordinator.planning.JobLockLimit;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Logs the run of a request exactly once, however many copies of it reach the coordinators. */
public final class RequestDeduplicator {

  /** Below every admission limit, so the leader would admit each ready job. */
  private static final int MAX_IDLE_JOB_COUNT = 64;

  /** Jobs whose text {@code builder} may allocate only under a reservation of its length. */
  record PendingJobs(
      long characterCount, Function<DefinitionFence, List<JobSpec>> builder, boolean isSealed) {
    PendingJobs(long characterCount, Supplier<List<JobSpec>> builder) {
      this(characterCount, _ -> builder.get(), /* isSealed= */ false);
    }
  }

  private final EventLoopClient access;
  private final ClusterState state;
  private final SubmissionLimits limits;
  private final RunSealer sealer;
  private final SubmissionAuthorizer authorizer;
  private final DefinitionLoader loader;
  private final int maxIdleJobCount;

  /** See {@link JobDispatcher} for {@code unshardedJobCount}. */
  public RequestDeduplicator(
      EventLoopClient access,
      ClusterState state,
      SubmissionAuthorizer authorizer,
      DefinitionLoader loader,
      int unshardedJobCount) {
    this.authorizer = authorizer;
    this.loader = loader;
    this.access = access;
    this.state = state;
    limits = new SubmissionLimits(access, state.getJobs());
    sealer = new RunSealer(access, state);
    maxIdleJobCount = Math.min(unshardedJobCount, MAX_IDLE_JOB_COUNT);
  }

  public SubmissionAuthorizer getAuthorizer() {
    return authorizer;
  }

  /** Call when the request {@code id} arrives. */
  public RequestFence openFence(String id) {
    RequestFence fence = RequestFence.forRun(access, state, id);
    fence.readVersions();
    return fence;
  }

  public boolean isSubmitted(String runId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(runId) != null
                || state.getJobs().getRetention().isExpired(runId));
  }

  /** Returns the id of the first job of the run, whichever copy of the request has logged it. */
  long submitJobs(RequestFence fence, RunSpec spec, int jobCount, Supplier<PendingJobs> jobs) {
    Supplier<Optional<Run>> lookup = () -> findRun(spec, jobCount);
    try {
      authorizer.checkRun(spec);
      Optional<Run> run =
          access
              .callOnLoop(lookup)
              // A coordinator that is catching up may still hold a run that has expired.
              .flatMap(_ -> access.readLatest(lookup))
              .or(() -> commitWithReservation(fence, spec, jobs.get(), lookup));
      if (run.isEmpty()) {
        fence.checkGuard(spec);
        throw SubmissionLimits.createQueueFullError(jobCount, RunSealer.isLarge(jobCount));
      }
      return run.get().firstJobId();
    } catch (ApiException rejection) {
      if (spec.hasResultSession()
          || rejection.getKind() == ApiException.Kind.UNAVAILABLE
          || tryFailBefore(fence, spec.id())) {
        throw rejection;
      }
      return access.callOnLoop(lookup).orElseThrow(() -> rejection).firstJobId();
    }
  }

  /**
   * Makes the request's failure final. Returns false if a copy of it has submitted {@code runId}.
   */
  public boolean tryFailBefore(RequestFence fence, String runId) {
    if (!isSubmitted(runId)) {
      fence.recordFailure();
    }
    return !isSubmitted(runId);
  }

  private Optional<Run> commitWithReservation(
      RequestFence fence, RunSpec spec, PendingJobs jobs, Supplier<Optional<Run>> lookup) {
    try (JobLockLimit locks = new JobLockLimit()) {
      Function<DefinitionFence, List<JobSpec>> builder =
          definitions ->
              definitions.addJobs(
                  limits.checkJobsFit(spec, jobs.builder().apply(definitions), locks));
      Supplier<Optional<Run>> submission =
          () ->
              jobs.isSealed()
                  ? commitSeal(fence, spec, builder, lookup)
                  : commitSubmission(fence, spec, builder, lookup);
      // An earlier copy of the request may have been logged during the wait.
      return JobTextLimit.callWithReservation(
          jobs.characterCount(), () -> access.callOnLoop(lookup).or(submission));
    }
  }

  private Optional<Run> commitSeal(
      RequestFence fence,
      RunSpec spec,
      Function<DefinitionFence, List<JobSpec>> jobs,
      Supplier<Optional<Run>> lookup) {
    // The jobs are ordered against every job that was submitted before this request.
    return access
        .readLatest(lookup)
        .or(() -> commitInOrder(fence, spec, jobs, lookup, /* isSealed= */ true));
  }

  /** Orders the jobs again for as long as other submissions redefine their names meanwhile. */
  private Optional<Run> commitInOrder(
      RequestFence fence,
      RunSpec spec,
      Function<DefinitionFence, List<JobSpec>> jobs,
      Supplier<Optional<Run>> lookup,
      boolean isSealed) {
    while (true) {
      DefinitionFence definitions = new DefinitionFence(access, state, loader);
      List<JobSpec> ordered = jobs.apply(definitions);
      Command submission =
          isSealed ? sealer.createSeal(spec, 1, ordered) : new Command.SubmitRun(spec, ordered);
      if (definitions.tryCommit(
          fence.guardSubmission(spec, submission),
          isSealed,
          () -> access.callOnLoop(lookup).isPresent())) {
        return access.callOnLoop(lookup);
      }
    }
  }

  /** Usually takes one log entry, which also admits a single job to a cluster with few others. */
  private Optional<Run> commitSubmission(
      RequestFence fence,
      RunSpec spec,
      Function<DefinitionFence, List<JobSpec>> jobs,
      Supplier<Optional<Run>> lookup) {
    DefinitionFence definitions = new DefinitionFence(access, state, loader);
    if (spec.hasResultSession()) {
      access.commit(
          fence.guardSubmission(spec, new Command.SubmitRun(spec, jobs.apply(definitions))));
      return access.callOnLoop(lookup);
    }
    long nextJobId = definitions.getObservedNextJobId();
    List<JobSpec> ordered = jobs.apply(definitions);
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
    // The local state now has every job that was submitted before this request.
    return access
        .callOnLoop(lookup)
        .or(() -> commitInOrder(fence, spec, jobs, lookup, /* isSealed= */ false));
  }

  /** Returns the run of an earlier copy, or nothing if a new run fits. Call on the event loop. */
  Optional<Run> findRun(RunSpec spec, int jobCount) {
    if (state.getBackups().findRestore() != null) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "The cluster runs no jobs until its restore is complete. Wait for 'willow cluster restore', or repeat it");
    }
    Optional<Run> run = findUnexpiredRun(state.getJobs(), spec.id());
    if (run.isEmpty()) {
      limits.checkCapacity(spec, jobCount);
    } else if (!run.get().spec().owner().equals(spec.owner())) {
      throw createOtherUserError(spec.id());
    } else if (run.get().spec().fingerprint() != spec.fingerprint()) {
      throw createUsedIdError(spec.id());
    }
    return run;
  }

  static Optional<Run> findUnexpiredRun(JobTable jobs, String runId) {
    checkNotExpired(jobs, runId);
    return Optional.ofNullable(jobs.findRun(runId));
  }

  static void checkNotExpired(JobTable jobs, String runId) {
    if (jobs.findRun(runId) == null && jobs.getRetention().isExpired(runId)) {
      throw new ApiException(
          ApiException.Kind.EXPIRED,
          "Run "
              + runId
              + " has already finished, and its report has expired, so it is unknown whether it committed");
    }
  }

  static ApiException createOtherUserError(String id) {
    return new ApiException(
        ApiException.Kind.FORBIDDEN,
        "Permission denied: the run id " + id + " belongs to another user");
  }

  private static ApiException createUsedIdError(String id) {
    return new ApiException(
        ApiException.Kind.CONFLICT,
        "Run id " + id + " was already used for different statements or parameters");
  }

  static long computeFingerprint(Stream<String> statements, Map<String, String> parameters) {
    return Fingerprints.computeFingerprint(
        Stream.concat(statements, Stream.of(new TreeMap<>(parameters).toString()))
            .map(text -> (text + '\0').getBytes(StandardCharsets.UTF_8)));
  }
}
