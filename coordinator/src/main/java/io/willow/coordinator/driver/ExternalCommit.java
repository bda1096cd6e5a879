package io.willow.coordinator.driver;

import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.PendingCommit;
import io.willow.rpc.control.WrittenBlock;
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
final class ExternalCommit {
  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 15_000;

  /** With growing delays, a commit outlasts about five minutes of I/O errors. */
  private static final int MAX_ATTEMPTS = 25;

  private final EventLoop loop;
  private final JobPreparer preparer;
  private final Job job;
  private final DriverLog log;
  private final Consumer<@Nullable String> waitListener;
  private final Runnable onCommitted;
  private int attemptCount;
  private long retryMillis = MIN_RETRY_MILLIS;

  ExternalCommit(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      JobPreparer preparer,
      Job job,
      Consumer<@Nullable String> waitListener,
      Runnable onCommitted) {
    this.loop = loop;
    this.preparer = preparer;
    this.job = job;
    this.waitListener = waitListener;
    this.onCommitted = onCommitted;
    log = new DriverLog(loop, state, proposer, job);
  }

  void commitFiles(Committer committer, List<WrittenBlock> files, Consumer<Throwable> onFailure) {
    waitListener.accept("Its commit waits for the earlier jobs that read its directory");
    log.awaitEarlierReaders(
        () ->
            runIfCurrentDriver(
                () -> {
                  waitListener.accept(null);
                  startAttempt(committer, files, onFailure);
                }));
  }

  private void startAttempt(
      Committer committer, List<WrittenBlock> files, Consumer<Throwable> onFailure) {
    attemptCount++;
    handleResult(
        committer.commitFiles(files, log),
        _ -> onCommitted.run(),
        failure ->
            settleAttempts(
                () -> {
                  if (failure instanceof UncheckedIOException && attemptCount < MAX_ATTEMPTS) {
                    scheduleRetry(failure, () -> startAttempt(committer, files, onFailure));
                  } else {
                    onFailure.accept(failure);
                  }
                }));
  }

  /** Runs either {@code onCommitted}, or {@code onUncommitted} once no attempt can take effect. */
  void settleAttempts(Runnable onUncommitted) {
    PendingCommit pending = log.findPendingCommit();
    if (pending == null) {
      onUncommitted.run();
    } else if (pending.isApplied()) {
      onCommitted.run();
    } else {
      Consumer<Throwable> retry =
          failure -> scheduleRetry(failure, () -> settleAttempts(onUncommitted));
      handleResult(
          preparer.recoverCommit(job, pending, log),
          isCommitted -> {
            if (isCommitted) {
              onCommitted.run();
            } else {
              handleResult(log.clearAttempt(), _ -> settleAttempts(onUncommitted), retry);
            }
          },
          retry);
    }
  }

  private void scheduleRetry(Throwable failure, Runnable action) {
    waitListener.accept("Retrying the commit after: " + failure.getMessage());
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
