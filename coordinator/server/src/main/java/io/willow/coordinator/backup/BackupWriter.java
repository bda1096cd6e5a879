package io.willow.coordinator.backup;

import io.willow.api.BackupInfo;
import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.columnar.WillowException;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.BackupPart;
import io.willow.coordinator.state.BackupSource;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.filesystem.BackupLocations.MetadataFile;
import io.willow.filesystem.ConcurrentIo;
import io.willow.rpc.BlockId;
import io.willow.rpc.data.BackupFile;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataRequest;
import io.willow.spi.TableRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Writes one backup: the table files that the location lacks, the catalog, and last the manifest.
 */
final class BackupWriter {
  private static final int FILES_PER_LIST = 16_384;

  private final OperationAttempt attempt;
  private final BackupRepository repository;
  private final WorkerTransfers transfers;
  private final BackupOwner owner;
  private final long snapshotAtMillis;
  private final BackupSource source;
  private final BackupPart.UnfinishedJobs unfinishedJobs;
  private final boolean hasUsedLocation;
  private long backupId;
  private long sizeBytes;
  private int fileListCount;
  private int recordPartCount;

  /** Captures the state. Call on the loop, while the attempt's claim is applied. */
  BackupWriter(
      OperationAttempt attempt,
      BackupRepository repository,
      WorkerTransfers transfers,
      BackupOwner owner,
      Predicate<JobSpec> writesOutsideCluster) {
    this.attempt = attempt;
    this.repository = repository;
    this.transfers = transfers;
    this.owner = owner;
    ClusterState state = attempt.getEnvironment().state();
    snapshotAtMillis = state.getLastEntryMillis();
    // A refusal counts too, since refusals displace the last success from the listed operations.
    hasUsedLocation =
        state.getBackups().listOperations().stream()
            .filter(operation -> operation.request().kind() == BackupRequest.Kind.BACKUP)
            .filter(operation -> operation.request().location().equals(repository.getLocation()))
            .anyMatch(
                operation ->
                    operation.state() == BackupOperation.State.SUCCEEDED
                        || repository.describeMissingMount().equals(operation.error()));
    long lastKeptJobId = SnapshotInputs.findLastKeptJobId(state);
    Set<Long> heldIds = new HashSet<>();
    List<Long> writerIds = new ArrayList<>();
    List<Long> otherIds = new ArrayList<>();
    // Newest first, so that no writer is merely skipped, which would permit a blind retry.
    for (Job job : state.getJobs().listUnfinishedJobs()) {
      if (job.execution() != null
          && job.id() <= lastKeptJobId
          && !state.getJobs().getRun(job).spec().hasResultSession()
          && !(job.spec().statement() instanceof JobSpec.Compact)) {
        heldIds.add(job.id());
      } else if (writesOutsideCluster.test(job.spec())
          || state.getCatalog().findPendingCommit(job.id()) != null) {
        writerIds.add(job.id());
      } else {
        otherIds.add(job.id());
      }
    }
    unfinishedJobs =
        new BackupPart.UnfinishedJobs(new Command.FailRestoredJobs(writerIds, otherIds));
    source = new BackupSource(state, heldIds);
  }

  void writeBackup() throws IOException {
    if (hasUsedLocation) {
      repository.checkMounted();
    }
    repository.claimLocation(owner);
    if (adoptCompleteBackup()) {
      return;
    }
    backupId = repository.beginBackup();
    attempt.backupId.set(backupId);
    attempt.totalFileCount.set(source.getFileCount());
    List<Long> earlierIds =
        repository.listCatalogIds().stream().filter(id -> id < backupId).toList();
    attempt.confirmCurrent();
    ConcurrentIo.forEach(
        earlierIds.stream(), id -> repository.discardIfIncomplete(id, attempt.getFeatureLevel()));
    LocationProbe.checkVisible(attempt, repository, transfers, backupId);
    copyTableFiles();
    if (attempt.fileCount.get() != source.getFileCount()) {
      throw new IllegalStateException(
          "The catalog has %d files, but the backup has %d"
              .formatted(source.getFileCount(), attempt.fileCount.get()));
    }
    source.streamPages().forEach(this::writeRecords);
    writePart(0, unfinishedJobs);
    ClusterState.Snapshot snapshot = source.createSnapshot();
    repository.writeState(backupId, snapshot);
    repository.writeMetadataFiles(
        backupId,
        snapshot.catalog().versions().stream()
            .flatMap(version -> Stream.ofNullable(version.definition().findRecord()))
            .flatMap(
                record ->
                    Stream.ofNullable(record.properties().get(TableRecord.METADATA_LOCATION))
                        .map(
                            file ->
                                new MetadataFile(
                                    file, TableRecord.listDirectories(record.properties()))))
            .toList());
    BackupPart.Summary summary =
        new BackupPart.Summary(
            owner.getClusterId(),
            owner.history().getLatestEpochId(),
            backupId,
            attempt.getRequest().id(),
            snapshotAtMillis,
            source.getFileCount(),
            sizeBytes,
            fileListCount,
            recordPartCount,
            source.getNextJobId(),
            source.getCatalogNames());
    repository.checkCatalog(summary, attempt::recordActivity);
    attempt.confirmCurrent();
    repository.completeBackup(summary, attempt.getFeatureLevel());
  }

