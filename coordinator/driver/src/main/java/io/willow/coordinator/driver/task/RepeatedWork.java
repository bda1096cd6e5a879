package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.stage.Task;
import io.willow.rpc.TaskAttemptId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the work that a job has to do again, unless it is trivial. */
public final class RepeatedWork {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatedWork.class);

  private static final long MIN_LOGGED_MILLIS = 1_000;

  private RepeatedWork() {}

  public static void logLoss(TaskAttemptId id, long workMillis, String cause) {
    if (workMillis >= MIN_LOGGED_MILLIS) {
      LOG.info("Discarding {} ms of work of attempt {}: {}", workMillis, id, cause);
    }
  }

  static void logLostOutput(Task part, String cause) {
    logLoss(requireNonNull(part.output).id(), part.outputMillis, cause);
  }
}
