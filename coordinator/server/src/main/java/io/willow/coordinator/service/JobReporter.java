package io.willow.coordinator.service;

import static java.util.Objects.requireNonNull;

import io.willow.api.ApiException;
import io.willow.api.JobDetail;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.StageStatus;
import io.willow.coordinator.access.LocationAuthorizer;
import io.willow.coordinator.access.Privileges;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.history.JobHistory;
import io.willow.coordinator.monitoring.JobDatasets;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobTable;
import io.willow.sql.access.Privilege;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reports jobs from their replicated records, their drivers and the history. */
final class JobReporter {
  private static final String JOB_ID_PATTERN = "\\d{1,18}";

  private final EventLoopClient access;
  private final ClusterState state;
  private final PeerNetwork peers;
  private final ProgressCollector collector;
  private final TaskInspector inspector;
  private final JobHistory history;

  JobReporter(
      EventLoopClient access,
      ClusterState state,
      PeerNetwork peers,
      ProgressCollector collector,
      TaskInspector inspector,
      JobHistory history) {
    this.state = state;
    this.access = access;
    this.peers = peers;
    this.collector = collector;
    this.inspector = inspector;
    this.history = history;
  }

  List<JobStatus> listJobs(int limit) {
    JobTable table = state.getJobs();
    Identity user = Caller.getUser();
    List<Job> jobs =
        access.readLatest(table::getJobs).stream()
            .filter(job -> isVisible(job, user))
            .limit(Math.max(0, limit))
            .toList();
    // A run may expire between two turns.
    List<JobView> views =
        access
            .mapOnLoop(
                jobs,
                JobView.MAX_VIEWS_PER_TURN,
                job ->
                    Optional.ofNullable(table.findRun(job.runId()))
                        .map(run -> JobView.of(table, run, job)))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    LiveStatus live = collector.collectStatus();
    return views.stream().map(view -> view.createStatus(live)).toList();
  }

  /**
   * A committed job no longer changes, so any replica that knows of the commit can answer without a
   * log entry. A run's report with stages asks for each of thousands of jobs. A coordinator without
   * a leader must refuse, because its users and grants may be arbitrarily old.
   */
  private @Nullable JobView findCommittedView(String id) {
    return id.matches(JOB_ID_PATTERN) && access.callOnLoop(access::findLeaderId) != null
        ? findJobById(Long.parseLong(id), Caller.getUser())
            .filter(view -> view.job().getState() == JobState.COMMITTED)
            .orElse(null)
        : null;
  }

  /** The inputs include those of views, so the user sees only those that it names or may read. */
  JobDetail getJob(String idOrName, Privileges privileges) {
    JobView view =
        findCommittedView(idOrName) instanceof JobView committed ? committed : findView(idOrName);
    JobDetail detail = loadDetail(idOrName, view);
    String text = detail.sql().toLowerCase(Locale.ROOT);
    String predecessorName =
        view != null && view.predecessor() instanceof Job job ? job.spec().name() : null;
    return new JobDetail(
        detail.status(),
        detail.sql(),
        detail.inputs().stream()
            .filter(
                name ->
                    name.equals(predecessorName)
                        || (name.contains("/")
                            ? privileges.hasPrivilege(
                                Privilege.SELECT, LocationAuthorizer.getDirectory(name))
                            : privileges.canRead(name))
                        || text.contains(name.toLowerCase(Locale.ROOT)))
            .toList(),
        detail.outputs(),
        detail.stages());
  }

  private @Nullable JobView findView(String idOrName) {
    access.commit(new Command.Barrier());
    return findJob(idOrName, Caller.getUser()).orElse(null);
  }

