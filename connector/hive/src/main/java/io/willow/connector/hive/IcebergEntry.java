package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg table whose entry in the metastore points to its metadata file. The Iceberg connector
 * treats it like one in Willow's own catalog, and this class replaces the pointer.
 *
 * <p>Other engines exclude each other either by the metastore's lock or by a conditional request,
 * so a commit uses both. An attempt without a reply is repeated until the pointer has moved, which
 * invalidates its delayed copies. The table's history then tells whether it was applied.
 */
record IcebergEntry(Metastore metastore, Connector iceberg, TableKey key, JobContext job) {
  static final String FORMAT = "iceberg";
  static final String NEW_LOCATION = "metastore.new-metadata";
  private static final String BASE_LOCATION = "metastore.base-metadata";
  private static final String METADATA_LOCATION = "metadata_location";
  private static final String NO_TABLE = "";

  static boolean isIceberg(Table table) {
    return FORMAT.equalsIgnoreCase(table.getParameters().get("table_type"));
  }

  static String getMetadataLocation(@Nullable Table table) {
    return table == null ? NO_TABLE : table.getParameters().getOrDefault(METADATA_LOCATION, "none");
  }

  static @Nullable TableRecord toRecord(String metadataLocation) {
    return metadataLocation.equals(NO_TABLE)
        ? null
        : new TableRecord(
            FORMAT, Schema.of(), List.of(), Map.of(METADATA_LOCATION, metadataLocation), 0, 0, 0);
  }

  private TableSnapshot loadVersion(String metadataLocation) {
    return requireNonNull(iceberg.loadTable(key.toString(), toRecord(metadataLocation), job));
  }

  TableSnapshot loadTable(Table table, String metadataLocation) {
    TableSnapshot snapshot = loadVersion(metadataLocation);
    return new ForwardingTable(snapshot) {
      @Override
      public Transaction beginWrite(WriteMode mode) {
        return wrapTransaction(snapshot.beginWrite(mode));
      }

      @Override
      public Transaction beginChange(TableChange change) {
        EntryChanges entry = new EntryChanges(metastore, job);
        return switch (change) {
          case TableChange.Rename rename -> entry.beginRename(table, rename);
          case TableChange.AlterProperties alter
              when alter.removals().equals(Set.of(PendingRequests.PARAMETER)) ->
              entry.beginPropertyChange(table, alter);
          default -> wrapTransaction(snapshot.beginChange(change));
        };
      }
    };
  }

  Transaction beginCreate(TableSpec spec, @Nullable Table replaced) {
    var _ = TableEntries.createEntry(key, "EXTERNAL_TABLE", "", job);
    return wrapTransaction(
        iceberg.beginCreate(
            key.toString(), spec, replaced != null, toRecord(getMetadataLocation(replaced)), job));
  }

  private Transaction wrapTransaction(Transaction transaction) {
    ExternalTransaction inner = (ExternalTransaction) transaction;
    return new ExternalTransaction() {
      @Override
      public TableTarget getTarget() {
        return inner.getTarget();
      }

      @Override
      public void commit(List<WrittenFile> files, CommitLog log) {
        inner.commit(files, new PointerLog(IcebergEntry.this, log));
      }

      @Override
      public void deleteWrittenFiles() {
        inner.deleteWrittenFiles();
      }
    };
  }

  private static final class PointerLog extends ForwardingCommitLog {
    private final IcebergEntry entry;

    PointerLog(IcebergEntry entry, CommitLog delegate) {
      super(delegate);
      this.entry = entry;
    }

    @Override
    public void beginAttempt(String connector, Map<String, String> intent) {
      throw new IllegalStateException("A table with a record commits by swapping it");
    }

    @Override
    public @Nullable TableRecord readRecord() {
      Table table = entry.metastore.findTable(entry.key);
      if (table != null && !isIceberg(table)) {
        throw new WillowException(
            ErrorCode.TABLE_ALREADY_EXISTS, entry.key + " exists, and is not an Iceberg table");
      }
      if (table != null) {
        PendingRequests.checkTable(table);
      }
      return toRecord(getMetadataLocation(table));
    }

