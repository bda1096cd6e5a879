package io.willow.connector.iceberg;

import io.willow.plan.TableTarget;
import io.willow.plan.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;

/** Commits a {@link TableChange}. */
record MetadataChange(TableHandle handle, TableChange change) implements ExternalTransaction {
  @Override
  public TableTarget getTarget() {
    return TableTarget.STORE;
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    IcebergTransaction.commitWithRetries(
        handle,
        () ->
            applyChange(new BaseTable(handle.openOperations(log), handle.getName(), _ -> {}), log));
  }

  private void applyChange(Table table, CommitLog log) {
    switch (change) {
      case TableChange.AlterColumns alter -> {
        var transaction = table.newTransaction();
        UpdateSchema update = transaction.updateSchema().caseSensitive(false);
        alter.changes().forEach(column -> addColumnChange(update, column));
        update.commit();
        changeProperties(transaction.updateProperties(), alter.properties());
        transaction.commitTransaction();
      }
      case TableChange.AlterProperties alter -> changeProperties(table.updateProperties(), alter);
      case TableChange.AddPartitions _ ->
          throw new UnsupportedOperationException("its partitions have no locations");
      case TableChange.AlterPartitioning alter -> {
        UpdatePartitionSpec update = table.updateSpec().caseSensitive(false);
        alter.removed().forEach(field -> update.removeField(IcebergPartitions.toTerm(field)));
        alter.added().forEach(field -> update.addField(IcebergPartitions.toTerm(field)));
        update.commit();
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

  private static void changeProperties(
      UpdateProperties update, TableChange.AlterProperties change) {
    change.removals().stream()
        .filter(key -> !change.updates().containsKey(key))
        .forEach(update::remove);
    change.updates().forEach(update::set);
    update.commit();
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
      case TableChange.DropColumn _ -> update.deleteColumn(name);
      case TableChange.WidenColumn widen ->
          update.updateColumn(name, IcebergTypes.toIcebergType(widen.type()).asPrimitiveType());
    }
  }

  /**
   * The library deletes files after its commit. A job that starts later cannot see an expired
   * snapshot, so the first deletion waits for those that are running. The library ignores the
   * failure of a deletion, and the next one then waits again.
   */
  private static void expireSnapshots(
      Table table, TableChange.ExpireSnapshots expire, CommitLog log) {
    AtomicBoolean haveReadersEnded = new AtomicBoolean();
    table
        .expireSnapshots()
        .expireOlderThan(expire.olderThan().toEpochMilli())
        .retainLast(Math.max(1, expire.retainedCount()))
        .deleteWith(
            path -> {
              if (!haveReadersEnded.get()) {
                log.awaitReaders();
                haveReadersEnded.set(true);
              }
              table.io().deleteFile(path);
            })
        .commit();
  }

  @Override
  public void deleteWrittenFiles() {}
}
