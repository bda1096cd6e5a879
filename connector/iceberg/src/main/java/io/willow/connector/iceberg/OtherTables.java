package io.willow.connector.iceberg;

import io.willow.columnar.WillowException;
import io.willow.filesystem.BackupLocations.MetadataFile;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStores;
import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Finds the tables that may use files of {@code table}, or files under its location. */
final class OtherTables {
  private static final int CONCURRENT_READS = 4;

  private final TableMetadata table;
  private final StoreFileIo io;
  private final String root;
  private final List<TableRecord> records;
  private final List<String> registeredLocations;
  private final Set<String> directories;
  private final CommitLog log;

  OtherTables(TableMetadata table, StoreFileIo io, CommitLog log) {
    this.table = table;
    this.io = io;
    this.log = log;
    root = resolvePath(table.location());
    records = log.listOtherRecords();
    registeredLocations =
        log.readRecord() instanceof TableRecord record
                && record.properties().get(StoredTableHandle.REGISTERED_LOCATION)
                    instanceof String location
            ? List.of(location)
            : List.of();
    directories =
        records.stream()
            .filter(record -> !record.connector().equals(IcebergConnector.NAME))
            .flatMap(record -> record.properties().values().stream())
            // The properties include the locations of single partitions.
            .filter(value -> value.length() > 1 && FileStores.isLocation(value))
            .map(this::resolvePath)
            .collect(Collectors.toSet());
  }

  /**
   * Returns the tables whose history includes versions of this one, and its versions in backups.
   */
  Stream<TableMetadata> listRegisteredCopies() throws IOException {
    List<String> ownDirectories =
        Stream.concat(Stream.of(root), TableRecord.listDirectories(table.properties()).stream())
            .map(directory -> resolvePath(directory) + "/")
            .toList();
    return readVersions(
        Stream.concat(
            listRecordedVersions(),
            BackupReferences.listMetadataFiles(io, log).stream()
                .filter(file -> isInDirectories(file, ownDirectories))
                .map(MetadataFile::location)
                .distinct()));
  }

  /** A dropped table may have had its data in {@code parents}, and its metadata elsewhere. */
  private boolean isInDirectories(MetadataFile file, List<String> parents) {
    return Stream.concat(Stream.of(file.location()), file.directories().stream())
        .map(path -> resolvePath(path) + "/")
        .anyMatch(
            path ->
                parents.stream()
                    .anyMatch(parent -> path.startsWith(parent) || parent.startsWith(path)));
  }

  /**
   * Also returns the tables that have metadata files beside this one's. A catalog that derives
   * locations from names gives a new table the location of a renamed one.
   */
  Stream<TableMetadata> listIcebergTables() throws IOException {
    Set<String> ownVersions =
        table.previousFiles().stream()
            .map(TableMetadata.MetadataLogEntry::file)
            .collect(Collectors.toSet());
    return Stream.concat(
        listRegisteredCopies(),
        readVersions(listMetadataFiles(root).filter(location -> !ownVersions.contains(location)))
            .filter(
                version ->
                    !registeredLocations.isEmpty()
                        || !Objects.equals(version.uuid(), table.uuid())));
  }

  /** Returns the resolved directories and files of other catalogs' tables around this one. */
  Set<String> listExternalDirectories() {
    return log.listExternalDirectories(root);
  }

  /**
   * Returns whether {@code directory} is the location of a directory table, of a nested Iceberg
   * table, or among {@code externalDirectories}.
   */
  boolean mayOwnDirectory(String directory, Set<String> externalDirectories) throws IOException {
    String resolved = resolvePath(directory);
    return directories.contains(resolved)
        || externalDirectories.contains(resolved)
        || (!resolved.equals(root) && listMetadataFiles(resolved).findAny().isPresent());
  }

  private Stream<String> listRecordedVersions() {
    return Stream.concat(
        registeredLocations.stream(),
        records.stream()
            .filter(record -> record.connector().equals(IcebergConnector.NAME))
            .filter(
                record ->
                    record.properties().entrySet().stream()
                        .filter(property -> !property.getKey().equals(StoredTableHandle.CONTENT_ID))
                        .map(property -> property.getValue())
                        .anyMatch(path -> (resolvePath(path) + "/").startsWith(root + "/")))
            .flatMap(record -> Stream.ofNullable(StoredTableHandle.findMetadataLocation(record))));
  }

  private Stream<String> listMetadataFiles(String location) throws IOException {
    String directory = location + "/metadata";
    return io.getStore().findEntry(directory) instanceof FileEntry entry && entry.isDirectory()
        ? io.getStore()
            .listDirectory(directory)
            .filter(
                file ->
                    file.length() > 0 && file.getName().matches("[^.].*\\.metadata\\.json(\\.gz)?"))
            .map(FileEntry::location)
        : Stream.empty();
  }

  private Stream<TableMetadata> readVersions(Stream<String> locations) {
    return locations
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READS,
                location ->
                    FileCleanup.readFile(
                        () -> TableMetadataParser.read(io, location), /* isRequired= */ false)))
        .flatMap(version -> version);
  }

  /** A stored location that is no longer valid or allowed is compared as it is spelled. */
  private String resolvePath(String path) {
    try {
      return io.getStore().resolveLocation(FileStores.toLocation(path));
    } catch (WillowException _) {
      return path;
    }
  }
}
