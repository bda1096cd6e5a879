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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Memory timelines and per-run usage, derived from the heartbeats that this coordinator receives.
 * They are not replicated. Confined to the event loop.
 */
public final class WorkerTelemetry {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final int MAX_SAMPLES = 600;

  /** A restart of the coordinator loses at most this much of each timeline. */
  private static final long SAVE_INTERVAL_MILLIS = 60_000;

  /** Bounds the writes that a succession of short runs causes. */
  private static final long MIN_RUN_END_SAVE_INTERVAL_MILLIS = 10_000;

  /** Twice the longest heartbeat interval. */
  private static final long GAP_MILLIS = 8_000;

  /** Bridges the time until the history has a run's record. */
  private static final int MAX_FINISHED_RUNS = 64;

  /** A lost worker never reports that its backlog has ended. */
  private static final long BACKLOG_EXPIRY_MILLIS = 5_000;

  /** Bounds the sum, over the tracked runs, of their worker counts. */
  private static final int MAX_USAGE_ENTRIES = 100_000;

  /**
   * The usage of the workers between a run's submission and its end.
   *
   * @param exclusive what they counted while no other run was unfinished
   */
  record RunUsage(List<RunReport.WorkerUsage> workers, Counters exclusive) {}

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
    long savedAtMillis;

    /** The peak since the last sample. */
    long sampleGrantedBytes;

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

  private final BiConsumer<String, List<MemorySample>> sampleSink;
  private final Set<String> unfinishedRunIds = new HashSet<>();
  private final Map<String, Counters> exclusiveCounters = new HashMap<>();

  /** A heartbeat that covers an earlier time may count the work of a run that has ended. */
  private long otherRunEndMillis = Long.MIN_VALUE;

  private long nextRunEndSaveMillis = Long.MIN_VALUE;

  /** {@code sampleSink} receives each worker's new samples once a minute and after a night. */
  public WorkerTelemetry(EventLoop loop, BiConsumer<String, List<MemorySample>> sampleSink) {
    this.sampleSink = sampleSink;
    this.loop = loop;
  }

  public void onHeartbeat(WorkerInfo worker, WorkerEvent.Heartbeat heartbeat) {
    WorkerHistory history = workers.computeIfAbsent(worker.id(), _ -> new WorkerHistory());
    MemoryStatistics.Tasks tasks = heartbeat.memory().tasks();
    boolean isRestarted = history.incarnation != worker.incarnation();
    long previousMillis = history.heartbeatMillis;
    Counters previousTotal = history.total;
    if (isRestarted) {
      history.incarnation = worker.incarnation();
      history.offset = history.total;
      history.heartbeatMillis = Long.MIN_VALUE;
    }
    recordCoreUsage(worker, history, tasks);
    var grants = heartbeat.memory().grants();
    history.total = history.offset.add(Counters.of(heartbeat), 1);
    history.poolBytes = grants.poolBytes();
    history.peakGrantedBytes = Math.max(history.peakGrantedBytes, grants.peakGrantedBytes());
    if (unfinishedRunIds.size() == 1 && !isRestarted && previousMillis > otherRunEndMillis) {
      exclusiveCounters.merge(
          unfinishedRunIds.iterator().next(),
          history.total.add(previousTotal, -1),
          (sum, delta) -> sum.add(delta, 1));
    }
    recordSample(worker.id(), history, heartbeat, isRestarted);
  }

  private void recordSample(
      String workerId,
      WorkerHistory history,
      WorkerEvent.Heartbeat heartbeat,
      boolean isRestarted) {
    var grants = heartbeat.memory().grants();
    long nowMillis = loop.getWallClockMillis();
    long silenceMillis =
        history.samples.isEmpty()
            ? Long.MAX_VALUE
            : nowMillis - history.samples.getLast().timeMillis();
    history.sampleGrantedBytes = Math.max(history.sampleGrantedBytes, grants.grantedBytes());
    if (silenceMillis < SAMPLE_INTERVAL_MILLIS && !isRestarted) {
      return;
    }
    history.samples.add(
        new MemorySample(
            nowMillis,
            history.sampleGrantedBytes,
            heartbeat.forecast().getMemoryBytesAfter(0),
            grants.budgetBytes(),
            history.total.spilledBytes(),
            history.total.pauseCount(),
            isRestarted || silenceMillis > GAP_MILLIS));
    history.sampleGrantedBytes = 0;
    if (history.samples.size() > MAX_SAMPLES) {
      history.samples.remove();
    }
    if (nowMillis - history.savedAtMillis >= SAVE_INTERVAL_MILLIS) {
      saveSamples(workerId, history);
    }
  }