  private JobDetail loadDetail(String idOrName, @Nullable JobView view) {
    Identity user = Caller.getUser();
    if (view == null) {
      return (idOrName.matches(JOB_ID_PATTERN)
              ? findStoredJob(Long.parseLong(idOrName))
              : Optional.<JobDetail>empty())
          .filter(detail -> user.canAccessJobsOf(detail.status().user()))
          .orElseThrow(() -> createNotFoundError(idOrName));
    }
    long jobId = view.job().id();
    boolean hasEnded = view.job().outcome() != null;
    // A catalog that was restored from a backup assigns job ids again.
    Predicate<JobDetail> isSameJob =
        detail ->
            detail.status().runId().equals(view.job().runId())
                && user.canAccessJobsOf(detail.status().user());
    Optional<JobDetail> stored =
        hasEnded ? history.findJob(jobId).filter(isSameJob) : Optional.empty();
    if (stored.isPresent()) {
      return stored.get();
    }
    JobProgress progress =
        view.job().startedAtMillis() == 0 ? null : collector.findProgress(jobId).orElse(null);
    if (progress != null) {
      List<StageStatus> stages = inspector.addWorkerState(progress);
      return createDetail(
          view, collector.createStatus(Map.of(jobId, progress.addRunningUsage(stages))), stages);
    }
    return (hasEnded && view.job().startedAtMillis() > 0
            ? findStoredJob(jobId).filter(isSameJob)
            : Optional.<JobDetail>empty())
        .orElseGet(() -> createDetail(view, collector.createStatus(Map.of()), List.of()));
  }

  static JobDetail createDetail(JobView view, LiveStatus live, List<StageStatus> stages) {
    JobProgress progress = live.progressByJobId().get(view.job().id());
    return new JobDetail(
        view.createStatus(live),
        progress == null ? view.job().spec().describeStatement() : progress.statement(),
        view.listDependencies(),
        JobDatasets.listOutputs(view.job().spec()),
        stages);
  }

  /** A coordinator that was down when the job ended has no record of it. */
  private Optional<JobDetail> findStoredJob(long jobId) {
    return history
        .findJob(jobId)
        .or(
            () ->
                peers
                    .broadcastRequest(
                        new PeerRequest.FindStoredJob(jobId), PeerReply.StoredJobs.class)
                    .stream()
                    .flatMap(reply -> reply.jobs().stream())
                    .findFirst()
                    .map(JobHistory.EncodedJob::decodeDetail));
  }

  JobStatus cancelJob(String idOrName) {
    return applyJobCommand(
        idOrName, jobId -> new Command.CancelJob(jobId, JobErrors.CANCELLATION_REASON));
  }

  JobStatus resumeJob(String idOrName) {
    return applyJobCommand(
        idOrName, jobId -> new Command.SetJobsHeld(List.of(jobId), /* isHeld= */ false));
  }

  private JobStatus applyJobCommand(String idOrName, LongFunction<Command> commandFactory) {
    Identity user = Caller.getUser();
    AtomicReference<String> resolved = new AtomicReference<>(idOrName);
    new RequestFence(access, state, "job/" + idOrName)
        .applyOnce(
            () -> {
              long jobId =
                  findJob(idOrName, user)
                      .orElseThrow(() -> createNotFoundError(idOrName))
                      .job()
                      .id();
              resolved.set(Long.toString(jobId));
              return List.of(commandFactory.apply(jobId));
            });
    String resolvedId = requireNonNull(resolved.get());
    return loadDetail(resolvedId, findView(resolvedId)).status();
  }

  private static boolean isVisible(Job job, Identity user) {
    return user.canAccessJobsOf(job.spec().owner().userName());
  }

  private Optional<JobView> findJob(String idOrName, Identity user) {
    return (idOrName.matches(JOB_ID_PATTERN)
            ? findJobById(Long.parseLong(idOrName), user)
            : Optional.<JobView>empty())
        .or(
            () ->
                // Thousands of jobs may have the name, so they are decompressed off the loop.
                access.callOnLoop(() -> state.getJobs().listNameCandidates(idOrName)).stream()
                    .filter(
                        job -> job.spec().name().equalsIgnoreCase(idOrName) && isVisible(job, user))
                    .flatMap(job -> findJobById(job.id(), user).stream())
                    .findFirst());
  }

  private Optional<JobView> findJobById(long jobId, Identity user) {
    JobTable jobs = state.getJobs();
    return access.callOnLoop(
        () ->
            Optional.ofNullable(jobs.findJob(jobId))
                .filter(job -> isVisible(job, user))
                .map(
                    job ->
                        JobView.of(jobs, job.withSpec(jobs.getBlobs().loadStatement(job.spec())))));
  }

  private static ApiException createNotFoundError(String idOrName) {
    return new ApiException(ApiException.Kind.NOT_FOUND, "No job has the id or name " + idOrName);
  }
}
