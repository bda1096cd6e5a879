package io.willow.spi;

import io.willow.columnar.DataType;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A change of a table that writes no rows. A path names a column and then struct fields. */
public sealed interface TableChange {

  /** {@code name} is the new, fully qualified name. */
  record Rename(String name) implements TableChange {}

  /** Applies {@code changes} in order, and {@code properties}, atomically. */
  record AlterColumns(List<ColumnChange> changes, AlterProperties properties)
      implements TableChange {}

  /** {@code locations} is keyed by the values of a partition, as in {@link WriteMode.Overwrite}. */
  record AddPartitions(Map<Map<String, String>, String> locations) implements TableChange {}

  /** Sets {@code updates} and removes {@code removals}. */
  record AlterProperties(Map<String, String> updates, Set<String> removals)
      implements TableChange {}

  /** Changes the partitioning of future writes. */
  record AlterPartitioning(List<PartitionField> added, List<PartitionField> removed)
      implements TableChange {}

  /** Makes an earlier snapshot current. */
  record Restore(SnapshotSelector snapshot) implements TableChange {}

  /** Removes snapshots before {@code olderThan}, but not the last {@code retainedCount}. */
  record ExpireSnapshots(Instant olderThan, int retainedCount) implements TableChange {}

  /** One clause of ALTER TABLE. */
  sealed interface ColumnChange {
    List<String> path();
  }

  record AddColumn(List<String> path, DataType type) implements ColumnChange {}

  record RenameColumn(List<String> path, String name) implements ColumnChange {}

  record DropColumn(List<String> path) implements ColumnChange {}

  record WidenColumn(List<String> path, DataType type) implements ColumnChange {}
}
