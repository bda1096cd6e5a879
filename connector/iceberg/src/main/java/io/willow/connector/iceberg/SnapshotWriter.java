package io.willow.connector.iceberg;

import io.willow.filesystem.FileStores;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.LocationUtil;

/**
 * Adds a job's files to a table as one snapshot. {@code planned} is the table that they were
 * written for, and {@code partitionFields} the order of their partition values.
 */
record SnapshotWriter(
    TableHandle handle, TableMetadata planned, List<PartitionField> partitionFields) {

  /** Small manifests are merged once there are this many. */
  private static final int MAX_SMALL_MANIFESTS = 100;

  private static final long SMALL_MANIFEST_BYTES = 64 << 10;

  /** Marks the snapshot that merges manifests before the snapshot with a job's rows. */
  static final String MERGING_JOB_PROPERTY = "willow.merging-job";

  /**
   * These apply to a commit unless the table sets them. The library's merging rewrites large
   * manifests again and again; see journal/iceberg.md.
   */
  private static final Map<String, String> COMMIT_PROPERTIES =
      Map.of(
          TableProperties.MANIFEST_MERGE_ENABLED,
          "false",
          TableProperties.MANIFEST_COMPRESSION_LEVEL,
          "1");

  /** A directory for each job makes its uncommitted files easy to find. */
  static String getDirectory(TableMetadata planned, JobContext job) {
    String parent =
        planned.property(
            TableProperties.WRITE_DATA_LOCATION,
            LocationUtil.stripTrailingSlash(planned.location()) + "/data");
    return LocationUtil.stripTrailingSlash(parent) + "/" + job.id();
  }

  TableTarget getTarget() {
    IcebergPartitions.checkWritable(planned.spec());
    String location = FileStores.toLocation(getDirectory(planned, handle.getJob()));
    try {
      handle.getIo().getStore().checkAllowed(location);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TableTarget(
        new TableTarget.Directory(location, ".parquet", null),
        false,
        IcebergTypes.createWriteMappings(planned.schema().columns(), false));
  }

  void appendFiles(Transaction transaction, List<WrittenFile> written) {
    runWithCommitProperties(transaction, () -> appendFiles(transaction.table(), written));
  }

  private void appendFiles(Table table, List<WrittenFile> written) {
    AppendFiles append = table.newFastAppend();
    addFiles(written, append::appendFile);
    commitUpdate(table, append);
  }

  private static void runWithCommitProperties(Transaction transaction, Runnable update) {
    Map<String, String> added = new HashMap<>(COMMIT_PROPERTIES);
    added.keySet().removeAll(transaction.table().properties().keySet());
    UpdateProperties addition = transaction.updateProperties();
    added.forEach(addition::set);
    addition.commit();
    update.run();
    UpdateProperties removal = transaction.updateProperties();
    added.keySet().forEach(removal::remove);
    removal.commit();
  }

  /** {@code source} has the files that the job read, and {@code readFilter} accepts their rows. */
  void commitFiles(
      Table table,
      WriteMode mode,
      List<WrittenFile> written,
      IcebergFiles source,
      Expression readFilter) {
    boolean replacesNothing =
        mode instanceof WriteMode.OverwriteWrittenPartitions
            || (mode instanceof WriteMode.ReplaceFiles replace && replace.locations().isEmpty());
    if (written.isEmpty() && replacesNothing) {
      return;
    }
    Transaction transaction = table.newTransaction();
    runWithCommitProperties(
        transaction,
        () -> {
          if (source.listDataManifests().stream().filter(this::isMergeable).count()
              >= MAX_SMALL_MANIFESTS) {
            transaction
                .rewriteManifests()
                .rewriteIf(this::isMergeable)
                .clusterBy(_ -> "")
                .set(MERGING_JOB_PROPERTY, handle.getJob().id())
                .commit();
          }
          addSnapshot(transaction.table(), mode, written, source, readFilter);
        });
    transaction.commitTransaction();
  }

  private boolean isMergeable(ManifestFile manifest) {
    return manifest.length() < SMALL_MANIFEST_BYTES
        && manifest.partitionSpecId() == planned.defaultSpecId();
  }

  private void addSnapshot(
      Table table,
      WriteMode mode,
      List<WrittenFile> written,
      IcebergFiles source,
      Expression readFilter) {
    switch (mode) {
      case WriteMode.Append _ -> appendFiles(table, written);
      case WriteMode.Overwrite overwrite -> {
        OverwriteFiles update =
            table
                .newOverwrite()
                .caseSensitive(false)
                .overwriteByRowFilter(createFilter(overwrite.partitionValues()));
        addFiles(written, update::addFile);
        commitUpdate(table, update);
      }

      case WriteMode.OverwriteWrittenPartitions _ -> replacePartitions(table, written);
      case WriteMode.ReplaceFiles replace when replace.changesRows() ->
          changeRows(
              table, findFiles(source, replace.locations(), readFilter), written, readFilter);
      case WriteMode.ReplaceFiles replace -> {
        // The old sequence number keeps concurrent equality deletes in effect.
        Snapshot start = planned.currentSnapshot();
        RewriteFiles update =
            table
                .newRewrite()
                .validateFromSnapshot(start.snapshotId())
                .dataSequenceNumber(start.sequenceNumber());
        findFiles(source, replace.locations(), Expressions.alwaysTrue())
            .forEach(update::deleteFile);
        addFiles(written, update::addFile);
        commitUpdate(table, update);
      }
    }
  }

  /**
   * Spark makes CLUSTERED BY a partition field, so it keeps the buckets that receive no rows. The
   * results agree if the written partitions have no files.
   */
  private void replacePartitions(Table table, List<WrittenFile> written) {
    ReplacePartitions update = table.newReplacePartitions();
    addFiles(written, update::addFile);
    String bucketColumn = planned.properties().get(TableSpec.CLUSTERED_BY);
    if (bucketColumn != null) {
      update.validateAppendOnly();
    }
    try {
      commitUpdate(table, update);
    } catch (ValidationException e) {
      if (bucketColumn == null || !String.valueOf(e.getMessage()).contains("existing partition")) {
        throw e;
      }
      throw new UnsupportedOperationException(
          "a dynamic overwrite of a partition with rows is not supported, because it would replace the buckets of CLUSTERED BY (%s) that Spark keeps. Create the table with PARTITIONED BY (bucket(n, %1$s)), or replace all buckets: use static mode, or ALTER TABLE ... UNSET TBLPROPERTIES ('%2$s')"
              .formatted(bucketColumn, TableSpec.CLUSTERED_BY),
          e);
    }
  }

  /** Fails, as Spark does, if a concurrent commit has changed rows that the job may have read. */
  private void changeRows(
      Table table, List<DataFile> replaced, List<WrittenFile> written, Expression readFilter) {

    OverwriteFiles update =
        table
            .newOverwrite()
            .caseSensitive(false)
            .conflictDetectionFilter(readFilter)
            .validateNoConflictingDeletes();
    if (planned.currentSnapshot() != null) {
      update.validateFromSnapshot(planned.currentSnapshot().snapshotId());
    }
    boolean isSerializable =
        Stream.of(
                TableProperties.MERGE_ISOLATION_LEVEL,
                TableProperties.UPDATE_ISOLATION_LEVEL,
                TableProperties.DELETE_ISOLATION_LEVEL)
            .anyMatch(property -> !planned.property(property, "").equalsIgnoreCase("snapshot"));
    if (isSerializable) {
      update.validateNoConflictingData();
    }
    replaced.forEach(update::deleteFile);
    addFiles(written, update::addFile);
    commitUpdate(
        table,
        update,
        ancestors ->
            new WriteConflicts(planned, table)
                .checkDeletes(
                    ancestors, replaced, isSerializable ? readFilter : Expressions.alwaysFalse()));
  }

  private static List<DataFile> findFiles(
      IcebergFiles source, Set<String> locations, Expression filter) {
    if (locations.isEmpty()) {
      return List.of();
    }
    try (Stream<IcebergFiles.Entry> entries = source.openEntries(filter)) {
      List<DataFile> found =
          entries
              .map(IcebergFiles.Entry::file)
              .filter(file -> locations.contains(StoreFileIo.toDataFile(file).location()))
              .toList();
      if (found.size() < locations.size()) {
        throw new IllegalStateException(
            "The snapshot has %d of the %d replaced files"
                .formatted(found.size(), locations.size()));
      }
      return found;
    }
  }

  private Expression createFilter(Map<String, String> partitionValues) {
    Expression filter = Expressions.alwaysTrue();
    for (Map.Entry<String, String> entry : partitionValues.entrySet()) {
      Types.NestedField column = planned.schema().caseInsensitiveFindField(entry.getKey());
      Object value = IcebergTypes.parseValue(column.name(), column.type(), entry.getValue());
      filter =
          Expressions.and(
              filter,
              value == null
                  ? Expressions.isNull(column.name())
                  : Expressions.equal(column.name(), value));
    }
    return filter;
  }

  private void commitUpdate(Table table, SnapshotUpdate<?> update) {
    commitUpdate(table, update, _ -> {});
  }

  /** The library repeats the checks whenever it rebases the update. */
  private void commitUpdate(
      Table table, SnapshotUpdate<?> update, Consumer<Iterable<Snapshot>> ancestorCheck) {
    update.validateWith(
        ancestors -> {
          new WriteConflicts(planned, table).checkColumns();
          ancestorCheck.accept(ancestors);
          return true;
        });
    update.set(FencedOperations.JOB_PROPERTY, handle.getJob().id());
    update.commit();
  }

  private void addFiles(List<WrittenFile> written, Consumer<DataFile> target) {
    String directory = getDirectory(planned, handle.getJob());
    PartitionSpec spec = planned.spec();
    Map<String, String> values = null;
    // Each new builder converts the partition type to an Avro schema.
    DataFiles.Builder builder =
        DataFiles.builder(spec).withFormat(org.apache.iceberg.FileFormat.PARQUET);
    for (WrittenFile file : written) {
      if (spec.isPartitioned() && !file.partitionValues().equals(values)) {
        values = file.partitionValues();
        builder.withPartition(IcebergPartitions.parseValues(spec, partitionFields, values));
      }
      builder
          .withPath(directory + file.location().substring(file.location().lastIndexOf('/')))
          .withFileSizeInBytes(file.sizeBytes())
          .withMetrics(FileMetrics.createMetrics(file, planned.schema()));
      target.accept(builder.build());
    }
  }
}
