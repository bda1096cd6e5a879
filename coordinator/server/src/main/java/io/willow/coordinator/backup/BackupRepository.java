package io.willow.coordinator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.api.BackupInfo;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BackupPart;
import io.willow.coordinator.state.ClusterState;
import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.BackupLocations.MetadataFile;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.data.BackupFile;
import io.willow.rpc.data.DataRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of the backups at one location. docs/backups.md has the layout. Methods block.
 *
 * <p>Each attempt has a backup id of its own. Its manifest is created at most once, either as a
 * {@link BackupPart.Summary} after all other files, or as a {@link BackupPart.Tombstone}.
 */
final class BackupRepository {
  private static final String OWNER_FILE = BackupLocations.MARKER;
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  private final FileStore files;
  private final String location;

  BackupRepository(FileStore files, String location) {
    this.files = files;
    this.location = location;
  }

  String getLocation() {
    return location;
  }

  String getOwnerLocation() {
    return location + "/" + OWNER_FILE;
  }

  private String getManifestLocation(long backupId) {
    return location + "/manifests/" + backupId;
  }

  private String getCatalogDirectory(long backupId) {
    return location + "/catalogs/" + backupId;
  }

  String getAttemptDirectory(long backupId) {
    return getCatalogDirectory(backupId) + "/temporary";
  }

  void checkExists() throws IOException {
    if (files.findEntry(getOwnerLocation()) == null) {
      throw new BackupException(location + " has no backups: it lacks the file " + OWNER_FILE);
    }
  }

  /** Call for a location that has had backups. A mount point would look like a new location. */
  void checkMounted() throws IOException {
    if (!FileStores.isRemote(location) && files.findEntry(getOwnerLocation()) == null) {
      throw new BackupException(describeMissingMount());
    }
  }

  String describeMissingMount() {
    return "This cluster has backed up to %s, but its leader's host lacks the file %s there. Mount that file system or, to start a new series of backups, create that file empty"
        .formatted(location, OWNER_FILE);
  }

  /** Makes an empty directory the cluster's, and throws unless the location then belongs to it. */
  void claimLocation(BackupOwner owner) throws IOException {
    FileEntry root = files.findEntry(location);
    if (root != null && !root.isDirectory()) {
      throw new BackupException(location + " is a file, and not a directory");
    }
    FileEntry marker = files.findEntry(getOwnerLocation());
    if (marker == null || marker.length() == 0) {
      Optional<String> other =
          files
              .listDirectory(location)
              .map(FileEntry::getName)
              .filter(
                  name ->
                      !name.startsWith(".")
                          && !name.equals("lost+found")
                          && !name.equals(OWNER_FILE))
              .findFirst();
      if (other.isPresent()) {
        throw new BackupException(
            "%s contains %s, but no backups. The first backup needs an empty or a new directory"
                .formatted(location, other.get()));
      }
      if (marker != null) {
        files.deleteFile(getOwnerLocation());
      }
      files.writeIfAbsent(getOwnerLocation(), owner.formatMarker().getBytes(UTF_8));
    }
    checkOwner(owner);
  }

  void checkOwner(BackupOwner owner) throws IOException {
    checkExists();
    String marker = new String(readFile(getOwnerLocation()), UTF_8);
    if (!owner.hasClusterId(marker)) {
      throw new BackupException(
          location
              + " has the backups of another cluster. Each cluster needs a directory of its own, and a restored cluster is a new one");
    }
    checkContinuesNewestBackup(owner.history());
    if (owner.findUnconfirmedRestoreId() != 0 && !marker.equals(owner.formatMarker())) {
      throw new BackupException(
          location
              + " has the backups of the cluster from whose directories this one was copied, and that cluster may still use them. Use a new location or, if the original will never run again, run 'willow cluster confirm-restore'");
    }
  }

  /** A copy of the coordinators' disks has the original's id, but not its later commits. */
  private void checkContinuesNewestBackup(CatalogHistory history) throws IOException {
    for (BackupInfo backup : listBackups().reversed()) {
      if (backup.error() == null && findSummary(backup.id()) instanceof BackupPart.Summary newest) {
        if (!history.coversJobs(newest.epochId(), newest.nextJobId() - 1)) {
          throw new BackupException(
              "Backup %d at %s may have commits that this cluster lacks, since one of the two clusters was started from a copy of the other's directories. Use a new location, or restore that backup into a new cluster"
                  .formatted(backup.id(), location));
        }
        return;
      }
    }
  }