  /** A second backup of one operation would take the position of an older one at the expiry. */
  private boolean adoptCompleteBackup() throws IOException {
    List<BackupInfo> backups = repository.listBackups();
    if (!backups.isEmpty()
        && backups.getLast().error() == null
        && repository.findSummary(backups.getLast().id()) instanceof BackupPart.Summary newest
        && newest.operationId().equals(attempt.getRequest().id())) {
      attempt.backupId.set(newest.backupId());
      attempt.totalFileCount.set(newest.fileCount());
      attempt.fileCount.set(newest.fileCount());
      return true;
    }
    return false;
  }

  private void copyTableFiles() {
    Stream<BlockId> blockIds =
        Stream.generate(() -> Optional.ofNullable(attempt.callOnLoop(source::readNextBatch)))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> writeManifests(batch.orElseThrow()));
    transfers
        .mapConcurrently(blockIds, this::exportBlock)
        .gather(Gatherers.windowFixed(FILES_PER_LIST))
        .forEach(
            files -> {
              sizeBytes += files.stream().mapToLong(BackupFile::sizeBytes).sum();
              writePart(fileListCount++, new BackupPart.FileList(files));
            });
  }

  private Stream<BlockId> writeManifests(BackupSource.Batch batch) {
    writeRecords(batch.records());
    return batch.blockIds().stream();
  }

  private void writeRecords(BackupPart.Records records) {
    RecordParts.splitRecords(records, attempt.getFeatureLevel())
        .forEach(part -> writePart(recordPartCount++, part));
  }

  private void writePart(int index, BackupPart part) {
    try {
      repository.writePart(backupId, index, part, attempt.getFeatureLevel());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    attempt.recordActivity();
  }

  private BackupFile exportBlock(BlockId blockId) {
    BackupReply.Exported result;
    try {
      result = (BackupReply.Exported) transfers.runTransfer(new Export(blockId));
    } catch (WillowException lost) {
      throw new BackupException(
          "%s. It belongs to the table %s, or to its history; replace or drop that"
              .formatted(lost.getMessage(), source.findTableName(blockId)));
    }
    attempt.fileCount.incrementAndGet();
    if (result.wasCopied()) {
      attempt.copiedFileCount.incrementAndGet();
      attempt.copiedBytes.addAndGet(result.file().sizeBytes());
    }
    attempt.damagedFileCount.addAndGet(result.wasDamaged() ? 1 : 0);
    return result.file();
  }

  private final class Export implements WorkerTransfers.Transfer {
    private final BlockId blockId;

    Export(BlockId blockId) {
      this.blockId = blockId;
    }

    @Override
    public List<WorkerSession> listCandidates() {
      BlockLocator locator = attempt.getEnvironment().locator();
      List<WorkerSession> replicas = locator.findReplicas(blockId);
      if (replicas.isEmpty()) {
        locator.checkBlockExists(blockId);
      }
      return replicas;
    }

    @Override
    public DataRequest createRequest(WorkerSession worker) {
      return new DataRequest.ExportBlock(
          blockId,
          repository.getLocation(),
          repository.getAttemptDirectory(backupId),
          attempt.getRequest().verify());
    }

    @Override
    public String describeUnavailability() {
      return "no worker with a copy of the stored file " + blockId + " is up";
    }
  }
}
