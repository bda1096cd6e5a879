package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CommitLog;
import io.willow.spi.JobContext;
import io.willow.spi.Transaction;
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

  /** What an attempt does. The names are stored in the log. */
  enum Operation {
    /** Any update of an existing table. */
    SNAPSHOT,
    /** The creation of a table. */
    METADATA,
    DROP,
    RENAME
  }

  static String getTableName(Map<String, String> intent) {
    return requireNonNull(intent.get(TABLE));
  }

  Map<String, String> createIntent(Operation operation) {
    return new TreeMap<>(Map.of(TABLE, getName, OPERATION, operation.name()));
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

    return switch (Operation.valueOf(requireNonNull(intent.get(OPERATION)))) {
      case SNAPSHOT -> fenceSnapshots();
      case METADATA -> FencedOperations.isCommitted(findMetadata(), getJob);
      case DROP, RENAME -> EntryChange.recoverCommit(this, intent);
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

  Transaction beginDrop() {
    return new EntryChange(
        this, findMetadata() instanceof TableMetadata table ? table.uuid() : "", null);
  }

  @Override
  public Transaction beginRename(String newName, String tableUuid) {
    if (!catalog.hasName(newName)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Cannot move table " + getName + " to another catalog as " + newName);
    }
    return new EntryChange(this, tableUuid, newName);
  }
}
