package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.Schema;
import io.willow.format.TableFile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.MetadataColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionUtil;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/** The files of one snapshot, read lazily from its manifests. */
record IcebergFiles(Table table, @Nullable Snapshot snapshot, org.apache.iceberg.Schema schema) {
  /** Also bounds the heap, which holds the matching entries of this many manifests. */
  private static final int CONCURRENT_MANIFESTS = 8;

  private static final List<String> COLUMNS_WITHOUT_METRICS =
      List.of(
          "file_path",
          "file_format",
          "partition",
          "record_count",
          "file_size_in_bytes",
          "key_metadata",
          "content");

  /** A data file and the delete files that may apply to it. */
  record Entry(DataFile file, List<DeleteFile> deletes) {}

  long getTotal(String property) {
    return snapshot == null || snapshot.summary() == null
        ? 0
        : Long.parseLong(snapshot.summary().getOrDefault(property, "0"));
  }

  private List<ManifestFile> listDeleteManifests() {
    return snapshot == null
        ? List.of()
        : snapshot.deleteManifests(table.io()).stream()
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .toList();
  }

  /** Oldest first. */
  List<ManifestFile> listDataManifests() {
    return snapshot == null
        ? List.of()
        : snapshot.dataManifests(table.io()).stream()
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .sorted(Comparator.comparingLong(ManifestFile::sequenceNumber))
            .toList();
  }

