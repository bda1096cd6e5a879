package io.willow.worker.shuffle;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.TaskFailure;
import java.util.List;

/** Map output cannot be read, so the driver must rerun its tasks or wait for their worker. */
public final class InputLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient TaskFailure.InputLost failure;

  public InputLostException(
      String workerId, List<TaskAttemptId> attempts, boolean isUnreachable, String cause) {
    String message =
        "Cannot read %d task outputs from %s: %s".formatted(attempts.size(), workerId, cause);
    super(message);
    this.failure = new TaskFailure.InputLost(workerId, attempts, isUnreachable, message);
  }

  public TaskFailure.InputLost getFailure() {
    return failure;
  }
}