  private void saveSamples(String workerId, WorkerHistory history) {
    List<MemorySample> unsaved =
        history.samples.stream()
            .filter(sample -> sample.timeMillis() > history.savedAtMillis)
            .toList();
    if (!unsaved.isEmpty()) {
      sampleSink.accept(workerId, unsaved);
      history.savedAtMillis = unsaved.getLast().timeMillis();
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
    String runId = run.spec().id();
    unfinishedRunIds.add(runId);
    // A retried run's totals cover all its attempts.
    if (finishedRuns.remove(runId) instanceof RunUsage earlier && run.attempt() > 1) {
      exclusiveCounters.put(runId, earlier.exclusive());
    }
    if (!run.spec().isInteractive()) {
      Map<String, Counters> baseline = new HashMap<>();
      workers.forEach((id, history) -> baseline.put(id, history.total));
      baselines.put(runId, baseline);
      while (baselines.size() > MAX_USAGE_ENTRIES / Math.max(10, workers.size())) {
        baselines.pollFirstEntry();
      }
    }
  }

  public void onRunFinished(Run run) {
    String runId = run.spec().id();
    if (!run.spec().isInteractive()) {
      finishedRuns.put(runId, getUsage(runId));
      if (finishedRuns.size() > MAX_FINISHED_RUNS) {
        finishedRuns.pollFirstEntry();
      }
    }
    baselines.remove(runId);
    // A cluster is often stopped right after its last run.
    if (!run.spec().isInteractive()
        && baselines.isEmpty()
        && loop.getElapsedMillis() >= nextRunEndSaveMillis) {
      workers.forEach(this::saveSamples);
      nextRunEndSaveMillis = loop.getElapsedMillis() + MIN_RUN_END_SAVE_INTERVAL_MILLIS;
    }
    exclusiveCounters.remove(runId);
    unfinishedRunIds.remove(runId);
    otherRunEndMillis = loop.getElapsedMillis();
  }

  /** Call when a snapshot has replaced the state. */
  public void resetRuns(List<Run> unfinishedRuns) {
    unfinishedRunIds.clear();
    unfinishedRuns.forEach(run -> unfinishedRunIds.add(run.spec().id()));
    baselines.keySet().retainAll(unfinishedRunIds);
    exclusiveCounters.keySet().retainAll(unfinishedRunIds);
    otherRunEndMillis = loop.getElapsedMillis();
  }

  /** Without a baseline, as after a restart of this coordinator, a worker counts from its start. */
  RunUsage getUsage(String runId) {
    RunUsage finished = finishedRuns.get(runId);
    if (finished != null) {
      return finished;
    }
    Map<String, Counters> baseline = baselines.getOrDefault(runId, Map.of());
    List<RunReport.WorkerUsage> usage = new ArrayList<>();
    for (Map.Entry<String, WorkerHistory> entry : workers.entrySet()) {
      WorkerHistory history = entry.getValue();
      Counters delta = history.total.add(baseline.getOrDefault(entry.getKey(), Counters.ZERO), -1);

      usage.add(
          new RunReport.WorkerUsage(
              entry.getKey(),
              history.poolBytes,
              history.peakGrantedBytes,
              (double) delta.activeTaskSeconds() / Math.max(1, delta.activeSeconds()),
              (double) delta.backlogBusyNanos() / Math.max(1, delta.backlogCoreNanos()),
              delta.spilledBytes()));
    }
    return new RunUsage(usage, exclusiveCounters.getOrDefault(runId, Counters.ZERO));
  }

  List<MemorySample> getTimeline(String workerId) {
    WorkerHistory history = workers.get(workerId);
    return history == null ? List.of() : List.copyOf(history.samples);
  }
}
