package io.willow.coordinator.service;

import io.willow.api.MemorySample;
import io.willow.api.RunReport;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Run;
import io.willow.memory.MemoryStatistics;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Memory timelines and per-run usage, derived from the heartbeats that this coordinator receives.
 * They are not replicated. Confined to the event loop.
 */
public final class WorkerTelemetry {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final int MAX_SAMPLES = 600;

  /** A lost worker never reports that its backlog has ended. */
  private static final long BACKLOG_EXPIRY_MILLIS = 5_000;

  /** Bounds the sum, over the tracked runs, of their worker counts. */
  private static final int MAX_USAGE_ENTRIES = 100_000;

  /** The usage of all workers between a run's submission and its end. */
  record RunUsage(List<RunReport.WorkerUsage> workers, Counters total) {}

  /**
   * Cumulative counters of a worker.
   *
   * @param backlogCoreNanos its cores times the duration for which any worker had waiting tasks
   * @param backlogBusyNanos the part of {@code backlogCoreNanos} for which tasks held those cores
   */
  record Counters(
      long spilledBytes,
      long shrinkCount,
      long pauseCount,
      long activeTaskSeconds,
      long activeSeconds,
      long backlogCoreNanos,
      long backlogBusyNanos) {
    static final Counters ZERO = ofBacklog(0, 0);

    static Counters ofBacklog(long coreNanos, long busyNanos) {
      return new Counters(0, 0, 0, 0, 0, coreNanos, busyNanos);
    }

    static Counters of(WorkerEvent.Heartbeat heartbeat) {
      var memory = heartbeat.memory();
      return new Counters(
          memory.spill().spilledBytes(),
          memory.grants().refusalCount() + memory.grants().revocationCount(),
          memory.tasks().pauseCount(),
          memory.tasks().activeTaskSeconds(),
          memory.tasks().activeSeconds(),
          0,
          0);
    }

    Counters add(Counters other, int sign) {
      return new Counters(
          spilledBytes + sign * other.spilledBytes,
          shrinkCount + sign * other.shrinkCount,
          pauseCount + sign * other.pauseCount,
          activeTaskSeconds + sign * other.activeTaskSeconds,
          activeSeconds + sign * other.activeSeconds,
          backlogCoreNanos + sign * other.backlogCoreNanos,
          backlogBusyNanos + sign * other.backlogBusyNanos);
    }
  }

  private static final class WorkerHistory {
    final Deque<MemorySample> samples = new ArrayDeque<>();
    long incarnation;
    long poolBytes;
    long peakGrantedBytes;

    // As of the last heartbeat.
    long heartbeatMillis;
    long busyCoreNanos;

    /** The part of {@code total} that the worker's current process does not report. */
    Counters offset = Counters.ZERO;

    Counters total = Counters.ZERO;
  }

  private final EventLoop loop;
  private final Map<String, WorkerHistory> workers = new TreeMap<>();
  private final SequencedMap<String, Map<String, Counters>> baselines = new LinkedHashMap<>();
  private final SequencedMap<String, RunUsage> finishedRuns = new LinkedHashMap<>();

  /** The workers whose last heartbeat showed waiting tasks, in the order of those heartbeats. */
  private final SequencedSet<WorkerHistory> backlogWorkers = new LinkedHashSet<>();

  private long backlogStartMillis;

  public WorkerTelemetry(EventLoop loop) {
    this.loop = loop;
  }

