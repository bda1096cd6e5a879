package io.willow.cli;

import io.willow.api.BackupApi;
import io.willow.api.BackupInfo;
import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.cli.launcher.ByteSizes;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cluster} for backups. The cluster runs the operations. */
final class BackupCommands {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** A running operation survives a longer outage of the coordinators than a usual request. */
  private static final Duration WAIT_RETRY_TIMEOUT = Duration.ofMinutes(10);

  private static final String LOCATION_DESCRIPTION =
      "A directory that all nodes share, or an s3:// or hdfs:// URI, under an allowed path.";

  private BackupCommands() {}

  /** Starts an operation, and waits for it. */
  abstract static class OperationCommand implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin JsonOption output;

    @Parameters(paramLabel = "LOCATION", description = LOCATION_DESCRIPTION)
    String location;

    @Option(names = "--no-wait", description = "Return once the operation has started.")
    boolean noWait;

    abstract BackupRequest createRequest(String resolvedLocation);

    void printAdvice() {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      BackupOperation operation =
          cluster
              .createClient()
              .getBackupApi()
              .startOperation(createRequest(Locations.resolveLocation(location)));
      WillowClient client = cluster.createClient(WAIT_RETRY_TIMEOUT);
      if (!noWait) {
        operation = awaitOperation(client.getBackupApi(), operation);
      }
      boolean hasFailed =
          operation.state() == BackupOperation.State.FAILED
              || operation.state() == BackupOperation.State.CANCELLED;
      output.printValue(
          operation,
          status ->
              (hasFailed ? System.err : System.out)
                  .println((hasFailed ? "error: " : "") + describeOperation(status)));
      if (operation.state() == BackupOperation.State.SUCCEEDED) {
        printAdvice();
      }
      return hasFailed ? 1 : 0;
    }
  }

  @Command(
      name = "backup",
      description =
          "Copy the tables and the catalog to LOCATION while jobs run. Unchanged files are not copied again.")
  static final class Backup extends OperationCommand {
    @Option(
        names = "--keep",
        paramLabel = "N",
        description = "After the backup, expire all but the newest N.")
    @Nullable Integer keepCount;

    @Option(
        names = "--verify",
        negatable = true,
        defaultValue = "true",
        fallbackValue = "true",
        description =
            "Read the files that earlier backups have copied, and replace damaged ones (default: true).")
    boolean verify;

    @Override
    BackupRequest createRequest(String resolvedLocation) {
      return BackupRequest.ofBackup(
          resolvedLocation, keepCount == null ? 0 : checkKeepCount(keepCount), verify);
    }
  }

  @Command(
      name = "expire-backups",
      description = "Delete all but the newest backups, and the files that only they need.")
  static final class Expire extends OperationCommand {
    @Option(
        names = "--keep",
        required = true,
        paramLabel = "N",
        description = "The number of backups that stay.")
    int keepCount;

    @Override
    BackupRequest createRequest(String resolvedLocation) {
      return BackupRequest.ofExpiry(resolvedLocation, checkKeepCount(keepCount));
    }
  }

  @Command(
      name = "restore",
      description =
          "Load a backup into a new cluster, which is up and has not run a job or a query.")
  static final class Restore extends OperationCommand {
    @Option(
        names = "--backup",
        paramLabel = "ID",
        description = "The backup to restore. Default: the newest.")
    long backupId;

    @Option(
        names = "--skip-damaged-files",
        description =
            "Complete the restore without missing or damaged table files. Jobs that read them fail.")
    boolean skipDamagedFiles;

    @Override
    BackupRequest createRequest(String resolvedLocation) {
      return BackupRequest.ofRestore(resolvedLocation, backupId, skipDamagedFiles);
    }

    @Override
    void printAdvice() {
      System.err.println(
          "Jobs that were unfinished in the backup have failed or are held; see 'willow job list' and docs/backups.md.");
      System.err.println(
          "No user has a token. Review 'willow user list' and SHOW GRANTS, then run 'willow user new-token'.");
      System.err.println(
          "Once the original cluster is gone for good, run 'willow cluster confirm-restore'.");
    }
  }

  @Command(name = "list-backups", description = "List the complete backups at LOCATION.")
  static final class ListBackups implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin JsonOption output;

    @Parameters(paramLabel = "LOCATION", description = LOCATION_DESCRIPTION)
    String location;

    @Override
    public Integer call() throws IOException {
      output.printValue(
          cluster.createClient().getBackupApi().listBackups(Locations.resolveLocation(location)),
          backups -> {
            TextTable table = new TextTable("id", "commits before", "files", "size");
            for (BackupInfo backup : backups) {
              if (backup.error() instanceof String error) {
                table.addRow(backup.id(), error, "", "");
              } else {
                table.addRow(
                    backup.id(),
                    formatTime(backup.snapshotAtMillis()),
                    backup.fileCount(),
                    ByteSizes.formatSize(backup.sizeBytes()));
              }
            }
            System.out.print(table.render());
          });
      return 0;
    }
  }

  @Command(
      name = "backup-status",
      description = "List the recent backups, expiries and restores of this cluster.")
  static final class Status implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin JsonOption output;

    @Override
    public Integer call() throws IOException {
      output.printValue(
          cluster.createClient().getBackupApi().listOperations(),
          operations -> {
            TextTable table = new TextTable("started", "status");
            operations.forEach(
                operation ->
                    table.addRow(
                        formatTime(operation.startedAtMillis()), describeOperation(operation)));
            System.out.print(table.render());
          });
      return 0;
    }
  }

  @Command(name = "cancel-backup", description = "Cancel the running backup, expiry or restore.")
  static final class Cancel implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Override
    public Integer call() throws IOException {
      BackupApi api = cluster.createClient().getBackupApi();
      System.out.println(
          api.listOperations().stream()
              .filter(operation -> operation.state() == BackupOperation.State.RUNNING)
              .findFirst()
              .map(running -> describeOperation(api.cancelOperation(running.request().id())))
              .orElse("No backup operation is running."));
      return 0;
    }
  }

  @Command(
      name = "confirm-restore",
      description =
          "Declare that the original of this restored cluster will never run again, so that it may delete the files that both have used.")
  static final class ConfirmRestore implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Override
    public Integer call() throws IOException {
      cluster.createClient().getBackupApi().confirmRestore();
      System.out.println("This cluster has replaced its original, which must never run again.");
      return 0;
    }
  }

  private static int checkKeepCount(int keepCount) {
    if (keepCount < 1) {
      throw new IllegalArgumentException("--keep must be at least 1, got " + keepCount);
    }
    return keepCount;
  }

  private static BackupOperation awaitOperation(BackupApi api, BackupOperation started)
      throws InterruptedException {
    BackupOperation operation = started;
    long printedNanos = System.nanoTime();
    for (long delayMillis = MIN_POLL_INTERVAL.toMillis();
        operation.state() == BackupOperation.State.RUNNING;
        delayMillis = Math.min(2 * delayMillis, MAX_POLL_INTERVAL.toMillis())) {
      if (System.nanoTime() - printedNanos >= PROGRESS_INTERVAL.toNanos()) {
        printedNanos = System.nanoTime();
        System.err.println(
            describeOperation(operation) + " It continues if this command is interrupted.");
      }
      Thread.sleep(delayMillis);
      operation = api.getOperation(operation.request().id());
    }
    return operation;
  }

  private static String describeOperation(BackupOperation operation) {
    BackupRequest request = operation.request();
    BackupOperation.Progress progress = operation.progress();
    String id = progress.backupId() == 0 ? "" : " " + progress.backupId();
    String subject =
        switch (request.kind()) {
          case BACKUP -> "Backup" + id + " to ";
          case EXPIRY -> "The expiry at ";
          case RESTORE -> "The restore" + (id.isEmpty() ? "" : " of backup" + id) + " from ";
        };
    String outcome =
        switch (operation.state()) {
          case RUNNING -> " is running: " + describeProgress(request, progress);
          case SUCCEEDED ->
              " succeeded in %.1f s: %s"
                  .formatted(
                      (operation.endedAtMillis() - operation.startedAtMillis()) / 1000.0,
                      describeProgress(request, progress));
          case FAILED -> " failed: " + operation.error();
          case CANCELLED -> " was cancelled";
        };
    return subject + request.location() + outcome + ".";
  }

  private static String describeProgress(BackupRequest request, BackupOperation.Progress progress) {
    List<String> parts = new ArrayList<>();
    if (request.kind() != BackupRequest.Kind.EXPIRY) {
      parts.add(
          "%d of %d files, %d copied (%s)"
              .formatted(
                  progress.fileCount(),
                  progress.totalFileCount(),
                  progress.copiedFileCount(),
                  ByteSizes.formatSize(progress.copiedBytes())));
    }
    if (progress.damagedFileCount() > 0) {
      parts.add(
          progress.damagedFileCount()
              + (request.kind() == BackupRequest.Kind.BACKUP
                  ? " damaged and replaced"
                  : " missing or damaged"));
    }
    if (request.keepCount() > 0) {
      parts.add(
          "%d backups expired, %d files deleted"
              .formatted(progress.expiredBackupCount(), progress.deletedFileCount()));
    }
    return String.join("; ", parts);
  }

  private static String formatTime(long millis) {
    return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
