package io.willow.coordinator.backup;

import io.willow.api.BackupInfo;
import io.willow.coordinator.state.ClusterState;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.rpc.BlockId;
import io.willow.rpc.data.BackupFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes all but the newest backups, and the table files that no remaining one lists.
 *
 * <p>A former leader may still be deleting while the next backup relies on the files that it finds.
 * So a file goes only if its block has left the catalog while this attempt was current: no later
 * backup can then list it.
 */
final class BackupExpiry {
  private static final int FILES_PER_STEP = 1_024;

  /** Reads the files of one backup by directory. */
  private static final class FileCursor {
    private final Iterator<BackupFile> files;
    private @Nullable BackupFile next;

    FileCursor(Iterator<BackupFile> files) {
      this.files = files;
      next = files.hasNext() ? files.next() : null;
    }

    /** {@code directoryNumber} grows with each call. */
    void collectNames(long directoryNumber, Set<String> names) {
      for (;
          next != null && next.getDirectoryNumber() <= directoryNumber;
          next = files.hasNext() ? files.next() : null) {
        if (next.getDirectoryNumber() == directoryNumber) {
          names.add(next.formatName());
        }
      }
    }
  }

  private final OperationAttempt attempt;
  private final BackupRepository repository;
  private final BackupOwner owner;
  private final FileStore files;
  private final ClusterState state;

  BackupExpiry(OperationAttempt attempt, BackupRepository repository, BackupOwner owner) {
    this.attempt = attempt;
    this.repository = repository;
    this.owner = owner;
    files = attempt.getEnvironment().files();
    state = attempt.getEnvironment().state();
  }

  void expireBackups() throws IOException {
    repository.checkOwner(owner);
    List<Long> catalogIds = repository.listCatalogIds();
    List<BackupInfo> backups = repository.listBackups();
    attempt.confirmCurrent();
    int expiredCount = Math.max(0, backups.size() - attempt.getRequest().keepCount());
    for (BackupInfo kept : backups.subList(expiredCount, backups.size())) {
      checkCatalog(kept.id());
    }
    // Before the tombstones, for which a full location has no space until then.
    List<Long> expiredIds = backups.stream().limit(expiredCount).map(BackupInfo::id).toList();
    for (long backupId : expiredIds) {
      repository.deleteBackup(backupId);
      attempt.expiredBackupCount.incrementAndGet();
      attempt.recordActivity();
    }
    ConcurrentIo.forEach(
        catalogIds.stream().filter(id -> !expiredIds.contains(id)),
        id -> repository.discardIfIncomplete(id, attempt.getFeatureLevel()));
    deleteUnlistedFiles();
  }

  /** Lists the backups again, since a former leader may have completed one before its tombstone. */
  private void deleteUnlistedFiles() throws IOException {
    List<FileCursor> keptFiles = new ArrayList<>();
    for (BackupInfo kept : repository.listBackups()) {
      keptFiles.add(
          new FileCursor(repository.streamFiles(repository.getSummary(kept.id())).iterator()));
    }
    String root = BackupFile.formatRoot(repository.getLocation());
    for (long directoryNumber : repository.listNumbers(root)) {
      Set<String> keptNames = new HashSet<>();
      keptFiles.forEach(cursor -> cursor.collectNames(directoryNumber, keptNames));
      deleteOtherFiles(root + "/" + directoryNumber, keptNames);
    }
  }

  /** An intact older backup must not expire in favor of one that cannot be restored. */
  private void checkCatalog(long backupId) throws IOException {
    try {
      repository.checkCatalog(repository.getSummary(backupId), attempt::recordActivity);
    } catch (BackupException unreadable) {
      throw new BackupException(
          "No backup has expired, because %s. To give up backup %d, delete the file manifests/%d"
              .formatted(unreadable.getMessage(), backupId, backupId));
    }
  }

  private void deleteOtherFiles(String directory, Set<String> keptNames) throws IOException {
    Stream<FileEntry> garbage =
        files
            .listDirectory(directory)
            .filter(entry -> !entry.isDirectory() && !keptNames.contains(entry.getName()))
            .gather(Gatherers.windowFixed(FILES_PER_STEP))
            .flatMap(
                entries ->
                    attempt
                        .callOnLoop(() -> entries.stream().filter(this::hasLeftCatalog).toList())
                        .stream());
    ConcurrentIo.forEach(
        garbage,
        entry -> {
          files.deleteFile(entry.location());
          attempt.deletedFileCount.incrementAndGet();
          attempt.recordActivity();
        });
    if (keptNames.isEmpty()) {
      files.deleteEmptyDirectory(directory);
    }
    attempt.recordActivity();
  }

  private boolean hasLeftCatalog(FileEntry entry) {
    return BackupFile.parseName(entry.getName()) instanceof BlockId blockId
        && state.getJobs().hasEnded(blockId.getJobId())
        && !state.getCatalog().isReferenced(blockId);
  }
}
