package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.TableVersion;
import io.willow.scheduler.AdmissionQueue;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.WeightedAdmission;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's job admission and driver assignment. Each assignment is a conditional command, so a
 * deposed leader that still believes it leads cannot do harm with it.
 */
public final class JobDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(JobDispatcher.class);

  /** The error of a query whose coordinator failed. Its client retries on another one. */
  public static final String ORPHANED_QUERY_ERROR =
      "The coordinator that ran this query became unreachable";

  /** Exceeds the heartbeat interval, by which the last replies of two followers can differ. */
  private static final long ORPHAN_DELAY_MILLIS = 1_000;

  private static final int SCANNED_JOBS_PER_TICK = 2_048;

  /**
   * Short jobs load their coordinator by their rate, however few run at once. The leader shards if
   * this multiple of its unsharded jobs wait for admission or were assigned within the window: by
   * default 51 a second.
   */
  private static final long MAX_UNSHARDED_TURNOVER = 4;

  private static final double MAX_IMBALANCE = 1.5;

  private static final long RATE_WINDOW_MILLIS = 10_000;

  private final long ownSessionId;
  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final DemandPredictor predictor;
  private final ReplicatedLog log;
  private final WorkerReachability reachability;
  private final int unshardedJobCount;
  private final JobTable jobs;
  private final WeightedAdmission admission;
  private final CoalescedAction admissionRound;

  /** The latest applied or proposed assignment of each running job. */
  private final Map<Long, Command.AssignDriver> assignments = new LinkedHashMap<>();

  private final Map<Long, Integer> jobCountsBySession = new HashMap<>();

  /** Within {@link #RATE_WINDOW_MILLIS} of the latest one. */
  private final Deque<Long> assignmentTimesMillis = new ArrayDeque<>();

  /** Unfinished queries, by job id, with the session that streams their result. */
  private final Map<Long, Long> queryOwners = new LinkedHashMap<>();

  /** By owner of a query, since when it has been unresponsive while a majority was responsive. */
  private final Map<Long, Long> silentSinceMillis = new HashMap<>();

  private final long lastInheritedJobId;
  private long scannedJobId;

  /**
   * The leader drives {@code unshardedJobCount} jobs itself before it shards: one coordinator
   * orders all tasks exactly, and only one JVM pays for compiling the planner and for reading
   * footers.
   */
  public JobDispatcher(
      long ownSessionId,
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      DemandPredictor predictor,
      ReplicatedLog log,
      WorkerReachability reachability,
      int unshardedJobCount) {
    this.ownSessionId = ownSessionId;
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.predictor = predictor;
    this.log = log;
    this.reachability = reachability;
    this.unshardedJobCount = unshardedJobCount;
    jobs = state.getJobs();
    admission = new WeightedAdmission(name -> jobs.getQueues().getQueue(name).weight());
    admissionRound = new CoalescedAction(loop, this::admitJobs);
    jobs.listRunningJobs().forEach(this::onJobChanged);
    lastInheritedJobId = jobs.getNextJobId() - 1;
    scanInheritedJobs();
  }

  /** Finds the jobs that became ready before this coordinator led, oldest first. */
  private void scanInheritedJobs() {
    if (scannedJobId < lastInheritedJobId) {
      List<Job> page = jobs.listUnfinishedJobsAfter(scannedJobId, SCANNED_JOBS_PER_TICK);
      page.stream().filter(job -> job.execution() == null).forEach(this::onJobChanged);
      scannedJobId = page.isEmpty() ? lastInheritedJobId : page.getLast().id();
    }
  }

  /** Call when a job becomes ready, gets a driver or ends. */
  public void onJobChanged(Job job) {
    Run run = jobs.getRun(job);
    Job.Execution execution = job.execution();
    String queueName = run.spec().scheduling().queue();
    if (job.outcome() != null) {
      admission.updateQueue(queueName, queue -> queue.removeJob(job.id(), job.runId()));
      queryOwners.remove(job.id());
      removeAssignment(job.id());
    } else if (run.spec().hasResultSession()) {
      queryOwners.put(job.id(), run.spec().resultSessionId());
    } else if (execution != null) {
      admission.updateQueue(queueName, queue -> queue.markRunning(job.id(), job.runId()));
      putAssignment(new Command.AssignDriver(job.id(), execution.epoch(), execution.sessionId()));
    } else if (jobs.isReady(job)) {
      long inputBytes = streamInputs(job).mapToLong(TableVersion::getSizeBytes).sum();
      WorkEstimate work =
          predictor
              .predictWork(state.getProfiles().getProfile(job.spec().getProfileKey()), inputBytes)
              .addDependents(job.spec().downstreamBytes(), workers.getCapacity().coreCount());
      JobRank rank = JobRank.of(run.submittedAtMillis(), run.spec().priority(), work);
      admission.updateQueue(
          queueName,
          queue ->
              queue.addCandidate(
                  new AdmissionQueue.Candidate(
                      job.id(),
                      rank,
                      work,
                      job.spec().downstreamBytes(),
                      run.spec().priority(),
                      job.runId(),
                      run.spec().maxJobs())));
    }
    admissionRound.request();
  }

  private void admitJobs() {
    List<Long> liveSessions = selectVoting(reachability.selectConnected(listResponsiveSessions()));
    for (AdmissionQueue.Candidate next;
        (next = admission.admitNext(workers.getCapacity())) != null; ) {
      assignDriver(next.jobId(), 1, liveSessions);
    }
  }

  /**
   * Moves the jobs of coordinators that have failed, restarted or lost their workers, or are
   * leaving.
   */
  public void onTick() {
    scanInheritedJobs();
    List<Long> responsiveSessions = listResponsiveSessions();
    List<Long> connectedSessions = reachability.selectConnected(responsiveSessions);
    List<Long> liveSessions = selectVoting(connectedSessions);
    if (!liveSessions.containsAll(jobCountsBySession.keySet())) {
      for (Command.AssignDriver assignment : List.copyOf(assignments.values())) {
        if (!liveSessions.contains(assignment.sessionId())) {
          LOG.info("Replacing the driver of job {}", assignment.jobId());
          assignDriver(assignment.jobId(), assignment.epoch() + 1, liveSessions);
        }
      }
    }
    cancelOrphanedQueries(responsiveSessions, connectedSessions);
    if (!liveSessions.contains(ownSessionId)) {
      // Only the leader repairs files. After a mere resignation it could win the election again.
      state.getMembers().getCoordinators().stream()
          .filter(coordinator -> liveSessions.contains(coordinator.sessionId()))
          .findFirst()
          .ifPresent(successor -> log.transferLeadership(successor.id()));
    }
    admissionRound.request();
  }

  /**
   * A cancellation is unconditional and is forwarded to the next leader, so a leader that may be
   * the one that was paused or partitioned must not propose it.
   */
  private void cancelOrphanedQueries(List<Long> responsiveSessions, List<Long> liveSessions) {
    Collection<Members.Coordinator> members = state.getMembers().getCoordinators();
    if (2 * members.stream().filter(member -> log.isResponsive(member.id())).count()
        <= members.size()) {
      silentSinceMillis.clear();
      return;
    }
    long nowMillis = loop.getElapsedMillis();
    Set<Long> silentOwners = new HashSet<>(queryOwners.values());
    responsiveSessions.forEach(silentOwners::remove);
    silentSinceMillis.keySet().retainAll(silentOwners);
    silentOwners.forEach(id -> silentSinceMillis.putIfAbsent(id, nowMillis));
    queryOwners
        .entrySet()
        .removeIf(
            query -> {
              Long sinceMillis = silentSinceMillis.get(query.getValue());
              boolean isOrphaned =
                  sinceMillis == null
                      ? !liveSessions.contains(query.getValue())
                      : nowMillis - sinceMillis >= ORPHAN_DELAY_MILLIS;
              if (isOrphaned) {
                proposer.propose(new Command.CancelJob(query.getKey(), ORPHANED_QUERY_ERROR));
              }
              return isOrphaned;
            });
  }

  /** Omits the coordinators that are joining or leaving, unless no other one remains. */
  private List<Long> selectVoting(List<Long> sessionIds) {
    List<Long> selected = new ArrayList<>(sessionIds);
    for (Members.Coordinator coordinator : state.getMembers().getCoordinators()) {
      if (!state.getMembers().isVoting(coordinator.id())) {
        selected.removeIf(id -> id == coordinator.sessionId());
      }
    }
    return selected.isEmpty() ? sessionIds : selected;
  }

  private List<Long> listResponsiveSessions() {
    List<Long> sessions = new ArrayList<>(List.of(ownSessionId));
    for (Members.Coordinator coordinator : state.getMembers().getCoordinators()) {
      if (log.isResponsive(coordinator.id())) {
        sessions.add(coordinator.sessionId());
      }
    }
    return sessions;
  }

  private void assignDriver(long jobId, long epoch, List<Long> liveSessions) {
    long nowMillis = loop.getElapsedMillis();
    assignmentTimesMillis.addLast(nowMillis);
    while (nowMillis - assignmentTimesMillis.getFirst() > RATE_WINDOW_MILLIS) {
      assignmentTimesMillis.removeFirst();
    }
    boolean isRateLow =
        assignmentTimesMillis.size() + admission.countQueuedJobs()
            <= MAX_UNSHARDED_TURNOVER * unshardedJobCount;
    long sessionId =
        isRateLow
                && getJobCount(ownSessionId) < unshardedJobCount
                && liveSessions.contains(ownSessionId)
            ? ownSessionId
            : chooseSession(jobId, liveSessions);
    Command.AssignDriver assignment = new Command.AssignDriver(jobId, epoch, sessionId);
    putAssignment(assignment);
    proposer.propose(assignment);
  }

  /**
   * Prefers one coordinator for the readers of a table, since only its jobs share their stages and
   * its cached footers.
   */
  private long chooseSession(long jobId, List<Long> liveSessions) {
    long leastLoaded = Collections.min(liveSessions, Comparator.comparingInt(this::getJobCount));
    TableVersion input =
        Stream.ofNullable(jobs.findJob(jobId))
            .flatMap(this::streamInputs)
            .max(Comparator.comparingLong(TableVersion::getSizeBytes))
            .orElse(null);
    if (input == null) {
      return leastLoaded;
    }
    List<Long> sorted = liveSessions.stream().distinct().sorted().toList();
    long preferred = sorted.get(Math.floorMod(input.name().hashCode(), sorted.size()));
    return getJobCount(preferred) <= MAX_IMBALANCE * getJobCount(leastLoaded)
        ? preferred
        : leastLoaded;
  }

  private Stream<TableVersion> streamInputs(Job job) {
    return job.spec().inputs().stream().map(state.getCatalog()::findTable).filter(Objects::nonNull);
  }

  private int getJobCount(long sessionId) {
    return jobCountsBySession.getOrDefault(sessionId, 0);
  }

  private void putAssignment(Command.AssignDriver assignment) {
    removeAssignment(assignment.jobId());
    assignments.put(assignment.jobId(), assignment);
    jobCountsBySession.merge(assignment.sessionId(), 1, Integer::sum);
  }

  private void removeAssignment(long jobId) {
    Command.AssignDriver assignment = assignments.remove(jobId);
    if (assignment != null
        && jobCountsBySession.merge(assignment.sessionId(), -1, Integer::sum) == 0) {
      jobCountsBySession.remove(assignment.sessionId());
    }
  }
}
