package io.willow.coordinator.backup;

import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.BackupCommand;
import io.willow.coordinator.state.Command;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One leader's work on an operation: its progress, and its access to the event loop and the log.
 * Methods block unless they are called on the loop, and throw once the attempt is aborted.
 */
final class OperationAttempt {
  private static final long REPORT_INTERVAL_MILLIS = 1_000;

  final AtomicLong backupId = new AtomicLong();
  final AtomicLong totalFileCount = new AtomicLong();
  final AtomicLong fileCount = new AtomicLong();
  final AtomicLong copiedFileCount = new AtomicLong();
  final AtomicLong copiedBytes = new AtomicLong();
  final AtomicLong damagedFileCount = new AtomicLong();
  final AtomicLong expiredBackupCount = new AtomicLong();
  final AtomicLong deletedFileCount = new AtomicLong();

  private final BackupEnvironment environment;
  private final BackupOperation operation;
  private final int featureLevel;
  private volatile boolean isAborted;
  private volatile long lastActivityMillis;
  private volatile String waitReason = "its location does not answer";
  private long nextReportMillis;

  /** Call on the loop. */
  OperationAttempt(BackupEnvironment environment, BackupOperation operation) {
    this.environment = environment;
    this.operation = operation;
    featureLevel = environment.state().getMembers().getFeatureLevel();
    lastActivityMillis = environment.loop().getElapsedMillis();
  }

  BackupEnvironment getEnvironment() {
    return environment;
  }

  BackupRequest getRequest() {
    return operation.request();
  }

  int getFeatureLevel() {
    return featureLevel;
  }

  BackupOperation.Progress getProgress() {
    return new BackupOperation.Progress(
        backupId.get(),
        totalFileCount.get(),
        fileCount.get(),
        copiedFileCount.get(),
        copiedBytes.get(),
        damagedFileCount.get(),
        expiredBackupCount.get(),
        deletedFileCount.get());
  }

  /** Postpones the stall timeout. */
  void recordActivity() {
    checkNotAborted();
    lastActivityMillis = environment.loop().getElapsedMillis();
  }

  /** Sets the cause that a stall reports. */
  void setWaitReason(String reason) {
    waitReason = reason;
  }

  String describeStall() {
    return "The operation made no progress for %d s: %s"
        .formatted(environment.stallTimeout().toSeconds(), waitReason);
  }

  void abort() {
    isAborted = true;
  }

  void checkNotAborted() {
    if (isAborted) {
      throw new CancellationException("The attempt has ended");
    }
  }

  /** Call on the loop. */
  boolean isCurrent() {
    return environment
        .state()
        .getBackups()
        .isCurrentAttempt(getRequest().id(), operation.attempt());
  }

  /** Runs {@code query} on a state in which this attempt is current. That state may lag. */
  <T extends @Nullable Object> T callOnLoop(Supplier<T> query) {
    return environment
        .loop()
        .call(
            () -> {
              if (!isCurrent()) {
                abort();
              }
              checkNotAborted();
              return query.get();
            });
  }

  /** Proves that no other attempt or operation had started before this call. */
  void confirmCurrent() {
    commit(List.of(new Command.Barrier()));
    callOnLoop(() -> true);
  }

  Command createCommand(BackupCommand.Update update) {
    return new Command.ChangeBackups(
        new BackupCommand.Apply(getRequest().id(), operation.attempt(), update));
  }

  /** Returns once {@code commands} are applied locally. */
  void commit(List<? extends Command> commands) {
    Proposer proposer = environment.proposer();
    List<Proposer.SizedCommand> sized = commands.stream().map(proposer::measureCommand).toList();
    CountDownLatch applied = new CountDownLatch(sized.size());
    callOnLoop(
        () -> {
          sized.forEach(command -> proposer.propose(command, applied::countDown));
          return true;
        });
    try {
      applied.await();
    } catch (InterruptedException _) {
      abort();
    }
    recordActivity();
  }

  /** Logs the progress, and fails a stalled operation. Call on the loop. */
  void onTick(BackupOperation running) {
    long nowMillis = environment.loop().getElapsedMillis();
    if (isAborted || nowMillis < nextReportMillis) {
      return;
    }
    nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
    if (nowMillis - lastActivityMillis > environment.stallTimeout().toMillis()) {
      endOperation(describeStall());
    } else if (!getProgress().equals(running.progress())) {
      environment.proposer().propose(createCommand(new BackupCommand.SaveProgress(getProgress())));
    }
  }

  /**
   * Has no effect after an abort, which leaves the operation to the next attempt. Call on the loop.
   */
  void endOperation(@Nullable String error) {
    if (!isAborted) {
      abort();
      environment.proposer().propose(createCommand(new BackupCommand.End(getProgress(), error)));
    }
  }
}
