package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.TableTarget;
import io.willow.plan.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.Transaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;

/** A table in an outside REST catalog. See {@link FencedOperations} for the commit protocol. */
record RestTableHandle(String getName, JobContext getJob, StoreFileIo getIo, RestCatalog catalog)
    implements TableHandle {
  private static final String TABLE = "table";
  private static final String OPERATION = "operation";
  private static final String TABLE_UUID = "uuid";
  private static final String NEW_NAME = "new-name";

  /** What an attempt does. The names are stored in the log. */
  enum Operation {
    SNAPSHOT,
    METADATA,
    DROP,
    RENAME
  }

  static String getTableName(Map<String, String> intent) {
    return requireNonNull(intent.get(TABLE));
  }

  Map<String, String> createIntent(Operation operation, String tableUuid, String newName) {
    return new TreeMap<>(
        Map.of(
            TABLE, getName, OPERATION, operation.name(), TABLE_UUID, tableUuid, NEW_NAME, newName));
  }

  @Nullable TableMetadata findMetadata() {
    return catalog.findOperations(getName) instanceof TableOperations operations
        ? operations.current()
        : null;
  }

  @Override
  public TableOperations openOperations(CommitLog log) {
    TableOperations operations = catalog.findOperations(getName);
    if (operations == null) {
      throw new NoSuchTableException("it was dropped while the job was running");
    }
    if (FencedOperations.isCommitted(operations.current(), getJob)) {
      throw new FencedOperations.AlreadyCommittedException();
    }
    return new FencedOperations(this, operations, log);
  }

  boolean recoverCommit(Map<String, String> intent) {
    String uuid = requireNonNull(intent.get(TABLE_UUID));
    return switch (Operation.valueOf(requireNonNull(intent.get(OPERATION)))) {
      case SNAPSHOT -> fenceSnapshots();
      case METADATA -> FencedOperations.isCommitted(findMetadata(), getJob);
      case DROP -> !hasTable(getName, uuid);
      case RENAME -> hasTable(requireNonNull(intent.get(NEW_NAME)), uuid);
    };
  }

  /** Moves the main branch by an empty snapshot, unless the job has committed. */
  private boolean fenceSnapshots() {
    TableOperations operations = catalog.findOperations(getName);
    if (operations != null && !FencedOperations.isCommitted(operations.current(), getJob)) {
      Table table = new BaseTable(operations, getName, _ -> {});
      table.newFastAppend().set("willow.fenced-job", getJob.id()).commit();
    }
    return FencedOperations.isCommitted(findMetadata(), getJob);
  }

  private boolean hasTable(String name, String uuid) {
    return catalog.findOperations(name) instanceof TableOperations operations
        && uuid.equals(operations.current().uuid());
  }

  Transaction beginDrop() {
    return findMetadata() instanceof TableMetadata table
        ? new EntryChange(
            this, createIntent(Operation.DROP, table.uuid(), ""), () -> catalog.dropTable(getName))
        : new EntryChange(this, createIntent(Operation.DROP, "", ""), () -> {});
  }

  @Override
  public Transaction beginRename(String newName, String tableUuid) {
    if (!catalog.hasName(newName)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Cannot move table " + getName + " to another catalog as " + newName);
    }
    return new EntryChange(
        this,
        createIntent(Operation.RENAME, tableUuid, newName),
        () -> catalog.renameTable(getName, newName));
  }

  /** The protocol has no precondition for these requests, so the table is checked just before. */
  private record EntryChange(RestTableHandle handle, Map<String, String> intent, Runnable request)
      implements ExternalTransaction {
    @Override
    public TableTarget getTarget() {
      return TableTarget.STORE;
    }

    @Override
    public void commit(List<WrittenFile> files, CommitLog log) {
      log.beginAttempt(IcebergConnector.NAME, intent);
      IcebergErrors.run(
          handle.getName,
          () -> {
            if (handle.hasTable(handle.getName, requireNonNull(intent.get(TABLE_UUID)))) {
              request.run();
            } else {
              throw new NoSuchTableException("it was dropped or renamed while the job was running");
            }
          });
    }

    @Override
    public void deleteWrittenFiles() {}
  }
}
