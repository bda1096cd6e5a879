package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.memory.TaskDemand;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A driver's record of one task. It has an output, or running attempts, or is waiting to start. */
final class Task {
  /** An attempt that has been sent to a worker and has not ended. */
  record Attempt(
      TaskAttemptId id,
      WorkerSession worker,
      long startedAtMillis,
      TaskDemand demand,
      boolean isAdopted,
      boolean isIsolated) {}

  /** The one successful attempt that consumers read or the commit names. */
  record Output(TaskAttemptId id, WorkerSession worker, List<WrittenBlock> blocks) {
    boolean dependsOn(String workerId) {
      for (WrittenBlock block : blocks) {
        if (block.workerIds().contains(workerId)) {
          return true;
        }
      }
      return worker.getId().equals(workerId);
    }
  }

  final int index;
  final TaskSlice slice;
  final List<Attempt> attempts = new ArrayList<>(1);
  @Nullable Output output;
  int startCount;
  int failureCount;
  int internalFailureCount;
  boolean isBackingOff;

  /** The worker that the next attempt avoids if it can. */
  @Nullable String failedWorkerId;

  /** Whether the stage's statistics include this task. A rerun is not counted again. */
  boolean isCounted;

  Task(int index, TaskSlice slice) {
    this.index = index;
    this.slice = slice;
  }

  @Nullable Attempt findAttempt(TaskAttemptId id) {
    for (Attempt attempt : attempts) {
      if (attempt.id().equals(id)) {
        return attempt;
      }
    }
    return null;
  }
}
