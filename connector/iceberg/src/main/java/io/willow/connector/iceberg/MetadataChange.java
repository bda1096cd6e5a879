package io.willow.connector.iceberg;

import io.willow.filesystem.FileStores;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.PartitionField;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;

/** Commits a {@link TableChange}. */
record MetadataChange(TableHandle handle, TableChange change) implements ExternalTransaction {
  /** A larger manifest is worth keeping, since it usually prunes to few partitions. */
  private static final long MERGED_MANIFEST_BYTES = 256 << 10;

  /** Spark does not store these, but changes the table's snapshot or location. */
  private static final List<String> COMMAND_PROPERTIES =
      List.of("current-snapshot-id", "cherry-pick-snapshot-id", "location");

  @Override
  public TableTarget getTarget() {
    return TableTarget.STORE;
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    IcebergTransaction.commitWithRetries(
        handle,
        () -> {
          try {
            applyChange(new BaseTable(handle.openOperations(log), handle.getName(), _ -> {}), log);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void applyChange(BaseTable table, CommitLog log) throws IOException {
    switch (change) {
      case TableChange.AlterColumns alter -> {
        var transaction = table.newTransaction();
        Schema previous = transaction.table().schema();
        UpdateSchema update = transaction.updateSchema().caseSensitive(false);
        alter.changes().forEach(column -> addColumnChange(update, column));
        update.commit();
        Map<String, String> updates = alter.properties().updates();
        boolean addsColumns =
            alter.changes().stream().anyMatch(TableChange.AddColumn.class::isInstance);
        ColumnProperties.changeProperties(
            transaction,
            previous,
            addsColumns ? ColumnProperties.removePadding(updates) : updates,
            alter.properties().removals());
        transaction.commitTransaction();
      }
      case TableChange.AlterProperties alter -> changeProperties(table, alter);
      case TableChange.AddPartitions _,
          TableChange.DropPartitions _,
          TableChange.RecoverPartitions _ ->
          throw new UnsupportedOperationException("its partitions have no locations");
      case TableChange.AlterPartitioning alter -> changePartitioning(table, alter);
      case TableChange.SetLocation(String location) ->
          table
              .updateLocation()
              .setLocation(
                  handle.getIo().getStore().normalizeLocation(FileStores.toLocation(location)))
              .commit();
      case TableChange.SetReference reference -> setReference(table, reference);
      case TableChange.DropReference(String name, boolean isBranch, boolean ifExists) -> {
        if (!ifExists || table.refs().containsKey(name)) {
          ManageSnapshots update = table.manageSnapshots();
          (isBranch ? update.removeBranch(name) : update.removeTag(name)).commit();
        }
      }
      case TableChange.RewriteManifests _ -> {
        if (table.currentSnapshot() != null) {
          table
              .rewriteManifests()
              .rewriteIf(
                  manifest ->
                      manifest.length() < MERGED_MANIFEST_BYTES
                          && manifest.partitionSpecId() == table.spec().specId())
              .clusterBy(_ -> "")
              .commit();
        }
      }
      case TableChange.RemoveOrphanFiles(Instant olderThan) -> {
        checkOwnsFiles(log);
        // Their snapshot may have expired, so that running jobs are the only users of a file.
        log.awaitReaders();
        new FileCleanup(handle.getIo(), log)
            .deleteOrphanFiles(table.operations().refresh(), olderThan);
      }
      case TableChange.Restore restore ->
          table
              .manageSnapshots()
              .setCurrentSnapshot(
                  Long.parseLong(((SnapshotSelector.Version) restore.snapshot()).version()))
              .commit();
      case TableChange.ExpireSnapshots expire -> expireSnapshots(table, expire, log);
      case TableChange.Rename _ -> throw new IllegalStateException("A catalog renames tables");
    }
  }

  /** An outside catalog has one entry for all clusters, so they agree on the table's files. */
  private void checkOwnsFiles(CommitLog log) {
    if (handle instanceof StoredTableHandle && log.mayShareRecord()) {
      throw new UnsupportedOperationException(
          "this cluster was restored, and its original may still use the table's files. If the original will never run again, run 'willow cluster confirm-restore'");
    }
  }

  private static void changePartitioning(Table table, TableChange.AlterPartitioning change) {
    UpdatePartitionSpec update = table.updateSpec().caseSensitive(false);
    if (change.removed() instanceof PartitionField field) {
      if (field.transform() == PartitionField.Transform.IDENTITY
          && table.schema().caseInsensitiveFindField(field.column()) == null) {
        update.removeField(field.column());
      } else {
        update.removeField(IcebergPartitions.toTerm(field));
      }
    }
    if (change.added() instanceof PartitionField field) {
      update.addField(change.addedName(), IcebergPartitions.toTerm(field));
    }
    update.commit();
  }

  private static void setReference(Table table, TableChange.SetReference change) {
    String name = change.name();
    boolean exists = table.refs().containsKey(name);
    if (exists && change.keepsExisting()) {
      return;
    }
    ValidationException.check(
        change.snapshotId() != null || table.currentSnapshot() != null, "it has no snapshot");
    long id =
        change.snapshotId() instanceof String text
            ? Long.parseLong(text)
            : table.currentSnapshot().snapshotId();
    ManageSnapshots update = table.manageSnapshots();
    if (exists ? change.mayReplace() : !change.mayCreate()) {
      update = change.isBranch() ? update.replaceBranch(name, id) : update.replaceTag(name, id);
    } else {
      update = change.isBranch() ? update.createBranch(name, id) : update.createTag(name, id);
    }
    if (change.maxAge() instanceof Duration age) {
      update.setMaxRefAgeMs(name, age.toMillis());
    }
    update.commit();
  }

  private static void changeProperties(Table table, TableChange.AlterProperties change) {
    for (String key : COMMAND_PROPERTIES) {
      if (change.updates().containsKey(key)) {
        throw new UnsupportedOperationException(
            "the property " + key + " cannot be set. Use set_current_snapshot or SET LOCATION");
      }
    }
    var transaction = table.newTransaction();
    ColumnProperties.changeProperties(
        transaction, table.schema(), change.updates(), change.removals());
    transaction.commitTransaction();
  }

  private static void addColumnChange(UpdateSchema update, TableChange.ColumnChange change) {
    List<String> path = change.path();
    String name = String.join(".", path);
    switch (change) {
      case TableChange.AddColumn add ->
          update.addColumn(
              path.size() == 1 ? null : String.join(".", path.subList(0, path.size() - 1)),
              path.getLast(),
              IcebergTypes.toIcebergType(add.type()));
      case TableChange.RenameColumn rename -> update.renameColumn(name, rename.name());
      case TableChange.MoveColumn(_, String after) -> {
        if (after == null) {
          update.moveFirst(name);
        } else {
          update.moveAfter(
              name, name.substring(0, name.length() - path.getLast().length()) + after);
        }
      }
      case TableChange.DropColumn _ -> update.deleteColumn(name);
      case TableChange.WidenColumn widen ->
          update.updateColumn(name, IcebergTypes.toIcebergType(widen.type()).asPrimitiveType());
    }
  }

  /**
   * A job that starts after the commit cannot see an expired snapshot, so the deletions wait only
   * for running jobs.
   */
  private void expireSnapshots(BaseTable table, TableChange.ExpireSnapshots expire, CommitLog log)
      throws IOException {
    checkOwnsFiles(log);
    Set<String> paths = ConcurrentHashMap.newKeySet();
    TableMetadata base = table.operations().current();
    table
        .expireSnapshots()
        .expireOlderThan(expire.olderThan().toEpochMilli())
        .retainLast(FenceSnapshot.addFenceCount(table, expire.retainedCount()))
        .deleteWith(paths::add)
        .commit();
    if (paths.isEmpty()) {
      return;
    }
    if (handle instanceof RestTableHandle rest) {
      LostReferences.restoreReferences(rest, base, table.operations().current());
    }
    TableMetadata remaining = table.operations().refresh();
    log.awaitReaders();
    if (!log.isCancelled()) {
      new FileCleanup(handle.getIo(), log).deleteExpiredFiles(remaining, paths);
    }
  }

  @Override
  public void deleteWrittenFiles() {}
}
