package io.willow.spi;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.ScanSplit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One job's unchanging view of a table. Used by one thread at a time. */
public interface TableSnapshot {
  /**
   * What is known without reading the file list.
   *
   * @param rowCount may be an estimate, like {@code sizeBytes}
   * @param isColumnar whether a scan may name a struct field as {@code column.field}
   * @param properties shown by DESCRIBE
   * @param directoryFormat the format of a plain directory's files, or null for another table
   */
  record Metadata(
      Schema schema,
      List<PartitionField> partitionFields,
      long rowCount,
      long sizeBytes,
      boolean isColumnar,
      Map<String, String> properties,
      @Nullable String directoryFormat,
      boolean isAttached,
      Set<TableCapability> capabilities) {
    public Metadata withCapabilities(Set<TableCapability> newCapabilities) {
      return new Metadata(
          schema,
          partitionFields,
          rowCount,
          sizeBytes,
          isColumnar,
          properties,
          directoryFormat,
          isAttached,
          newCapabilities);
    }

    public boolean hasCapability(TableCapability capability) {
      return capabilities.contains(capability);
    }

    public Metadata(
        Schema schema,
        List<PartitionField> partitionFields,
        long rowCount,
        long sizeBytes,
        boolean isColumnar,
        Map<String, String> properties) {
      this(
          schema,
          partitionFields,
          rowCount,
          sizeBytes,
          isColumnar,
          properties,
          null,
          false,
          Set.of());
    }
  }

  /** The content of a metadata table, as objects of {@link io.willow.columnar.Values}. */
  record MetadataRows(Schema schema, List<List<@Nullable Object>> rows) {}

  Metadata getMetadata();

  /**
   * Returns the directories of the table's files outside the cluster, without those of partitions.
   */
  default List<String> listDirectories() {
    return TableRecord.listDirectories(getMetadata().properties());
  }

  /**
   * Returns the splits that may have matching rows, in row order and equally for every driver. The
   * stream is lazy, prunes partitions before it lists or reads them, and is closed by the caller.
   */
  Stream<ScanSplit> openSplits(ScanRequest request);

  ColumnProfile getColumnProfile(Field column);

  /**
   * Returns tables of deleted keys, which scans do not apply. A row is deleted if one of them has a
   * row with the same values in all its columns, a greater {@link
   * io.willow.plan.file.MetadataColumns#SEQUENCE_NUMBER}, and the same or an empty {@link
   * io.willow.plan.file.MetadataColumns#PARTITION_KEY}.
   */
  default List<TableSnapshot> listEqualityDeletes() {
    return List.of();
  }

  /** Returns the table as of an earlier snapshot, for reading. */
  default TableSnapshot getSnapshot(SnapshotSelector selector) {
    throw new WillowException(
        ErrorCode.UNSUPPORTED, "Only managed and Iceberg tables have snapshots");
  }

  /** Returns the metadata table {@code name}, such as {@code snapshots}. */
  default MetadataRows readMetadataTable(String name) {
    throw new WillowException(
        ErrorCode.UNSUPPORTED, "Only managed and Iceberg tables have metadata tables");
  }

  /**
   * Returns the locations of the files that are worth rewriting and may have rows of {@code
   * request}.
   */
  default Set<String> selectFilesToCompact(CompactionRequest request) {
    throw new WillowException(
        ErrorCode.UNSUPPORTED, "Only managed and Iceberg tables can be compacted");
  }

  /** Begins a write of rows in the table's schema. */
  Transaction beginWrite(WriteMode mode);

  /**
   * Begins an INSERT all of whose rows have {@code partitionConstants}, which are as in {@link
   * WriteMode.Overwrite}.
   */
  default Transaction beginInsert(WriteMode mode, Map<String, String> partitionConstants) {
    return beginWrite(mode);
  }

  /** Begins a change that needs no task. */
  Transaction beginChange(TableChange change);
}
