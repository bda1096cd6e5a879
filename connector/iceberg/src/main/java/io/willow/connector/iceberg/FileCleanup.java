package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.spi.CommitLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files that no snapshot of a table, or of its {@link OtherTables} and backups, references.
 * A reference takes 8 bytes of heap: the hash of the file's name and that of its directory, which
 * all spellings of a path share. A collision only spares a file.
 */
record FileCleanup(StoreFileIo io, CommitLog log) {
  private static final Logger LOG = LoggerFactory.getLogger(FileCleanup.class);
  private static final int CONCURRENT_MANIFESTS = 4;
  private static final int BACKUP_TIMEOUT_SECONDS = 5;

  /**
   * Deletes those of {@code paths} that are unreferenced. The library's expiry proposes the file of
   * every deleted entry, but a Puffin file may hold other deletion vectors, and a file may have
   * been added again.
   */
  void deleteExpiredFiles(TableMetadata table, Collection<String> paths) throws IOException {
    LongPredicate isReferenced =
        collectReferences(table, new OtherTables(table, io, log).listRegisteredCopies());
    ConcurrentIo.forEach(
        paths.stream().filter(path -> !isReferenced.test(hashName(path))), io::deleteFile);
  }

  /** Deletes the unreferenced files under the table's location, such as those of killed writers. */
  void deleteOrphanFiles(TableMetadata table, Instant olderThan) throws IOException {
    ValidationException.check(
        table.propertyAsBoolean(TableProperties.GC_ENABLED, true),
        "its property gc.enabled is false");
    FileStore store = io.getStore();
    OtherTables others = new OtherTables(table, io, log);
    LongPredicate isReferenced = collectReferences(table, others.listIcebergTables());
    Set<String> externalDirectories = others.listExternalDirectories();
    Deque<String> directories = new ArrayDeque<>(List.of(FileStores.toLocation(table.location())));
    while (!directories.isEmpty()) {
      String directory = directories.pop();
      if (others.mayOwnDirectory(directory, externalDirectories)
          || store.findEntry(directory + "/" + BackupLocations.MARKER) != null
          || BackupLocations.findEnclosingMarker(store, directory) != null) {
        continue;
      }
      Stream<FileEntry> orphans =
          store
              .listDirectory(directory)
              .filter(entry -> entry.getName().matches("[^._].*|.*=.*"))
              .filter(entry -> !isLink(directory, entry))
              .filter(entry -> !entry.isDirectory() || !directories.add(entry.location()))
              .filter(entry -> entry.modifiedMillis() < olderThan.toEpochMilli())
              .filter(entry -> !isReferenced.test(hashName(entry.location())))
              .filter(
                  entry -> !externalDirectories.contains(store.resolveLocation(entry.location())));
      ConcurrentIo.forEach(orphans, entry -> store.deleteFile(entry.location()));
    }
  }

  private boolean isLink(String directory, FileEntry entry) {
    FileStore store = io.getStore();
    return !store
        .resolveLocation(entry.location())
        .equals(store.resolveLocation(directory) + "/" + entry.getName());
  }

  /** Applies {@code write.metadata.delete-after-commit.enabled}. Files in use become orphans. */
  void deleteOldMetadataFiles(TableMetadata base, TableMetadata committed) {
    if (!committed.propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, false)) {
      return;
    }
    try {
      if (log.mayShareRecord()) {
        return;
      }
      Set<String> paths = new HashSet<>();
      base.previousFiles().forEach(entry -> paths.add(entry.file()));
      committed.previousFiles().forEach(entry -> paths.remove(entry.file()));
      Stream.of(
              log.listPinnedRecords().stream(),
              log.listOtherRecords().stream(),
              Stream.ofNullable(log.readRecord()))
          .flatMap(records -> records)
          .forEach(record -> record.properties().values().forEach(paths::remove));
      if (!paths.isEmpty()) {
        paths.removeAll(listBackupFilesWithTimeout());
      }
      paths.forEach(io::deleteFile);
    } catch (RuntimeException e) {
      // After an exception the library would delete the manifests of the successful commit.
      LOG.warn("Cannot delete the old metadata files in {}", committed.location(), e);
    }
  }

  /** A write must not wait for the store of the backups, so its old files then become orphans. */
  private Set<String> listBackupFilesWithTimeout() {
    CompletableFuture<Set<String>> files = new CompletableFuture<>();
    Thread reader =
        Thread.startVirtualThread(
            () -> {
              try {
                files.complete(
                    BackupReferences.listMetadataFiles(io, log).stream()
                        .map(BackupLocations.MetadataFile::location)
                        .collect(Collectors.toSet()));
              } catch (IOException | RuntimeException e) {
                files.completeExceptionally(e);
              }
            });
    try {
      return files.orTimeout(BACKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } finally {
      reader.interrupt();
    }
  }

  private LongPredicate collectReferences(TableMetadata table, Stream<TableMetadata> others) {
    LongStream.Builder hashes = LongStream.builder();
    Set<String> visited = new HashSet<>();
    addReferences(table, /* isComplete= */ true, visited, hashes);
    others.forEach(other -> addReferences(other, /* isComplete= */ false, visited, hashes));
    long[] sorted = hashes.build().sorted().toArray();
    return hash -> Arrays.binarySearch(sorted, hash) >= 0;
  }

  /** Unless {@code isComplete}, the version may be an old one, whose expired files are missing. */
  private void addReferences(
      TableMetadata version, boolean isComplete, Set<String> visited, LongStream.Builder hashes) {
    Table table =
        new BaseTable(new StaticTableOperations(version, io, null), version.location(), _ -> {});
    Stream.of(
            ReachableFileUtil.metadataFileLocations(table, false),
            ReachableFileUtil.manifestListLocations(table),
            ReachableFileUtil.statisticsFilesLocations(table),
            List.of("metadata/version-hint.text"))
        .forEach(paths -> paths.forEach(path -> hashes.add(hashName(path))));
    version.snapshots().stream()
        .filter(
            snapshot ->
                snapshot.manifestListLocation() == null
                    || visited.add(snapshot.manifestListLocation()))
        .flatMap(snapshot -> readFile(() -> snapshot.allManifests(io), isComplete))
        .flatMap(List::stream)
        .filter(manifest -> visited.add(manifest.path()))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_MANIFESTS,
                manifest -> readFile(() -> readReferences(table, manifest), isComplete)))
        .forEach(references -> references.flatMapToLong(Arrays::stream).forEach(hashes));
  }

  /** Returns nothing for a missing file, unless {@code isRequired}. */
  static <T> Stream<T> readFile(Supplier<T> reader, boolean isRequired) {
    try {
      return Stream.of(reader.get());
    } catch (WillowException e) {
      if (isRequired || e.code() != ErrorCode.FILE_NOT_FOUND) {
        throw e;
      }
      return Stream.empty();
    }
  }

  private static long[] readReferences(Table table, ManifestFile manifest) {
    ManifestReader<? extends ContentFile<?>> reader =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, table.io(), table.specs())
            : ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs());
    try (var files = IcebergErrors.openStream(table.name(), reader.select(List.of("file_path")))) {
      return Stream.concat(Stream.of(manifest.path()), files.map(ContentFile::location))
          .mapToLong(FileCleanup::hashName)
          .toArray();
    }
  }

  private static long hashName(String path) {
    String plain = path.replace("//", "/");
    String name = plain.substring(plain.lastIndexOf('/', plain.lastIndexOf('/') - 1) + 1);
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }
}
