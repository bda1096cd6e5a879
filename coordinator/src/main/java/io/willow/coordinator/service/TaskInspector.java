package io.willow.coordinator.service;

import io.willow.api.StageStatus;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.memory.TaskState;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks the workers, on demand, why the tasks of a job are not on a core. */
public final class TaskInspector {
  private static final long TIMEOUT_MILLIS = 500;

  private static final class Inspection {
    final long jobId;
    final Map<Integer, Map<String, Integer>> reasonsByStage = new HashMap<>();
    int pendingWorkerCount;

    Inspection(long jobId) {
      this.jobId = jobId;
    }
  }

  private final ControlAccess access;

  // Confined to the event loop.
  private final Map<Long, Inspection> inspections = new HashMap<>();
  private long lastRequestId;

  public TaskInspector(ControlAccess access) {
    this.access = access;
  }

  List<StageStatus> addWaitReasons(JobProgress progress) {
    List<StageStatus> stages = progress.stages();
    if (progress.busyWorkerIds().isEmpty()) {
      return stages;
    }
    Inspection inspection = new Inspection(progress.jobId());
    long requestId =
        access.call(
            control -> {
              inspections.put(++lastRequestId, inspection);
              for (String workerId : progress.busyWorkerIds()) {
                WorkerSession worker = control.getContext().workers().findAvailable(workerId);
                if (worker != null) {
                  worker.send(new WorkerCommand.ListTasks(lastRequestId));
                  inspection.pendingWorkerCount++;
                }
              }
              return lastRequestId;
            });
    try {
      access.waitUntil(_ -> inspection.pendingWorkerCount == 0, TIMEOUT_MILLIS);
    } finally {
      access.call(_ -> inspections.remove(requestId, inspection));
    }
    return stages.stream()
        .map(
            stage -> {
              Map<String, Integer> reasons = new TreeMap<>(stage.waitReasons());
              reasons.putAll(inspection.reasonsByStage.getOrDefault(stage.id(), Map.of()));
              return stage.withWaitReasons(reasons);
            })
        .toList();
  }

  public void onTaskList(WorkerEvent.TaskList list) {
    Inspection inspection = inspections.get(list.requestId());
    if (inspection == null) {
      return;
    }
    list.tasks()
        .forEach(
            (attempt, task) -> {
              String reason = describeWait(task.state());
              if (attempt.jobId() == inspection.jobId && reason != null) {
                inspection
                    .reasonsByStage
                    .computeIfAbsent(attempt.stageId(), _ -> new HashMap<>())
                    .merge(reason, 1, Integer::sum);
              }
            });
    inspection.pendingWorkerCount--;
    access.onProgress();
  }

  private static @Nullable String describeWait(TaskState state) {
    return switch (state) {
      case QUEUED -> "admission on their worker";
      case RUNNABLE -> "no free core";
      case WAITING_FOR_DISK -> "spill disk";
      case WAITING_FOR_INPUT -> "file or network I/O";
      case WAITING_FOR_GRANT -> "memory grant";
      case PAUSED -> "paused to free memory for older tasks";
      case RUNNING, FINISHED -> null;
    };
  }
}
