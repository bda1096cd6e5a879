package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionSet;

/**
 * The conflicts that Iceberg's library misses between a write to the table {@code planned} and the
 * commits that have since made it {@code current}.
 */
record WriteConflicts(TableMetadata planned, Table current) {
  /** A replacement keeps the table's UUID and field ids, but may change any column's type. */
  void checkColumns() {
    checkFields(planned.schema().asStruct(), current.schema().asStruct());
  }

  private static void checkFields(Type.NestedType written, Type.NestedType expected) {
    for (Types.NestedField field : expected.fields()) {
      Types.NestedField source = written.field(field.fieldId());
      ValidationException.check(
          source == null
              ? field.isOptional() || field.initialDefault() != null
              : (field.isOptional() || source.isRequired())
                  && isReadableAs(source.type(), field.type()),
          "its column %s changed while the job was running",
          field.name());
      if (source != null && field.type().isNestedType()) {
        checkFields(source.type().asNestedType(), field.type().asNestedType());
      }
    }
  }

  private static boolean isReadableAs(Type written, Type expected) {
    return expected.isPrimitiveType()
        ? TypeUtil.isPromotionAllowed(written, expected.asPrimitiveType())
        : written.typeId() == expected.typeId();
  }

  /**
   * Fails if a concurrent commit has deleted rows that {@code readFilter} may accept, or has added
   * an equality delete that the rewritten rows of {@code replaced} would escape.
   *
   * @param ancestors the current snapshots, newest first
   */
  void checkDeletes(Iterable<Snapshot> ancestors, List<DataFile> replaced, Expression readFilter) {
    for (Snapshot snapshot : ancestors) {
      if (planned.currentSnapshot() != null
          && snapshot.snapshotId() == planned.currentSnapshot().snapshotId()) {
        return;
      }
      ValidationException.check(
          DataOperations.REPLACE.equals(snapshot.operation())
              || !hasConflictingDelete(snapshot, replaced, readFilter),
          "snapshot %s has deleted rows that the job may have read",
          snapshot.snapshotId());
    }
  }

  private boolean hasConflictingDelete(
      Snapshot snapshot, List<DataFile> replaced, Expression readFilter) {
    SnapshotChanges changes = SnapshotChanges.builderFor(current).snapshot(snapshot).build();
    var metrics = new InclusiveMetricsEvaluator(planned.schema(), readFilter, false);
    for (DataFile file : changes.removedDataFiles()) {
      if (matchesPartition(file, readFilter) && metrics.eval(file)) {
        return true;
      }
    }
    PartitionSet rewritten = PartitionSet.create(current.specs());
    replaced.forEach(file -> rewritten.add(file.specId(), file.partition()));
    for (DeleteFile file : changes.addedDeleteFiles()) {
      boolean isRewritten =
          getSpec(file).isUnpartitioned()
              ? !replaced.isEmpty()
              : rewritten.contains(file.specId(), file.partition());
      if (matchesPartition(file, readFilter)
          || (isRewritten && file.content() == FileContent.EQUALITY_DELETES)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesPartition(ContentFile<?> file, Expression filter) {
    PartitionSpec spec = getSpec(file);
    return new Evaluator(
            spec.partitionType(), Projections.inclusive(spec, false).project(filter), false)
        .eval(file.partition());
  }

  private PartitionSpec getSpec(ContentFile<?> file) {
    return requireNonNull(current.specs().get(file.specId()));
  }
}
