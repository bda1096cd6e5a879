package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Members;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the coordinators that reach the leader but too few workers to drive jobs or repair files. A
 * coordinator that reaches at most half of the workers says so repeatedly in the log; its reports
 * expire. Meanwhile the others report too, since the silence of one that is often paused shows
 * nothing.
 */
public final class WorkerReachability {
  private static final long REPORT_INTERVAL_MILLIS = 2_000;

  /** A report counts against its sender only this long, far less than it counts for comparison. */
  private static final long CURRENT_MILLIS = 2 * REPORT_INTERVAL_MILLIS;

  private static final long EXPIRY_MILLIS = 5 * REPORT_INTERVAL_MILLIS;

  /** If the workers are down, every coordinator has reported by then, and no job moves. */
  private static final int MIN_REPORT_COUNT = 3;

  /** A responsive session logs a due report within this time: one interval and one retry. */
  private static final long MIN_PRESENCE_MILLIS = 3 * REPORT_INTERVAL_MILLIS;

  /**
   * Up to {@link #MIN_REPORT_COUNT} consecutive reports of a session, newest first. Sessions report
   * at different times, so a single report may differ only because a worker has started or stopped.
   */
  private record Shortfall(List<Integer> workerCounts, long sinceMillis, long reportedAtMillis) {}

  /** The reports of a session that has reached most workers since {@code sinceMillis}. */
  private record Confirmation(int workerCount, long sinceMillis, long reportedAtMillis) {}

  private final long ownSessionId;
  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final Map<Long, Shortfall> shortfalls = new HashMap<>();
  private final Map<Long, Confirmation> confirmations = new HashMap<>();

  /** By session, when it was first seen or last unresponsive. Its reports may be missing then. */
  private final Map<Long, Long> presentSinceMillis = new HashMap<>();

  private long reportAtMillis;
  private long comparedAtMillis;

  public WorkerReachability(
      long ownSessionId,
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers) {
    this.ownSessionId = ownSessionId;
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    scheduleReport();
  }

  /** Call on every coordinator. */
  public void onTick() {
    long nowMillis = loop.getElapsedMillis();
    shortfalls.values().removeIf(last -> nowMillis - last.reportedAtMillis() > EXPIRY_MILLIS);
    confirmations.values().removeIf(last -> nowMillis - last.reportedAtMillis() > EXPIRY_MILLIS);
    List<Long> sessionIds =
        state.getMembers().getCoordinators().stream().map(Members.Coordinator::sessionId).toList();
    presentSinceMillis.keySet().retainAll(sessionIds);
    sessionIds.forEach(id -> presentSinceMillis.putIfAbsent(id, nowMillis));
    if (nowMillis < reportAtMillis) {
      return;
    }
    scheduleReport();
    int workerCount = discountSingleRack(workers.countResponsiveWorkers());
    int heardCount = discountSingleRack(workers.countRecentlyHeardWorkers());
    if (countMembers() > 0 && 2 * workerCount <= countMembers()) {
      proposeReport(workerCount);
    } else if (shortfalls.entrySet().stream()
            .anyMatch(other -> other.getKey() != ownSessionId && isCurrent(other.getValue()))
        && 2 * heardCount > countMembers()) {
      proposeReport(heardCount);
    }
  }

  /**
   * The workers of one rack count half, so a coordinator that also reaches another rack takes over.
   * If that rack is down, all coordinators report alike.
   */
  private int discountSingleRack(int workerCount) {
    return workers.getPlacementPolicy().lacksSecondRack()
        ? Math.ceilDiv(workerCount, 2)
        : workerCount;
  }

  private void proposeReport(int workerCount) {
    reportAtMillis = Long.MAX_VALUE;
    proposer.propose(
        new Command.ReportReachableWorkers(ownSessionId, workerCount), this::scheduleReport);
  }

  private void scheduleReport() {
    reportAtMillis = loop.getElapsedMillis() + REPORT_INTERVAL_MILLIS;
  }

