package io.willow.worker.shuffle;

import io.willow.rpc.TaskAttemptId;

/** Identifies a stage on a worker. */
record StageKey(long jobId, int stageId) {
  static StageKey of(TaskAttemptId id) {
    return new StageKey(id.jobId(), id.stageId());
  }
}