  /**
   * Returns the files that may have rows which match {@code filter}. The caller closes the stream.
   */
  Stream<Entry> openEntries(Expression filter) {
    // An earlier snapshot may call a column otherwise, so only the current schema is filtered by
    // name.
    Expression boundFilter = schema.sameSchema(table.schema()) ? filter : Expressions.alwaysTrue();
    if (!listDeleteManifests().isEmpty()) {
      // Only the library's scan matches delete files to data files. Its order varies.
      TableScan scan = table.newScan();
      long snapshotId = requireNonNull(snapshot).snapshotId();
      boolean isCurrent =
          table.currentSnapshot() != null
              && table.currentSnapshot().snapshotId() == snapshotId
              && schema.sameSchema(table.schema());
      scan = isCurrent ? scan : scan.useSnapshot(snapshotId);
      // The scan of a branch's snapshot binds names to that snapshot's schema.
      Expression scanFilter =
          scan.schema().sameSchema(schema) ? boundFilter : Expressions.alwaysTrue();
      return IcebergErrors.openStream(
              table.name(),
              scan.caseSensitive(false).ignoreResiduals().filter(scanFilter).planFiles())
          .map(task -> new Entry(task.file(), task.deletes()));
    }
    Map<Integer, ManifestEvaluator> evaluators = new HashMap<>();
    return listDataManifests().stream()
        .filter(
            manifest ->
                evaluators
                    .computeIfAbsent(
                        manifest.partitionSpecId(),
                        id ->
                            ManifestEvaluator.forRowFilter(
                                boundFilter, table.specs().get(id), false))
                    .eval(manifest))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_MANIFESTS,
                manifest -> readManifest(manifest, boundFilter, Long.MAX_VALUE)))
        .flatMap(List::stream);
  }

  List<Entry> readManifest(ManifestFile manifest, Expression filter, long maxCount) {
    return IcebergErrors.call(
        table.name(),
        () -> {
          PartitionSpec spec = getSpec(manifest.partitionSpecId());
          ManifestReader<DataFile> reader =
              ManifestFiles.read(manifest, table.io(), Map.of(spec.specId(), spec))
                  .caseSensitive(false)
                  .select(COLUMNS_WITHOUT_METRICS);
          // Metrics take most of the time to decode, and the reader needs them for any row filter.

          reader =
              ExpressionUtil.selectsPartitions(filter, spec, false)
                  ? reader.filterPartitions(Projections.inclusive(spec, false).project(filter))
                  : reader.filterRows(filter);
          try (Stream<DataFile> files = IcebergErrors.openStream(table.name(), reader)) {
            return files.limit(maxCount).map(file -> new Entry(file, List.of())).toList();
          }
        });
  }

  /** The table binds its specs to its current schema, in which a column may have another type. */
  private PartitionSpec getSpec(int specId) {
    PartitionSpec spec = requireNonNull(table.specs().get(specId));
    return schema.schemaId() == table.schema().schemaId()
        ? spec
        : spec.toUnbound().bind(schema, true);
  }

  /** Groups the equality delete files by the ids of their key columns. */
  Map<List<Integer>, List<DeleteFile>> listEqualityDeletes() {
    Map<List<Integer>, List<DeleteFile>> groups = new LinkedHashMap<>();
    if (snapshot != null
        && snapshot.summary() != null
        && "0".equals(snapshot.summary().get(SnapshotSummary.TOTAL_EQ_DELETES_PROP))) {
      return groups;
    }
    for (ManifestFile manifest : listDeleteManifests()) {
      try (Stream<DeleteFile> files =
          IcebergErrors.openStream(
              table.name(),
              ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs()))) {
        files
            .filter(file -> file.content() == FileContent.EQUALITY_DELETES)
            .forEach(
                file ->
                    groups
                        .computeIfAbsent(file.equalityFieldIds(), _ -> new ArrayList<>())
                        .add(file.copyWithoutStats()));
      }
    }
    return groups;
  }

  /** Returns the Parquet format with the mapping of {@code columns}, and without deletes. */
  FileFormat.MappedParquet createFormat(Schema columns) {
    String names = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    List<FieldMapping> mappings =
        IcebergTypes.createReadMappings(
            schema.columns(), names == null ? null : NameMappingParser.fromJson(names));
    return new FileFormat.MappedParquet(
        FieldMapping.selectColumns(IcebergTypes.toSchema(schema.columns()), mappings, columns),
        List.of());
  }

  /**
   * Also gives the file the constants that {@link io.willow.spi.TableSnapshot#listEqualityDeletes}
   * compares, if the scan reads them.
   */
  TableFile toTableFile(ContentFile<?> file, FileFormat format, Schema columns) {
    PartitionSpec spec = getSpec(file.specId());
    Map<String, String> values = IcebergPartitions.formatValues(schema, spec, file.partition());
    if (columns.fields().contains(MetadataColumns.SEQUENCE_NUMBER)) {
      values.put(
          MetadataColumns.SEQUENCE_NUMBER.name(),
          Long.toString(requireNonNullElse(file.dataSequenceNumber(), 0L)));
    }
    if (columns.fields().contains(MetadataColumns.PARTITION_KEY)) {
      // A path spells NULL and the string 'null' alike.
      List<Boolean> nulls =
          IntStream.range(0, spec.fields().size())
              .mapToObj(index -> file.partition().get(index, Object.class) == null)
              .toList();
      values.put(
          MetadataColumns.PARTITION_KEY.name(),
          spec.isUnpartitioned()
              ? ""
              : spec.specId() + "/" + spec.partitionToPath(file.partition()) + nulls);
    }
    return new TableFile(StoreFileIo.toDataFile(file), format, values, file.recordCount());
  }

  TableFile toTableFile(Entry entry, FileFormat.MappedParquet format, Schema columns) {
    List<FileFormat.PositionDeletes> deletes = new ArrayList<>();
    for (DeleteFile delete : entry.deletes()) {
      if (delete.content() == FileContent.POSITION_DELETES) {
        deletes.add(
            ContentFileUtil.isDV(delete)
                ? new FileFormat.DeletionVector(
                    StoreFileIo.toDataFile(delete),
                    delete.contentOffset(),
                    delete.contentSizeInBytes())
                : new FileFormat.PositionDeleteFile(
                    StoreFileIo.toDataFile(delete), entry.file().location()));
      }
    }
    return toTableFile(
        entry.file(),
        deletes.isEmpty() ? format : new FileFormat.MappedParquet(format.columns(), deletes),
        columns);
  }
}
