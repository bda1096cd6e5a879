package io.willow.coordinator.driver.task;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a task that crashes its worker from taking the cluster down, and finds it among the tasks
 * that ran beside it. A restarted worker names those tasks. Each then runs alone on a worker, and
 * one that crashes it again fails its job. A worker that was killed or lost power names none.
 */
public final class CrashIsolation {
  private static final long BASE_DELAY_MILLIS = 2_000;
  private static final int MAX_DELAY_DOUBLINGS = 8;

  /** An attempt that is lost sooner was probably sent to a worker that had already failed. */
  private static final long MIN_SUSPECT_MILLIS = 20;

  /** A task that has been lost with these workers, none of which has returned to explain why. */
  private static final class Losses {
    final Map<String, String> workerIdsByDomain = new HashMap<>();
    long lastLossMillis;
  }

  private record Suspect(int stageId, int taskIndex) {}

  private final EventLoop loop;
  private final WorkerRegistry workers;
  private final StageGraph graph;
  private final Map<Task, Losses> lossesByTask = new HashMap<>();
  private final Map<StageExecution, Losses> delayedStages = new HashMap<>();
  private final Set<Suspect> suspects = new HashSet<>();

  /**
   * The tasks of a stage are alike, so these run one isolated task at a time until one succeeds.
   */
  private final Set<StageExecution> suspectStages = new HashSet<>();

  public CrashIsolation(EventLoop loop, WorkerRegistry workers, StageGraph graph) {
    this.loop = loop;
    this.workers = workers;
    this.graph = graph;
  }

  /** Call before the attempts on {@code worker} are removed. {@code onDelayEnd} may run later. */
  public void onWorkerUnavailable(WorkerSession worker, Runnable onDelayEnd) {
    long nowMillis = loop.getElapsedMillis();
    for (StageExecution stage : graph.getStages()) {
      for (Task task : stage.listAllParts()) {
        if (worker.isClosed()
            && task.attempts.stream()
                .anyMatch(
                    attempt ->
                        attempt.worker().equals(worker)
                            && nowMillis - attempt.startedAtMillis() >= MIN_SUSPECT_MILLIS)) {
          Losses losses = lossesByTask.computeIfAbsent(task, _ -> new Losses());
          losses.workerIdsByDomain.put(
              workers.getPlacementPolicy().getFailureDomain(worker), worker.getId());
          losses.lastLossMillis = nowMillis;
          if (computeDelayMillis(losses) > 0) {
            delayedStages.put(stage, losses);
            loop.schedule(computeDelayMillis(losses), onDelayEnd);
          }
        }
      }
    }
  }

  /** One loss is an ordinary failure. Each further one quadruples the wait for a crash report. */
  private long computeDelayMillis(Losses losses) {
    losses.workerIdsByDomain.values().removeIf(workers::isAvailable);
    int lossCount = losses.workerIdsByDomain.size();
    return lossCount < 2
        ? 0
        : BASE_DELAY_MILLIS << Math.min(2 * (lossCount - 2), MAX_DELAY_DOUBLINGS);
  }

  /** Throws if the crash ends the job. */
  public void onTaskCrashed(WorkerSession worker, WorkerEvent.TaskCrashed crash) {
    TaskAttemptId id = crash.attemptId();
    if (graph.listParts(id).isEmpty()) {
      return;
    }
    if (crash.wasIsolated()) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "Task %d of stage %d crashed %s while it ran alone, after an earlier crash: %s"
              .formatted(id.taskIndex(), id.stageId(), worker.getId(), crash.cause()));
    }
    if (suspects.add(new Suspect(id.stageId(), id.taskIndex()))) {
      suspectStages.add(graph.getStage(id.stageId()));
    }
  }

  void onTaskSucceeded(StageExecution stage, Task.Attempt attempt) {
    if (attempt.isIsolated()) {
      suspectStages.remove(stage);
    }
  }

  boolean mustIsolate(StageExecution stage, Task task) {
    return suspectStages.contains(stage)
        || suspects.contains(new Suspect(stage.plan.id(), task.index));
  }

  public boolean mayStartTask(StageExecution stage) {
    Losses losses = delayedStages.get(stage);
    if (losses != null
        && loop.getElapsedMillis() < losses.lastLossMillis + computeDelayMillis(losses)) {
      return false;
    }
    return !suspectStages.contains(stage)
        || stage.listAllParts().stream()
            .flatMap(task -> task.attempts.stream())
            .noneMatch(Task.Attempt::isIsolated);
  }
}
