package io.willow.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.willow.api.BackupOperation;
import io.willow.coordinator.state.BackupCommand;
import io.willow.coordinator.state.BackupTable;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.filesystem.ConcurrentIo;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the cluster's backup operation while this coordinator leads. Confined to the event loop. */
public final class BackupSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSupervisor.class);

  private record Running(OperationAttempt attempt, WorkerTransfers transfers) {}

  private final BackupEnvironment environment;
  private final BackupTable table;
  private final long sessionId;
  private final BooleanSupplier isLeader;
  private final Predicate<JobSpec> writesOutsideCluster;
  private @Nullable Running running;
  private boolean isClaiming;

  public BackupSupervisor(
      BackupEnvironment environment,
      long sessionId,
      BooleanSupplier isLeader,
      Predicate<JobSpec> writesOutsideCluster) {
    this.environment = environment;
    this.sessionId = sessionId;
    this.isLeader = isLeader;
    this.writesOutsideCluster = writesOutsideCluster;
    table = environment.state().getBackups();
  }

  /** Call after each change of the state or the leader, and regularly. */
  public void onProgress() {
    if (running != null && !(isLeader.getAsBoolean() && running.attempt().isCurrent())) {
      abortAttempt();
    }
    if (!(table.findRunning() instanceof BackupOperation operation)) {
      return;
    }
    if (running != null) {
      running.attempt().onTick(operation);
      running.transfers().onTick();
    } else if (!isClaiming && isLeader.getAsBoolean()) {
      isClaiming = true;
      environment
          .proposer()
          .propose(
              new Command.ChangeBackups(
                  new BackupCommand.Claim(
                      operation.request().id(), operation.attempt() + 1, sessionId)),
              () -> isClaiming = false);
    }
  }

  private void abortAttempt() {
    if (running != null) {
      running.attempt().abort();
      running.transfers().closeConnections();
      running = null;
    }
  }

  /** Call while the claim is applied, since a backup has the state at that point of the log. */
  public void onOperationClaimed() {
    abortAttempt();
    if (table.getSessionId() != sessionId) {
      return;
    }
    OperationAttempt attempt =
        new OperationAttempt(environment, requireNonNull(table.findRunning()));
    WorkerTransfers transfers = new WorkerTransfers(attempt);
    running = new Running(attempt, transfers);
    BackupRepository repository =
        new BackupRepository(environment.files(), attempt.getRequest().location());
    BackupOwner owner = new BackupOwner(environment.state().getHistory());
    BackupExpiry expiry = new BackupExpiry(attempt, repository, owner);
    ConcurrentIo.Step work =
        switch (attempt.getRequest().kind()) {
          case BACKUP -> {
            BackupWriter writer =
                new BackupWriter(attempt, repository, transfers, owner, writesOutsideCluster);
            yield () -> {
              writer.writeBackup();
              if (attempt.getRequest().keepCount() > 0) {
                expiry.expireBackups();
              }
            };
          }
          case EXPIRY -> expiry::expireBackups;
          case RESTORE -> new BackupRestorer(attempt, repository, transfers)::restoreBackup;
        };
    Thread.ofPlatform().name("backup").daemon().start(() -> runAttempt(attempt, work));
  }

  private void runAttempt(OperationAttempt attempt, ConcurrentIo.Step work) {
    LOG.info("Starting an attempt of {}", attempt.getRequest());
    try {
      work.run();
      environment.loop().execute(() -> attempt.endOperation(null));
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof CancellationException)) {
        LOG.warn("An attempt of {} has failed", attempt.getRequest(), e);
      }
      environment.loop().execute(() -> attempt.endOperation(BackupException.describeFailure(e)));
    }
  }
}