  public void onHeartbeat(WorkerInfo worker, WorkerEvent.Heartbeat heartbeat) {
    WorkerHistory history = workers.computeIfAbsent(worker.id(), _ -> new WorkerHistory());
    MemoryStatistics.Tasks tasks = heartbeat.memory().tasks();
    if (history.incarnation != worker.incarnation()) {
      history.incarnation = worker.incarnation();
      history.offset = history.total;
      history.heartbeatMillis = Long.MIN_VALUE;
    }
    recordCoreUsage(worker, history, tasks);
    var grants = heartbeat.memory().grants();
    history.total = history.offset.add(Counters.of(heartbeat), 1);
    history.poolBytes = grants.poolBytes();
    history.peakGrantedBytes = Math.max(history.peakGrantedBytes, grants.peakGrantedBytes());
    long nowMillis = loop.getWallClockMillis();
    if (history.samples.isEmpty()
        || nowMillis - history.samples.getLast().timeMillis() >= SAMPLE_INTERVAL_MILLIS) {

      history.samples.add(
          new MemorySample(
              nowMillis,
              grants.grantedBytes(),
              heartbeat.forecast().getMemoryBytesAfter(0),
              grants.poolBytes(),
              history.total.spilledBytes(),
              history.total.pauseCount()));
      if (history.samples.size() > MAX_SAMPLES) {
        history.samples.remove();
      }
    }
  }

  /** Counts the time since the worker's last heartbeat, if the cluster had a backlog throughout. */
  private void recordCoreUsage(
      WorkerInfo worker, WorkerHistory history, MemoryStatistics.Tasks tasks) {
    long nowMillis = loop.getElapsedMillis();
    if (backlogWorkers.isEmpty()
        || nowMillis - backlogWorkers.getLast().heartbeatMillis > BACKLOG_EXPIRY_MILLIS) {
      backlogStartMillis = nowMillis;
    } else if (history.heartbeatMillis >= backlogStartMillis) {
      long coreNanos = (nowMillis - history.heartbeatMillis) * 1_000_000 * worker.cores();
      history.offset =
          history.offset.add(
              Counters.ofBacklog(coreNanos, tasks.busyCoreNanos() - history.busyCoreNanos), 1);
    }
    history.heartbeatMillis = nowMillis;
    history.busyCoreNanos = tasks.busyCoreNanos();
    // With all slots taken, further tasks wait at their drivers.
    if (tasks.queuedCount() + tasks.pausedCount() > 0
        || tasks.admittedCount() >= worker.taskSlots()) {
      backlogWorkers.addLast(history);
    } else {
      backlogWorkers.remove(history);
    }
  }

  public void onRunSubmitted(Run run) {
    if (!run.spec().hasOwner()) {
      Map<String, Counters> baseline = new HashMap<>();
      workers.forEach((id, history) -> baseline.put(id, history.total));
      putBounded(baselines, run, baseline);
    }
  }

  public void onRunFinished(Run run) {
    if (!run.spec().hasOwner()) {
      putBounded(finishedRuns, run, getUsage(run.spec().id()));
      baselines.remove(run.spec().id());
    }
  }

  private <T> void putBounded(SequencedMap<String, T> runs, Run run, T value) {
    runs.put(run.spec().id(), value);
    while (runs.size() > MAX_USAGE_ENTRIES / Math.max(10, workers.size())) {
      runs.pollFirstEntry();
    }
  }

  /**
   * Without a baseline, as after a restart of this coordinator, counts from each worker's start.
   */
  RunUsage getUsage(String runId) {
    RunUsage finished = finishedRuns.get(runId);
    if (finished != null) {
      return finished;
    }
    Map<String, Counters> baseline = baselines.getOrDefault(runId, Map.of());
    List<RunReport.WorkerUsage> usage = new ArrayList<>();
    Counters total = Counters.ZERO;
    for (Map.Entry<String, WorkerHistory> entry : workers.entrySet()) {
      WorkerHistory history = entry.getValue();
      Counters delta = history.total.add(baseline.getOrDefault(entry.getKey(), Counters.ZERO), -1);
      total = total.add(delta, 1);
      usage.add(
          new RunReport.WorkerUsage(
              entry.getKey(),
              history.poolBytes,
              history.peakGrantedBytes,
              (double) delta.activeTaskSeconds() / Math.max(1, delta.activeSeconds()),
              (double) delta.backlogBusyNanos() / Math.max(1, delta.backlogCoreNanos())));
    }
    return new RunUsage(usage, total);
  }

  List<MemorySample> getTimeline(String workerId) {
    WorkerHistory history = workers.get(workerId);
    return history == null ? List.of() : List.copyOf(history.samples);
  }
}
