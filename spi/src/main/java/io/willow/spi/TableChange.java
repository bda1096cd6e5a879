package io.willow.spi;

import io.willow.columnar.DataType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A change of a table that writes no rows. A path names a column and then struct fields. */
public sealed interface TableChange {

  /** {@code name} is the new, fully qualified name. */
  record Rename(String name) implements TableChange {}

  /** Applies {@code changes} in order, and {@code properties}, atomically. */
  record AlterColumns(List<ColumnChange> changes, AlterProperties properties)
      implements TableChange {}

  /**
   * {@code locations} is keyed by the values of a partition, as in {@link WriteMode.Overwrite}. An
   * empty location stands for the partition's default directory.
   */
  record AddPartitions(Map<Map<String, String>, String> locations, ExistingPartition ifExists)
      implements TableChange {}

  /**
   * Removes partitions from a directory table. No match is no error.
   *
   * @param filter as {@link ScanRequest#partitionFilter}, but exact for the values of all columns
   */
  record DropPartitions(Predicate<Map<String, String>> filter, Set<String> equalityKeys)
      implements TableChange {
    /** {@code equalityKeys} are the keys of the values that {@code filter} tests for equality. */
    public DropPartitions {
      equalityKeys = Set.copyOf(equalityKeys);
    }

    public DropPartitions(Predicate<Map<String, String>> filter) {
      this(filter, Set.of());
    }
  }

  /**
   * Adds each partition that has a directory beneath a directory table's location.
   *
   * @param isSync whether no partition without a directory may stay registered
   */
  record RecoverPartitions(boolean isSync) implements TableChange {}

  /** The effect of ADD PARTITION, ADD IF NOT EXISTS PARTITION and SET LOCATION, respectively. */
  enum ExistingPartition {
    FAIL,
    KEEP,
    REPLACE
  }

  /** Sets {@code updates} and removes {@code removals}. */
  record AlterProperties(Map<String, String> updates, Set<String> removals)
      implements TableChange {}

  /**
   * Changes the partitioning of future writes. {@code removed} may be a field's name as a column.
   */
  record AlterPartitioning(
      @Nullable PartitionField added, @Nullable PartitionField removed, @Nullable String addedName)
      implements TableChange {}

  /** Changes where a directory table's files are, or where an Iceberg table's new files go. */
  record SetLocation(String location) implements TableChange {}

  /**
   * Points an Iceberg tag or branch at a snapshot.
   *
   * @param keepsExisting whether an existing reference is left alone
   * @param snapshotId null for the current snapshot
   * @param maxAge null if the reference never expires
   */
  record SetReference(
      String name,
      boolean isBranch,
      boolean mayCreate,
      boolean mayReplace,
      boolean keepsExisting,
      @Nullable String snapshotId,
      @Nullable Duration maxAge)
      implements TableChange {}

  record DropReference(String name, boolean isBranch, boolean ifExists) implements TableChange {}

  /** Merges small manifests. */
  record RewriteManifests() implements TableChange {}

  /** Deletes the files from before {@code olderThan} that no snapshot references. */
  record RemoveOrphanFiles(Instant olderThan) implements TableChange {}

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

  /** {@code after} is the name of a sibling, or null for the first position. */
  record MoveColumn(List<String> path, @Nullable String after) implements ColumnChange {}

  record DropColumn(List<String> path) implements ColumnChange {}

  record WidenColumn(List<String> path, DataType type) implements ColumnChange {}
}