  public void onReport(Command.ReportReachableWorkers report) {
    long nowMillis = loop.getElapsedMillis();
    if (2 * report.workerCount() > countMembers()) {
      confirmations.merge(
          report.sessionId(),
          new Confirmation(report.workerCount(), nowMillis, nowMillis),
          (previous, _) ->
              new Confirmation(report.workerCount(), previous.sinceMillis(), nowMillis));
      return;
    }
    confirmations.remove(report.sessionId());
    Shortfall previous =
        shortfalls.get(report.sessionId()) instanceof Shortfall last && isCurrent(last)
            ? last
            : new Shortfall(List.of(), nowMillis, nowMillis);
    List<Integer> workerCounts =
        Stream.concat(Stream.of(report.workerCount()), previous.workerCounts().stream())
            .limit(MIN_REPORT_COUNT)
            .toList();
    shortfalls.put(
        report.sessionId(), new Shortfall(workerCounts, previous.sinceMillis(), nowMillis));
  }

  /** Returns whether this coordinator would have to give up the leadership if it won it. */
  public boolean reachesFewerWorkers() {
    return confirmations.keySet().stream().anyMatch(id -> isOutreached(ownSessionId, id));
  }

  /**
   * Returns whether {@code otherId} has confirmed twice as many workers, over a period in which the
   * shortfall lasted too. Shorter overlaps occur whenever an outage begins or ends.
   */
  private boolean isOutreached(long sessionId, long otherId) {
    return shortfalls.get(sessionId) instanceof Shortfall shortfall
        && confirmations.get(otherId) instanceof Confirmation other
        && isPartitioned(sessionId, other.workerCount())
        && Math.min(shortfall.reportedAtMillis(), other.reportedAtMillis())
                - Math.max(shortfall.sinceMillis(), other.sinceMillis())
            >= CURRENT_MILLIS;
  }

  /**
   * Omits the sessions that reach at most half as many workers as the best of {@code sessionIds},
   * which are all the responsive ones.
   */
  List<Long> selectConnected(List<Long> sessionIds) {
    long nowMillis = loop.getElapsedMillis();
    // A coordinator that was a follower or was paused does not know who was responsive meanwhile.
    boolean hasObserved = nowMillis - comparedAtMillis <= CURRENT_MILLIS;
    comparedAtMillis = nowMillis;
    presentSinceMillis.replaceAll(
        (id, millis) -> hasObserved && sessionIds.contains(id) ? millis : nowMillis);
    if (shortfalls.isEmpty()) {
      return sessionIds;
    }
    int bestCount = sessionIds.stream().mapToInt(this::getMinWorkerCount).max().orElse(0);
    return sessionIds.stream()
        .filter(id -> bestCount == 0 || !isPartitioned(id, bestCount))
        .filter(id -> sessionIds.stream().noneMatch(otherId -> isOutreached(id, otherId)))
        .toList();
  }

  /** Only a session that could have reported shows by its silence that it reaches the workers. */
  private int getMinWorkerCount(long sessionId) {
    long nowMillis = loop.getElapsedMillis();
    if (nowMillis - presentSinceMillis.getOrDefault(sessionId, nowMillis) < MIN_PRESENCE_MILLIS) {
      return 0;
    }
    Shortfall shortfall = shortfalls.get(sessionId);
    return shortfall == null ? countMembers() : Collections.min(shortfall.workerCounts());
  }

  private boolean isCurrent(Shortfall shortfall) {
    return loop.getElapsedMillis() - shortfall.reportedAtMillis() <= CURRENT_MILLIS;
  }

  private boolean isPartitioned(long sessionId, int bestCount) {
    Shortfall shortfall = shortfalls.get(sessionId);
    return shortfall != null
        && shortfall.workerCounts().size() >= MIN_REPORT_COUNT
        && isCurrent(shortfall)
        && 2 * Collections.max(shortfall.workerCounts()) <= bestCount;
  }

  private int countMembers() {
    return state.getMembers().getActiveWorkerCount();
  }
}
