package io.willow.coordinator.service;

import io.willow.api.StageActivity;
import io.willow.api.StageStatus;
import io.willow.memory.TaskState;
import io.willow.rpc.control.WorkerEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest task list of each worker that was asked recently. */
final class RecentTaskLists {
  /** Several refresh intervals of the web UI. */
  static final long MAX_AGE_MILLIS = 5_000;

  private record Reply(WorkerEvent.TaskList list, long receivedAtMillis) {}

  private final Map<String, Reply> repliesByWorkerId = new HashMap<>();

  void addReply(String workerId, WorkerEvent.TaskList list, long nowMillis) {
    repliesByWorkerId.put(workerId, new Reply(list, nowMillis));
  }

  void removeExpiredReplies(long nowMillis) {
    repliesByWorkerId
        .values()
        .removeIf(reply -> nowMillis - reply.receivedAtMillis > MAX_AGE_MILLIS);
  }

  /** Returns whether each worker has replied to {@code requestId} or to a later request. */
  boolean hasReplies(List<String> workerIds, long requestId) {
    return workerIds.stream()
        .map(repliesByWorkerId::get)
        .allMatch(reply -> reply != null && reply.list.requestId() >= requestId);
  }

  /** Returns the number of the job's waiting tasks by stage id and reason. */
  Map<Integer, Map<String, Integer>> countWaitReasons(List<String> workerIds, long jobId) {
    Map<Integer, Map<String, Integer>> reasonsByStage = new HashMap<>();
    for (String workerId : workerIds) {
      Reply reply = repliesByWorkerId.get(workerId);
      if (reply == null) {
        continue;
      }
      for (var task : reply.list.tasks().entrySet()) {
        String reason = describeWait(task.getValue().state());
        if (task.getKey().jobId() == jobId && reason != null) {
          reasonsByStage
              .computeIfAbsent(task.getKey().stageId(), _ -> new HashMap<>())
              .merge(reason, 1, Integer::sum);
        }
      }
    }
    return reasonsByStage;
  }

  /** Returns {@code stage} with the wait reasons and the usage of its unfinished tasks. */
  StageStatus addWorkerState(StageStatus stage, List<String> workerIds, long jobId) {
    StageActivity activity = stage.activity();
    StageActivity.RunningTask slowest = activity == null ? null : activity.slowestTask();
    if (activity == null || slowest == null) {
      return stage;
    }
    StageActivity.TaskUsage total = StageActivity.TaskUsage.ZERO;
    double maxCpuSeconds = 0;
    for (String workerId : workerIds) {
      Reply reply = repliesByWorkerId.get(workerId);
      if (reply == null) {
        continue;
      }
      for (var task : reply.list.tasks().entrySet()) {
        if (task.getKey().jobId() == jobId && task.getKey().stageId() == stage.id()) {
          var usage =
              new StageActivity.TaskUsage(
                  task.getValue().cpuNanos() / 1e9,
                  task.getValue().grantedBytes(),
                  task.getValue().spilledBytes());
          total = total.add(usage);
          maxCpuSeconds = Math.max(maxCpuSeconds, usage.cpuSeconds());
          if (task.getKey().taskIndex() == slowest.index() && workerId.equals(slowest.workerId())) {
            slowest = slowest.withUsage(usage);
          }
        }
      }
    }
    Map<String, Integer> reasons = new TreeMap<>(stage.waitReasons());
    reasons.putAll(countWaitReasons(workerIds, jobId).getOrDefault(stage.id(), Map.of()));
    return stage.withLiveState(
        reasons,
        new StageActivity(activity.elapsedSeconds(), slowest, activity.hotKey()),
        total,
        maxCpuSeconds);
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
