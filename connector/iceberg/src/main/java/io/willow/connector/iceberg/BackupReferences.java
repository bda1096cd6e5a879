package io.willow.connector.iceberg;

import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.BackupLocations.MetadataFile;
import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the table versions that a restore of one of the cluster's backups would read. */
final class BackupReferences {
  private BackupReferences() {}

  /** Returns none for a table of an outside catalog, whose entry no backup has. */
  static Set<MetadataFile> listMetadataFiles(StoreFileIo io, CommitLog log) throws IOException {
    Set<MetadataFile> files = new LinkedHashSet<>();
    if (log.readRecord() == null) {
      return files;
    }
    // A backup that ends after this call has written its list by then.
    CommitLog.Backups backups = log.describeBackups();
    backups.runningRecords().stream()
        .flatMap(
            record ->
                Stream.ofNullable(StoredTableHandle.findMetadataLocation(record))
                    .map(
                        file ->
                            new MetadataFile(
                                file, TableRecord.listDirectories(record.properties()))))
        .forEach(files::add);
    for (String location : backups.locations()) {
      files.addAll(BackupLocations.listMetadataFiles(io.getStore(), location));
    }
    return files;
  }
}
