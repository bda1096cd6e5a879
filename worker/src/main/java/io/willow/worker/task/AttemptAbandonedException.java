package io.willow.worker.task;

import io.willow.rpc.control.TaskFailure;

/** Ends an attempt with {@link TaskFailure.Abandoned}. */
final class AttemptAbandonedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final TaskFailure.Abandoned.Reason reason;

  AttemptAbandonedException(TaskFailure.Abandoned.Reason reason) {
    super(null, null, false, false);
    this.reason = reason;
  }

  TaskFailure getFailure() {
    return new TaskFailure.Abandoned(reason);
  }
}
