package io.willow.coordinator.service;

import io.willow.api.MemorySample;
import io.willow.api.RunReport;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Run;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Memory timelines and per-run usage, derived from the heartbeats that this coordinator receives.
 * They are not replicated. Confined to the event loop.
 */
public final class WorkerTelemetry {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final int MAX_SAMPLES = 600;

  /** Bounds the sum, over the tracked runs, of their worker counts. */
  private static final int MAX_USAGE_ENTRIES = 100_000;

  /** The usage of all workers between a run's submission and its end. */
  record RunUsage(List<RunReport.WorkerUsage> workers, Counters total) {}

  record Counters(
      long spilledBytes,
      long shrinkCount,
      long pauseCount,
      long activeTaskSeconds,
      long activeSeconds) {
    static final Counters ZERO = new Counters(0, 0, 0, 0, 0);

    static Counters of(WorkerEvent.Heartbeat heartbeat) {
      var memory = heartbeat.memory();
      return new Counters(
          memory.spill().spilledBytes(),
          memory.grants().refusalCount() + memory.grants().revocationCount(),
          memory.tasks().pauseCount(),
          memory.tasks().activeTaskSeconds(),
          memory.tasks().activeSeconds());
    }

    Counters add(Counters other, int sign) {
      return new Counters(
          spilledBytes + sign * other.spilledBytes,
          shrinkCount + sign * other.shrinkCount,
          pauseCount + sign * other.pauseCount,
          activeTaskSeconds + sign * other.activeTaskSeconds,
          activeSeconds + sign * other.activeSeconds);
    }
  }

  private static final class WorkerHistory {
    final Deque<MemorySample> samples = new ArrayDeque<>();
    long incarnation;
    long poolBytes;
    long peakGrantedBytes;

    /** The counters of the worker's earlier processes, and those plus its current one. */
    Counters restartOffset = Counters.ZERO;

    Counters total = Counters.ZERO;
  }

  private final EventLoop loop;
  private final Map<String, WorkerHistory> workers = new TreeMap<>();
  private final SequencedMap<String, Map<String, Counters>> baselines = new LinkedHashMap<>();
  private final SequencedMap<String, RunUsage> finishedRuns = new LinkedHashMap<>();

  public WorkerTelemetry(EventLoop loop) {
    this.loop = loop;
  }

  public void onHeartbeat(WorkerInfo worker, WorkerEvent.Heartbeat heartbeat) {
    WorkerHistory history = workers.computeIfAbsent(worker.id(), _ -> new WorkerHistory());
    if (history.incarnation != worker.incarnation()) {
      history.incarnation = worker.incarnation();
      history.restartOffset = history.total;
    }
    var grants = heartbeat.memory().grants();
    history.total = history.restartOffset.add(Counters.of(heartbeat), 1);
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
              (double) delta.activeTaskSeconds() / Math.max(1, delta.activeSeconds())));
    }
    return new RunUsage(usage, total);
  }

  List<MemorySample> getTimeline(String workerId) {
    WorkerHistory history = workers.get(workerId);
    return history == null ? List.of() : List.copyOf(history.samples);
  }
}
