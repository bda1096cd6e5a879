package io.willow.worker.task;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.exec.stage.DivisionRequiredException;
import io.willow.memory.AdmissionRejectedException;
import io.willow.memory.DirectIo;
import io.willow.memory.SpillDiskFullException;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.TaskFailure;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.store.DiskFaultException;
import io.willow.worker.store.ReplicaUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletionException;

/** Maps the exception of an attempt to what its driver needs to know. */
final class TaskFailures {
  private TaskFailures() {}

  static TaskFailure classifyFailure(TaskAttemptId attemptId, Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof UncheckedIOException)) {
      return classifyFailure(attemptId, cause);
    }
    return switch (failure) {
      case WillowException error -> new TaskFailure.UserError(error.code(), message);
      case AdmissionRejectedException _ ->
          new TaskFailure.UserError(
              ErrorCode.LIMIT_EXCEEDED, "A row is too large for the worker's memory. " + message);
      case AttemptAbandonedException abandoned -> abandoned.getFailure();
      case DivisionRequiredException _ ->
          new TaskFailure.Abandoned(TaskFailure.Abandoned.Reason.LONG_TASK);
      case InputLostException lost -> lost.getFailure();
      case ReplicaUnavailableException _, DiskFaultException _ ->
          new TaskFailure.ReplicaUnavailable(message);
      case SpillDiskFullException _ -> new TaskFailure.DiskFull(message);
      case IOException error when DirectIo.isDiskFull(error) -> new TaskFailure.DiskFull(message);
      default -> {
        System.getLogger(TaskFailures.class.getName())
            .log(Level.WARNING, "Attempt " + attemptId + " failed", failure);
        yield new TaskFailure.Internal(failure.toString());
      }
    };
  }
}
