package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNullElse;

import io.willow.spi.CommitLog;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableRecord;
import io.willow.spi.Transaction;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * A table in Willow's own catalog, whose record points to the current metadata file. The log swaps
 * that pointer atomically and for the job's current driver only, so nothing is ever in doubt.
 */
record StoredTableHandle(String getName, JobContext getJob, StoreFileIo getIo)
    implements TableHandle {
  static final String METADATA_LOCATION = TableRecord.METADATA_LOCATION;

  /** The metadata file from which the table was registered. Its owner may still use its files. */
  static final String REGISTERED_LOCATION = "registered_metadata_location";

  /**
   * Changes with the snapshots and with each dropped column. The only property that is no path; the
   * records of earlier releases lack it.
   */
  static final String CONTENT_ID = TableRecord.CONTENT_ID;

  /** Returns null unless {@code record} is that of an Iceberg table. */
  static @Nullable String findMetadataLocation(@Nullable TableRecord record) {
    return record != null && record.connector().equals(IcebergConnector.NAME)
        ? record.properties().get(METADATA_LOCATION)
        : null;
  }

  static TableRecord createRecord(
      TableMetadata metadata, String metadataLocation, @Nullable String registeredLocation) {
    Map<String, String> properties = new TreeMap<>(metadata.properties());
    properties
        .keySet()
        .removeIf(
            key ->
                !TableRecord.DIRECTORY_PROPERTIES.contains(key)
                    && !TableRecord.FORMER_DIRECTORY_PROPERTY.matcher(key).matches());
    properties.put(TableRecord.LOCATION, metadata.location());
    properties.put(METADATA_LOCATION, metadataLocation);
    if (!metadataLocation.equals(registeredLocation)) {
      properties.put(TableRecord.HAS_ALL_DIRECTORIES, metadata.location());
    }
    // Field ids are never reused.
    int droppedFieldCount =
        metadata.lastColumnId() - TypeUtil.indexById(metadata.schema().asStruct()).size();
    long snapshotId =
        metadata.currentSnapshot() == null ? 0 : metadata.currentSnapshot().snapshotId();
    int historyHash = metadata.snapshots().stream().map(Snapshot::snapshotId).toList().hashCode();
    properties.put(CONTENT_ID, snapshotId + " " + historyHash + " " + droppedFieldCount);
    if (registeredLocation != null) {
      properties.put(REGISTERED_LOCATION, registeredLocation);
    }
    Map<String, String> summary =
        metadata.currentSnapshot() == null
            ? Map.of()
            : requireNonNullElse(metadata.currentSnapshot().summary(), Map.of());
    return new TableRecord(
        IcebergConnector.NAME,
        IcebergTypes.toSchema(metadata.schema().columns()),
        IcebergPartitions.listFields(metadata.spec()).stream()
            .map(PartitionField::toString)
            .toList(),
        properties,
        PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_RECORDS_PROP, 0),
        PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_FILE_SIZE_PROP, 0),
        PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_DATA_FILES_PROP, 0));
  }

  @Override
  public TableOperations openOperations(CommitLog log) {
    return new BaseMetastoreTableOperations() {
      private @Nullable TableRecord record;

      @Override
      protected String tableName() {
        return getName;
      }

      @Override
      public FileIO io() {
        return getIo;
      }

      @Override
      protected void doRefresh() {
        record = log.readRecord();
        if (findMetadataLocation(record) instanceof String location) {
          refreshFromMetadataLocation(location, 0);
        } else {
          disableRefresh();
        }
      }

      // The library's version would delete old metadata files whoever uses them.
      @Override
      @SuppressWarnings("ReferenceEquality") // The library identifies a version by its instance.
      public void commit(@Nullable TableMetadata base, TableMetadata updated) {
        if (base != current()) {
          throw base == null
              ? new AlreadyExistsException("it already exists")
              : new CommitFailedException("Another job has changed table %s", getName);
        }
        if (base == updated) {
          return;
        }
        TableMetadata metadata = TableDirectories.keepFormerDirectories(base, updated);
        String location = writeNewMetadata(metadata, currentVersion() + 1);
        if (!log.trySwapRecord(
            record,
            createRecord(
                metadata,
                location,
                record == null ? null : record.properties().get(REGISTERED_LOCATION)))) {
          getIo.deleteFile(location);
          throw new CommitFailedException("Another job has changed table %s", getName);
        }
        requestRefresh();
        if (base != null) {
          new FileCleanup(getIo, log).deleteOldMetadataFiles(base, metadata);
        }
      }
    };
  }

  @Override
  public Transaction beginRename(String newName, String tableUuid) {
    throw new IllegalStateException("Willow's catalog renames its own entries");
  }
}