    @Override
    public boolean trySwapRecord(
        @Nullable TableRecord expected, @Nullable TableRecord replacement) {
      String base =
          expected == null
              ? NO_TABLE
              : requireNonNull(expected.properties().get(METADATA_LOCATION));
      String next = requireNonNull(requireNonNull(replacement).properties().get(METADATA_LOCATION));
      delegate.beginAttempt(
          HiveConnector.NAME,
          Map.of(
              HiveConnector.CATALOG,
              entry.metastore.catalog(),
              EntryCommit.TABLE,
              entry.key.toString(),
              BASE_LOCATION,
              base,
              NEW_LOCATION,
              next,
              MetastoreUpdates.SENT,
              MetastoreUpdates.NO_REQUEST,
              CommitLog.ATOMIC,
              "true"));
      boolean isSwapped = entry.swapPointer(base, next, delegate);
      if (!isSwapped) {
        delegate.clearAttempt();
      }
      return isSwapped;
    }
  }

  boolean recoverCommit(Map<String, String> intent, CommitLog log) {
    try {
      return swapPointer(
          requireNonNull(intent.get(BASE_LOCATION)), requireNonNull(intent.get(NEW_LOCATION)), log);
    } catch (WillowException e) {
      throw new WillowException(
          ErrorCode.COMMIT_OUTCOME_UNKNOWN, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns false only if another version has followed {@code base}. */
  private boolean swapPointer(String base, String next, CommitLog log) {
    MetastoreUpdates updates = new MetastoreUpdates(metastore, log);
    Table current;
    try (TableLock _ = TableLock.acquireLock(metastore, key, job, base)) {
      updates.checkRepeatable((_, _) -> listHistory(metastore.findTable(key)).contains(next));
      current = metastore.findTable(key);
      if (getMetadataLocation(current).equals(base)) {
        writePointer(current, next, updates);
        return true;
      }
    }
    List<String> history = listHistory(current);
    if (history.contains(next)
        || history.contains(base)
        || (base.equals(NO_TABLE) && current != null)) {
      return history.contains(next);
    }
    throw new WillowException(
        ErrorCode.COMMIT_OUTCOME_UNKNOWN,
        "Iceberg table " + key + " was dropped, replaced or changed too often during the commit");
  }

  private List<String> listHistory(@Nullable Table table) {
    if (table == null || !isIceberg(table)) {
      return List.of();
    }
    String metadataLocation = getMetadataLocation(table);
    TableSnapshot.MetadataRows entries =
        loadVersion(metadataLocation).readMetadataTable("metadata_log_entries");
    int index = entries.schema().indexOf("file");
    return Stream.concat(
            Stream.of(metadataLocation),
            entries.rows().stream().map(row -> String.valueOf(row.get(index))))
        .toList();
  }

  private void writePointer(@Nullable Table current, String next, MetastoreUpdates updates) {
    TableSnapshot.Metadata metadata = loadVersion(next).getMetadata();
    Table changed =
        current == null
            ? TableEntries.createEntry(key, "EXTERNAL_TABLE", metastore.client().getUser(), job)
            : current.deepCopy();
    changed.putToParameters(METADATA_LOCATION, next);
    TableStatistics.removeStatistics(changed.getParameters());
    // These summaries of the former version are only informative.
    changed
        .getParameters()
        .keySet()
        .removeIf(name -> name.startsWith("current-") || name.equals("snapshot-count"));
    if (current == null) {
      changed.putToParameters("table_type", "ICEBERG");
      List<Field> columns =
          metadata.schema().fields().stream()
              .filter(column -> column.name().matches("\\w+"))
              .toList();
      changed.setSd(
          StorageFormat.ICEBERG.createDescriptor(
              new TableColumns(metadata.schema(), List.of(), Map.of()).toHiveColumns(columns),
              Metastore.toUri(requireNonNull(metadata.properties().get(TableRecord.LOCATION))),
              Map.of()));
      updates.createTable(changed);
    } else {
      changed.putToParameters("previous_metadata_location", getMetadataLocation(current));
      updates.alterTable(current, changed, job.id(), METADATA_LOCATION);
    }
  }
}
