package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CommitLog;
import io.willow.spi.JobContext;
import io.willow.spi.Transaction;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;

/** A table in an outside REST catalog. See {@link FencedOperations} for the commit protocol. */
record RestTableHandle(String getName, JobContext getJob, StoreFileIo getIo, RestCatalog catalog)
    implements TableHandle {
  private static final String TABLE = "table";
  private static final String OPERATION = "operation";
  static final String TABLE_UUID = CommitLog.TABLE_UUID;

  /** Present if the attempt assigns no field ids, so that its fence may take the next one. */
  private static final String KEEPS_FIELD_IDS = "keeps-field-ids";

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

  Map<String, String> createCommitIntent(@Nullable TableMetadata base, TableMetadata updated) {
    Map<String, String> intent =
        createIntent(base == null ? Operation.METADATA : Operation.SNAPSHOT);
    if (requireNonNullElse(base, updated).uuid() instanceof String uuid) {
      intent.put(TABLE_UUID, uuid);
    }
    intent.put(CommitLog.ATOMIC, "true");
    if (base == null) {
      intent.put(CommitLog.UNFENCED, "true");
    } else if (base.lastColumnId() == updated.lastColumnId()) {
      intent.put(KEEPS_FIELD_IDS, "true");
    }
    return intent;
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

  boolean recoverCommit(Map<String, String> intent, CommitLog log) {
    return switch (Operation.valueOf(requireNonNull(intent.get(OPERATION)))) {
      case SNAPSHOT -> fenceSnapshots(intent, log);
      case METADATA ->
          findAttemptedTable(intent) instanceof TableOperations table && isCommitted(table);
      case DROP, RENAME -> EntryChange.recoverCommit(this, intent, log);
    };
  }

  /** Moves the main branch by an empty snapshot, unless the job has committed. */
  private boolean fenceSnapshots(Map<String, String> intent, CommitLog log) {
    TableOperations table = getAttemptedTable(intent);
    if (isCommitted(table)) {
      return true;
    }
    // A former driver must not disturb the attempts of its successor.
    log.beginAttempt(IcebergConnector.NAME, intent);
    try {
      FenceSnapshot.commitFence(this, table, intent.containsKey(KEEPS_FIELD_IDS));
    } catch (RuntimeException e) {
      throw IcebergErrors.isRefusal(e)
          ? IcebergErrors.createUnknownOutcome(getName, String.valueOf(e.getMessage()))
          : e;
    }
    // An attempt that does not move the branch may have been applied just before the fence.
    return isCommitted(getAttemptedTable(intent));
  }

  private boolean isCommitted(TableOperations table) {
    return FencedOperations.isCommitted(table.current(), getJob);
  }

  private TableOperations getAttemptedTable(Map<String, String> intent) {
    if (findAttemptedTable(intent) instanceof TableOperations table) {
      return table;
    }
    throw IcebergErrors.createUnknownOutcome(
        getName, "it was dropped or moved to another database during the commit");
  }

  /** The intents of stored format 6 and earlier have no UUID. */
  private @Nullable TableOperations findAttemptedTable(Map<String, String> intent) {
    return intent.get(TABLE_UUID) instanceof String uuid
        ? catalog.findByUuid(getName, uuid)
        : catalog.findOperations(getName);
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
