package io.willow.worker.task;

import io.willow.plan.InputCoverage;
import io.willow.rpc.control.TaskFailure;

/** Ends an attempt whose rows had no positions, so that its parts run instead. */
final class TaskDividedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient TaskFailure.Divided failure;

  TaskDividedException(InputCoverage coverage) {
    super(null, null, false, false);
    failure = new TaskFailure.Divided(coverage);
  }

  TaskFailure getFailure() {
    return failure;
  }
}