  /** Returns the entries of {@code directory} whose name is a number, in ascending order. */
  List<Long> listNumbers(String directory) throws IOException {
    return files
        .listDirectory(directory)
        .map(FileEntry::getName)
        .filter(NUMBER.asMatchPredicate())
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  /** Returns the ids of the backups and attempts that have files, in ascending order. */
  List<Long> listCatalogIds() throws IOException {
    return listNumbers(location + "/catalogs");
  }

  /** Returns the backups whose manifest is no tombstone, oldest first. */
  List<BackupInfo> listBackups() throws IOException {
    return ConcurrentIo.map(listNumbers(location + "/manifests").stream(), this::describeBackup)
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<BackupInfo> describeBackup(long backupId) throws IOException {
    try {
      return Optional.ofNullable(findSummary(backupId))
          .map(
              backup ->
                  new BackupInfo(
                      backupId,
                      backup.snapshotAtMillis(),
                      backup.fileCount(),
                      backup.sizeBytes(),
                      null));
    } catch (BackupException unreadable) {
      return Optional.of(new BackupInfo(backupId, 0, 0, 0, unreadable.getMessage()));
    }
  }

  /** Returns null unless the backup is complete. */
  BackupPart.@Nullable Summary findSummary(long backupId) throws IOException {
    String manifest = getManifestLocation(backupId);
    return files.findContent(manifest) instanceof byte[] bytes
            && decodeFile(StateCodec.BACKUP_PART, manifest, bytes)
                instanceof BackupPart.Summary summary
        ? summary
        : null;
  }

  BackupPart.Summary getSummary(long backupId) throws IOException {
    if (findSummary(backupId) instanceof BackupPart.Summary summary) {
      return summary;
    }
    throw new BackupException("%s has no complete backup %d".formatted(location, backupId));
  }

  /** Returns an id above all others, and creates its attempt directory. */
  long beginBackup() throws IOException {
    long backupId =
        Stream.concat(listCatalogIds().stream(), listNumbers(location + "/manifests").stream())
            .max(Comparator.naturalOrder())
            .orElse(0L);
    byte[] token = UUID.randomUUID().toString().getBytes(UTF_8);
    try {
      do {
        backupId++;
      } while (!writeOwnFile(
          getAttemptDirectory(backupId) + "/" + DataRequest.ExportBlock.MARKER, token));
      return backupId;
    } catch (IOException e) {
      // Each attempt on a full location would otherwise need a tombstone before an expiry.
      files.deleteEmptyDirectory(getAttemptDirectory(backupId));
      files.deleteEmptyDirectory(getCatalogDirectory(backupId));
      throw e;
    }
  }

  /** Returns the location of a new file, whose name no other file system has. */
  String writeProbe(long backupId) throws IOException {
    String file = getAttemptDirectory(backupId) + "/" + UUID.randomUUID();
    writeFile(file, new byte[1]);
    return file;
  }

  /** Returns whether the file has {@code content}, which it gets unless it exists. */
  private boolean writeOwnFile(String file, byte[] content) throws IOException {
    return files.writeIfAbsent(file, content) || Arrays.equals(files.findContent(file), content);
  }

  void completeBackup(BackupPart.Summary summary, int featureLevel) throws IOException {
    files.deleteDirectory(getAttemptDirectory(summary.backupId()));
    if (!writeOwnFile(
        getManifestLocation(summary.backupId()),
        StateCodec.BACKUP_PART.encode(summary, featureLevel))) {
      throw new BackupException(
          "Another operation has discarded the incomplete backup " + summary.backupId());
    }
  }

  /** Deletes the catalog of a backup unless it is complete. No current attempt may have its id. */
  void discardIfIncomplete(long backupId, int featureLevel) throws IOException {
    String manifest = getManifestLocation(backupId);
    if (files.findEntry(manifest) == null) {
      // First, because a full destination needs space for the tombstone.
      files.deleteDirectory(getAttemptDirectory(backupId));
      files.writeIfAbsent(
          manifest, StateCodec.BACKUP_PART.encode(new BackupPart.Tombstone(), featureLevel));
    }
    if (describeBackup(backupId).isEmpty()) {
      files.deleteDirectory(getCatalogDirectory(backupId));
    }
  }

  /** Keeps the table files. The manifest goes first, so that no listed backup lacks a file. */
  void deleteBackup(long backupId) throws IOException {
    files.deleteFile(getManifestLocation(backupId));
    files.syncDirectory(location + "/manifests");
    files.deleteDirectory(getCatalogDirectory(backupId));
  }

  /** {@code index} counts the parts of one type from 0. */
  void writePart(long backupId, int index, BackupPart part, int featureLevel) throws IOException {
    writeFile(
        getPartLocation(backupId, part.getClass(), index),
        StateCodec.BACKUP_PART.encode(part, featureLevel));
  }

  <T extends BackupPart> T readPart(long backupId, Class<T> type, int index) throws IOException {
    String file = getPartLocation(backupId, type, index);
    BackupPart part = decodeFile(StateCodec.BACKUP_PART, file, readFile(file));
    if (!type.isInstance(part)) {
      throw new BackupException(file + " has the content of another file");
    }
    return type.cast(part);
  }

  private String getPartLocation(long backupId, Class<?> type, int index) {
    String prefix =
        Map.of(
                BackupPart.FileList.class,
                "files-",
                BackupPart.Records.class,
                "records-",
                BackupPart.UnfinishedJobs.class,
                "jobs-")
            .get(type);
    return getCatalogDirectory(backupId) + "/" + requireNonNull(prefix) + index;
  }

  /** Returns the table files in the order of their job ids, and holds one part at a time. */
  Stream<BackupFile> streamFiles(BackupPart.Summary backup) {
    return IntStream.range(0, backup.fileListCount())
        .boxed()
        .flatMap(
            index ->
                ConcurrentIo.callUnchecked(
                    () -> readPart(backup.backupId(), BackupPart.FileList.class, index))
                    .files()
                    .stream());
  }

  void writeState(long backupId, ClusterState.Snapshot snapshot) throws IOException {
    writeFile(
        getCatalogDirectory(backupId) + "/state",
        StateCodec.SNAPSHOT.encode(snapshot, snapshot.getFeatureLevel()));
  }

  /** See {@link BackupLocations#METADATA_FILES}. */
  void writeMetadataFiles(long backupId, List<MetadataFile> files) throws IOException {
    if (!files.isEmpty()) {
      writeFile(
          getCatalogDirectory(backupId) + "/" + BackupLocations.METADATA_FILES,
          String.join("\n", files.stream().map(MetadataFile::formatLine).toList()).getBytes(UTF_8));
    }
  }

  /** Returns the encoded snapshot, which this release can decode. */
  byte[] readState(long backupId) throws IOException {
    String file = getCatalogDirectory(backupId) + "/state";
    byte[] bytes = readFile(file);
    checkIntact(StateCodec.SNAPSHOT, file, bytes);
    return bytes;
  }

  /** Throws unless all files of the backup's catalog are intact. {@code onPart} follows each. */
  void checkCatalog(BackupPart.Summary backup, Runnable onPart) throws IOException {
    readState(backup.backupId());
    for (var parts :
        Map.of(
                BackupPart.UnfinishedJobs.class,
                1,
                BackupPart.Records.class,
                backup.recordPartCount(),
                BackupPart.FileList.class,
                backup.fileListCount())
            .entrySet()) {
      for (int index = 0; index < parts.getValue(); index++) {
        readPart(backup.backupId(), parts.getKey(), index);
        onPart.run();
      }
    }
  }

  private void writeFile(String file, byte[] content) throws IOException {
    files.writeFile(file, new ByteArrayInputStream(content));
  }

  private byte[] readFile(String file) throws IOException {
    if (files.findContent(file) instanceof byte[] bytes) {
      return bytes;
    }
    throw new BackupException(file + " is missing");
  }

  private static <T> T decodeFile(StateCodec<T> codec, String file, byte[] bytes) {
    checkIntact(codec, file, bytes);
    return codec.decode(bytes);
  }

  private static void checkIntact(StateCodec<?> codec, String file, byte[] bytes) {
    if (!codec.canDecode(bytes)) {
      boolean isNewer =
          bytes.length >= Integer.BYTES
              && StateCodec.readVersion(bytes) > FeatureLevels.SUPPORTED.max();
      throw new BackupException(
          file + (isNewer ? " is from a newer release, or damaged" : " is damaged"));
    }
  }
}
