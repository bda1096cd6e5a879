package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.Json;
import io.willow.api.StageStatus;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecentTaskListsTest {
  private static final List<String> WORKER_IDS = List.of("fast", "slow");
  private static final TaskAttemptId ATTEMPT_ID = new TaskAttemptId(7, 2, 0, 0);

  @Test
  void lateReplyServesFurtherRequestsUntilItExpires() {
    RecentTaskLists lists = new RecentTaskLists();
    lists.addReply("slow", createTaskList(1, TaskState.RUNNABLE), 0);
    lists.addReply("fast", createTaskList(2, TaskState.WAITING_FOR_DISK), 1_000);
    lists.removeExpiredReplies(RecentTaskLists.MAX_AGE_MILLIS);

    assertThat(lists.hasReplies(WORKER_IDS, 1)).isTrue();
    assertThat(lists.hasReplies(WORKER_IDS, 2)).isFalse();
    assertThat(lists.countWaitReasons(WORKER_IDS, 7))
        .isEqualTo(Map.of(2, Map.of("no free core", 1, "spill disk", 1)));
    assertThat(lists.countWaitReasons(WORKER_IDS, 8)).isEmpty();

    lists.removeExpiredReplies(RecentTaskLists.MAX_AGE_MILLIS + 1);
    assertThat(lists.countWaitReasons(WORKER_IDS, 7)).isEqualTo(Map.of(2, Map.of("spill disk", 1)));
  }

  @Test
  void runningStragglerCountsForTheSkew() {
    StageStatus stage =
        Json.GSON.fromJson(
            "{id: 2, finished_task_count: 3, mean_task_seconds: 1, max_task_seconds: 1, wait_reasons: {},"
                + " activity: {slowest_task: {worker_id: slow}}}",
            StageStatus.class);
    TaskStatistics straggler =
        Json.GSON.fromJson("{state: running, cpu_nanos: 9000000000}", TaskStatistics.class);
    RecentTaskLists lists = new RecentTaskLists();
    lists.addReply("slow", new WorkerEvent.TaskList(1, Map.of(ATTEMPT_ID, straggler)), 0);

    assertThat(lists.addWorkerState(stage, WORKER_IDS, 7))
        .extracting(StageStatus::meanTaskSeconds, StageStatus::maxTaskSeconds)
        .containsExactly(3.0, 9.0);
  }

  private static WorkerEvent.TaskList createTaskList(long requestId, TaskState state) {
    return new WorkerEvent.TaskList(
        requestId,
        Map.of(
            ATTEMPT_ID,
            new TaskStatistics("", state, 0, 0, 0, MemoryCurve.ZERO, 0, 0, 0, 0, 0, 0, 0, 0)));
  }
}
