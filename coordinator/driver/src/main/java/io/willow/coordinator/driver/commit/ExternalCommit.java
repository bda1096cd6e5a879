package io.willow.coordinator.driver.commit;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.preparation.Committer;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparationAttempts;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.PendingCommit;
import io.willow.rpc.control.WrittenBlock;
import io.willow.spi.CommitLog;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a commit outside the cluster happen exactly once. Each attempt is logged before it starts.
 * While the log has such an attempt, the job neither fails nor tries again: its connector first
 * finds out whether the attempt took effect, and otherwise ensures that it never will.
 *
 * <p>Confined to the event loop, on which it also runs its callbacks.
 */
public final class ExternalCommit {
  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 15_000;

  /** With growing delays, a commit outlasts about five minutes of I/O errors. */
  private static final int MAX_ATTEMPTS = 25;

  /** A recovery that finds the outcome unknown is repeated for at least 7 s. */
  private static final int MAX_UNKNOWN_OUTCOMES = 6;

  /** How long a cancelled job still tries to learn the outcome of an atomic attempt. */
  private static final long CANCELLATION_TIMEOUT_MILLIS = 10_000;

  private final EventLoop loop;
  private final JobPreparer preparer;
  private final Job job;
  private final DriverLog log;
  private @Nullable String waitReason;
  private long millisSinceCancellation;
  private int attemptCount;
  private int unknownOutcomeCount;
  private long retryMillis = MIN_RETRY_MILLIS;

  public ExternalCommit(EventLoop loop, JobPreparer preparer, Job job, DriverLog log) {
    this.loop = loop;
    this.preparer = preparer;
    this.job = job;
    this.log = log;
  }

  @Nullable String getWaitReason() {
    return waitReason;
  }

  void awaitExcludingWriters(Runnable action, Consumer<Throwable> onFailure) {
    waitReason = "Another job is replacing its input files";
    log.awaitExcludingWriters(
        () -> {
          waitReason = null;
          action.run();
        },
        onFailure);
  }

  void commitFiles(
      Committer committer,
      List<WrittenBlock> files,
      Runnable onCommitted,
      Consumer<Throwable> onFailure) {
    waitReason = "Its commit waits for the earlier jobs that read its target";
    log.awaitEarlierReaders(
        () ->
            runIfCurrentDriver(
                () -> {
                  waitReason = null;
                  startAttempt(committer, files, onCommitted, onFailure);
                }));
  }

  private void startAttempt(
      Committer committer,
      List<WrittenBlock> files,
      Runnable onCommitted,
      Consumer<Throwable> onFailure) {
    attemptCount++;
    handleResult(
        committer.commitFiles(files, log),
        _ -> onCommitted.run(),
        failure ->
            settleAttempts(
                onCommitted,
                () -> {
                  if (failure instanceof UncheckedIOException && attemptCount < MAX_ATTEMPTS) {
                    scheduleRetry(
                        failure,
                        () -> startAttempt(committer, files, onCommitted, onFailure),
                        onFailure);
                  } else {
                    onFailure.accept(failure);
                  }
                },
                onFailure));
  }

  /** Returns whether an attempt may have taken effect, or may still. */
  boolean hasPendingAttempt() {
    return log.findPendingCommit() != null;
  }

  /**
   * Runs {@code onCommitted}, or {@code onUncommitted} once the job may try again, or {@code
   * onUnknown} if the connector cannot find out.
   */
  void settleAttempts(Runnable onCommitted, Runnable onUncommitted, Consumer<Throwable> onUnknown) {
    PendingCommit pending = log.findPendingCommit();
    if (pending == null) {
      waitReason = null;
      onUncommitted.run();
    } else if (pending.isApplied()) {
      onCommitted.run();
    } else {
      Runnable repeat = () -> settleAttempts(onCommitted, onUncommitted, onUnknown);
      Consumer<Throwable> retry =
          failure -> {
            if (failure instanceof WillowException error
                && error.code() == ErrorCode.COMMIT_OUTCOME_UNKNOWN
                && ++unknownOutcomeCount >= MAX_UNKNOWN_OUTCOMES) {
              onUnknown.accept(failure);
            } else {
              scheduleRetry(failure, repeat, onUnknown);
            }
          };
      handleResult(
          preparer.recoverCommit(job, pending, log),
          isCommitted -> {
            if (isCommitted) {
              onCommitted.run();
            } else if (pending.isUnfenced()) {
              onUncommitted.run();
            } else {
              handleResult(log.clearAttempt(), _ -> repeat.run(), retry);
            }
          },
          retry);
    }
  }

  private void scheduleRetry(Throwable failure, Runnable action, Consumer<Throwable> onUnknown) {
    if (log.findCancellation() instanceof String reason
        && log.findPendingCommit() instanceof PendingCommit pending
        && pending.intent().containsKey(CommitLog.ATOMIC)) {
      if (millisSinceCancellation >= CANCELLATION_TIMEOUT_MILLIS) {
        onUnknown.accept(new WillowException(ErrorCode.COMMIT_OUTCOME_UNKNOWN, reason, failure));
        return;
      }
      millisSinceCancellation += retryMillis;
    }
    waitReason = "Retrying the commit after: " + failure.getMessage();
    loop.schedule(retryMillis, () -> runIfCurrentDriver(action));
    retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
  }

  private <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (result, failure) -> {
              Runnable action =
                  failure == null
                      ? () -> onSuccess.accept(result)
                      : () -> onFailure.accept(PreparationAttempts.unwrapFailure(failure));
              loop.execute(() -> runIfCurrentDriver(action));
            });
  }

  private void runIfCurrentDriver(Runnable action) {
    if (log.isCurrentDriver()) {
      action.run();
    }
  }
}
