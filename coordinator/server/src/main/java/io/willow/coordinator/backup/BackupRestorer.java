package io.willow.coordinator.backup;

import io.willow.api.BackupInfo;
import io.willow.coordinator.membership.PlacementPolicy;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.raft.AttachmentStore;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BackupCommand;
import io.willow.coordinator.state.BackupPart;
import io.willow.coordinator.state.BackupTable;
import io.willow.coordinator.state.BlockCatalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.RestoreEpochs;
import io.willow.rpc.BlockId;
import io.willow.rpc.data.BackupFile;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataRequest;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a backup into an unused cluster through its log: the catalog's records, then the table
 * files, and last the state that names the tables. The files are referenced before they arrive, so
 * garbage collection spares them, and a later attempt continues with those that lack copies.
 */
final class BackupRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRestorer.class);
  private static final int FILES_PER_UPDATE = 512;
  private static final int BLOB_BYTES = 768 << 10;
  private static final int MAX_REPORTED_FILES = 5;

  /** A pass is repeated only for the copies that were lost with a disk in the meantime. */
  private static final int MAX_PASSES = 5;

  private record ImportedBlock(BlockId blockId, List<String> workerIds) {}

  private final OperationAttempt attempt;
  private final BackupRepository repository;
  private final WorkerTransfers transfers;
  private final ClusterState state;
  private final PlacementPolicy placement;
  private final Queue<String> damageReports = new ConcurrentLinkedQueue<>();

  BackupRestorer(OperationAttempt attempt, BackupRepository repository, WorkerTransfers transfers) {
    this.attempt = attempt;
    this.repository = repository;
    this.transfers = transfers;
    state = attempt.getEnvironment().state();
    placement = attempt.getEnvironment().workers().getPlacementPolicy();
  }

  void restoreBackup() throws IOException {
    BackupPart.Summary backup = selectBackup();
    long backupId = backup.backupId();
    attempt.backupId.set(backupId);
    attempt.totalFileCount.set(backup.fileCount());
    byte[] encodedState = repository.readState(backupId);
    if (StateCodec.readVersion(encodedState) > attempt.getFeatureLevel()) {
      throw new BackupException(
          "Backup %d has feature level %d, but this cluster has level %d. Upgrade all its nodes"
              .formatted(
                  backupId, StateCodec.readVersion(encodedState), attempt.getFeatureLevel()));
    }
    BackupPart.UnfinishedJobs jobs =
        repository.readPart(backupId, BackupPart.UnfinishedJobs.class, 0);
    checkTimeZone(backupId, encodedState);
    loadRecords(backup);
    importTableFiles(backup);
    if (attempt.damagedFileCount.get() > 0 && !attempt.getRequest().skipDamagedFiles()) {
      throw new BackupException(
          "%d of the %d table files of backup %d are missing or damaged: %s. Replace them and repeat the restore, repeat it with --skip-damaged-files, or restore another backup into a new cluster"
              .formatted(
                  attempt.damagedFileCount.get(),
                  backup.fileCount(),
                  backupId,
                  String.join("; ", damageReports)));
    }
    // The restore has already skipped the ids of the backup's jobs.
    attempt.commit(List.of(RestoreEpochs.createRestore(ThreadLocalRandom.current())));
    commitUpdate(
        new BackupCommand.FinishRestore(putBlobs(encodedState), jobs, attempt.getProgress()));
    // This throws if the command has ended the operation.
    attempt.confirmCurrent();
    throw new BackupException(
        "The state of backup "
            + backupId
            + " expired from the log before it was installed. Repeat the restore");
  }

  private BackupPart.Summary selectBackup() throws IOException {
    repository.checkExists();
    long backupId = attempt.getRequest().backupId();
    BackupTable.Restore begun = attempt.callOnLoop(state.getBackups()::findRestore);
    if (begun != null) {
      BackupPart.Summary backup =
          repository.findSummary(backupId == 0 ? begun.backup().backupId() : backupId);
      if (backup == null
          || !begun.backup().equals(replacePartCount(backup, begun.backup().recordPartCount()))) {
        throw new BackupException(
            "This cluster has begun to restore backup %d, which is not the requested one at %s. Complete that restore, or use a new cluster"
                .formatted(begun.backup().backupId(), repository.getLocation()));
      }
      return backup;
    }
    if (backupId == 0) {
      List<BackupInfo> backups = repository.listBackups();
      if (backups.isEmpty()) {
        throw new BackupException(repository.getLocation() + " has no complete backup");
      }
      backupId = backups.getLast().id();
    }
    return repository.getSummary(backupId);
  }

  /** ORC timestamps and the local times of user functions would shift in another zone. */
  private void checkTimeZone(long backupId, byte[] encodedState) {
    if (StateCodec.SNAPSHOT.decode(encodedState).members().timeZone() instanceof String expected
        && attempt.callOnLoop(state.getMembers()::findTimeZone) instanceof String actual
        && !ZoneId.of(expected).getRules().equals(ZoneId.of(actual).getRules())) {
      throw new BackupException(
          "Backup %d is from a cluster with the time zone %s, but this one has %s. Write %s to the file host-time-zone in the cluster directory of every coordinator, restart them, and repeat the restore"
              .formatted(backupId, expected, actual, expected));
    }
  }

  /** Earlier releases wrote parts that exceed a command, so the log may get more than it has. */
  private void loadRecords(BackupPart.Summary backup) throws IOException {
    // A damaged catalog then leaves the cluster unused, and ready for another backup.
    repository.checkCatalog(backup, attempt::recordActivity);
    int partCount = 0;
    for (int index = 0; index < backup.recordPartCount(); index++) {
      partCount += readRecordParts(backup, index).size();
    }
    int loadedCount = beginRestore(replacePartCount(backup, partCount));
    int partIndex = 0;
    for (int index = 0; index < backup.recordPartCount() && loadedCount < partCount; index++) {
      for (BackupPart.Records part : readRecordParts(backup, index)) {
        if (partIndex >= loadedCount) {
          commitUpdate(new BackupCommand.LoadRecords(partIndex, part));
        }
        partIndex++;
      }
    }
  }

  private List<BackupPart.Records> readRecordParts(BackupPart.Summary backup, int index)
      throws IOException {
    attempt.recordActivity();
    return RecordParts.splitRecords(
        repository.readPart(backup.backupId(), BackupPart.Records.class, index),
        attempt.getFeatureLevel());
  }

  private static BackupPart.Summary replacePartCount(BackupPart.Summary backup, int partCount) {
    return new BackupPart.Summary(
        backup.clusterId(),
        backup.epochId(),
        backup.backupId(),
        backup.operationId(),
        backup.snapshotAtMillis(),
        backup.fileCount(),
        backup.sizeBytes(),
        backup.fileListCount(),
        partCount,
        backup.nextJobId(),
        backup.catalogNames());
  }

  /** Returns the number of record parts that earlier attempts have loaded. */
  private int beginRestore(BackupPart.Summary backup) {
    if (attempt.callOnLoop(state.getBackups()::findRestore) == null) {
      commitUpdate(new BackupCommand.BeginRestore(backup));
    }
    if (!(attempt.callOnLoop(state.getBackups()::findRestore)
        instanceof BackupTable.Restore restore)) {
      throw new BackupException(BackupService.CLUSTER_IS_USED);
    }
    if (!restore.backup().equals(backup)) {
      throw new BackupException(
          "An earlier release began this restore, and could not load it. Use a new cluster");
    }
    return restore.loadedPartCount();
  }

  private void commitUpdate(BackupCommand.Update update) {
    attempt.commit(List.of(attempt.createCommand(update)));
  }

  private void importTableFiles(BackupPart.Summary backup) {
    BlockCatalog blocks = state.getCatalog().getBlocks();
    for (int pass = 1; pass <= MAX_PASSES; pass++) {
      attempt.fileCount.set(0);
      attempt.damagedFileCount.set(0);
      damageReports.clear();
      transfers
          .mapConcurrently(repository.streamFiles(backup), this::importFile)
          .gather(Gatherers.windowFixed(FILES_PER_UPDATE))
          .forEach(this::logReplicas);
      long incompleteCount =
          attempt.callOnLoop(
              () ->
                  blocks.countFilesWithCopies(0)
                      - blocks.countFilesWithCopies(placement.getMinCopyCount()));
      if (incompleteCount <= attempt.damagedFileCount.get()) {
        return;
      }
    }
    throw new BackupException(
        "The workers lose restored files. Check their disks with 'cluster status', and repeat the restore");
  }

  private ImportedBlock importFile(BackupFile file) {
    int missingCount =
        attempt.callOnLoop(
            () ->
                placement.getMinCopyCount()
                    - state.getCatalog().getReplicas(file.blockId()).size());
    List<String> workerIds = List.of();
    if (missingCount > 0) {
      BackupReply reply = transfers.runTransfer(new Import(file));
      if (reply instanceof BackupReply.Damaged(String reason)) {
        LOG.warn("Cannot restore a table file: {}", reason);
        if (attempt.damagedFileCount.incrementAndGet() <= MAX_REPORTED_FILES) {
          damageReports.add(reason);
        }
      } else {
        workerIds = ((BackupReply.Imported) reply).workerIds();
        attempt.copiedFileCount.incrementAndGet();
        attempt.copiedBytes.addAndGet(file.sizeBytes());
      }
    }
    attempt.fileCount.incrementAndGet();
    return new ImportedBlock(file.blockId(), workerIds);
  }

  private void logReplicas(List<ImportedBlock> imported) {
    Map<String, List<BlockId>> blockIdsByWorker = new TreeMap<>();
    for (ImportedBlock block : imported) {
      block
          .workerIds()
          .forEach(
              workerId ->
                  blockIdsByWorker
                      .computeIfAbsent(workerId, _ -> new ArrayList<>())
                      .add(block.blockId()));
    }
    attempt.commit(
        blockIdsByWorker.entrySet().stream()
            .map(entry -> new Command.UpdateReplicas(entry.getKey(), entry.getValue(), List.of()))
            .toList());
  }

  private List<String> putBlobs(byte[] bytes) {
    List<String> blobIds = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += BLOB_BYTES) {
      byte[] content = Arrays.copyOfRange(bytes, start, Math.min(start + BLOB_BYTES, bytes.length));
      blobIds.add(AttachmentStore.computeId(content));
      attempt.commit(List.of(new Command.PutBlob(blobIds.getLast(), content)));
    }
    return blobIds;
  }

  private final class Import implements WorkerTransfers.Transfer {
    private final BackupFile file;
    private volatile int minCopyCount;

    Import(BackupFile file) {
      this.file = file;
    }

    @Override
    public List<WorkerSession> listCandidates() {
      minCopyCount = placement.getMinCopyCount();
      return placement.chooseAnyTargets(2).stream()
          .filter(worker -> placement.chooseReplicaCandidates(worker).size() + 1 >= minCopyCount)
          .toList();
    }

    @Override
    public DataRequest createRequest(WorkerSession worker) {
      return new DataRequest.ImportBlock(
          file,
          repository.getLocation(),
          repository.getOwnerLocation(),
          placement.chooseReplicaCandidates(worker),
          placement.getTargetCopyCount(),
          state.getHistory());
    }

    @Override
    public String describeUnavailability() {
      return "workers with free disk space are up in fewer than %d failure domains"
          .formatted(minCopyCount);
    }

    @Override
    public @Nullable String findDeficiency(BackupReply reply) {
      return reply instanceof BackupReply.Imported(List<String> workerIds)
              && workerIds.size() < minCopyCount
          ? "%s cannot copy the file %s to another worker"
              .formatted(workerIds.getFirst(), file.blockId())
          : null;
    }
  }
}
