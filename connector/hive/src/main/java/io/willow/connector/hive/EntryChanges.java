package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.Database;
import io.trino.hive.thrift.metastore.PrincipalType;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.spi.ExternalEntry.Ownership;
import io.willow.spi.JobContext;
import io.willow.spi.RowScope;
import io.willow.spi.TableChange;
import io.willow.spi.Transaction;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one job's creation, change or removal of a metastore's entry. No file is written. */
record EntryChanges(Metastore metastore, JobContext job) {
  /** The start of the name that a table has during its removal. */
  static final String DROPPED_PREFIX = "willow_dropped_";

  private static final String VERSION = "metastore.version";

  Transaction beginCreate(Table table) {
    return new EntryCommit(
        metastore,
        TableKey.fromTable(table),
        EntryCommit.Operation.MARKED,
        Map.of(),
        updates -> updates.createTable(table));
  }

  /**
   * Applies {@code change} to the entry as it is at the commit. {@code newKey} is its name
   * afterwards.
   */
  Transaction beginAlter(Table planned, TableKey newKey, Consumer<Table> change) {
    change.accept(planned.deepCopy());
    TableKey key = TableKey.fromTable(planned);
    return new EntryCommit(
        metastore,
        newKey,
        EntryCommit.Operation.MARKED,
        Map.of(),
        updates -> {
          if (Metastore.hasMark(metastore.findTable(newKey), job.id())) {
            return;
          }
          if (!newKey.equals(key)) {
            excludeReaders(updates);
          }
          Table current = metastore.reloadTable(planned);
          if (newKey.equals(key) && Metastore.hasMark(current, job.id())) {
            return; // A delayed request has arrived between the two lookups.
          }
          Table changed = current.deepCopy();
          change.accept(changed);
          changed.setDbName(newKey.database());
          changed.setTableName(newKey.table());
          updates.alterTable(current, changed, job.id());
        });
  }

  /** The metastore is about to move or delete files that running jobs may have listed. */
  private static void excludeReaders(MetastoreUpdates updates) {
    updates.log().excludeReaders();
    if (updates.log().isCancelled()) {
      // The driver still waits briefly for the effect of an unanswered request.
      String message = "The job was cancelled before its commit";
      throw new UncheckedIOException(message, new InterruptedIOException(message));
    }
  }

  Transaction beginChange(TableLayout layout, TableChange change) {
    Table table = layout.table();
    return switch (change) {
      case TableChange.Rename rename -> beginRename(table, rename);
      case TableChange.AlterProperties alter -> beginPropertyChange(table, alter);
      case TableChange.AlterColumns alter ->
          beginAlter(table, layout.getKey(), changed -> addColumns(changed, alter));
      default -> throw createUnsupportedError();
    };
  }

  private static WillowException createUnsupportedError() {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "In a Hive Metastore, ALTER TABLE can only rename a table, add or drop partitions, add top-level columns, and change TBLPROPERTIES that do not affect its files. Make other changes in Spark");
  }

  /** The metastore moves the directory of a managed table. */
  Transaction beginRename(Table table, TableChange.Rename rename) {
    TableKey newKey = HiveCatalog.parseName(metastore.catalog(), rename.name());
    String newUri = metastore.getDefaultLocation(newKey);
    boolean movesFiles = FileOwnership.ownsFiles(metastore, table);
    // Metastore 4 moves a translated table. Vendors' builds of release 3 translate it, but may not.
    if (FileOwnership.isManaged(table)
        ? !movesFiles
            || !FileOwnership.isAtLocation(
                metastore, table, metastore.getDefaultLocation(TableKey.fromTable(table)))
        : movesFiles && !metastore.checksConditions(table)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Cannot rename table "
              + TableKey.fromTable(table)
              + ", because it depends on the metastore's version whether its files would move");
    }
    return beginAlter(
        table,
        newKey,
        changed -> {
          PendingRequests.checkName(changed);
          if (FileOwnership.ownsFiles(metastore, changed) != movesFiles) {
            throw new WillowException(
                ErrorCode.FILE_CHANGED,
                "Table %s became managed or external while the job was running"
                    .formatted(TableKey.fromTable(table)));
          }
          prepareRename(changed, movesFiles ? newUri : null);
        });
  }

  /**
   * The metastore updates the location, but not Spark's copy. A null {@code newUri} moves nothing.
   */
  private static void prepareRename(Table changed, @Nullable String newUri) {
    if (newUri == null) {
      FileOwnership.preventMove(changed);
    } else if (TableLayout.findPathOption(changed) instanceof String key) {
      changed.getSd().getSerdeInfo().putToParameters(key, newUri);
    }
  }

  Transaction beginPropertyChange(Table table, TableChange.AlterProperties alter) {
    return beginAlter(
        table, TableKey.fromTable(table), changed -> changeProperties(changed, alter));
  }

  private static void changeProperties(Table table, TableChange.AlterProperties alter) {
    UnaryOperator<String> toParameter =
        key -> {
          if (key.equals(TableLayout.COMMENT)) {
            return "comment";
          }
          if (TableLayout.INTERNAL_PARAMETER.matcher(key).matches()
              || key.equalsIgnoreCase("transactional")
              || TableEntries.isFileOption(key)) {
            throw createUnsupportedError();
          }
          return key;
        };
    alter.removals().forEach(key -> table.getParameters().remove(toParameter.apply(key)));
    alter.updates().forEach((key, value) -> table.putToParameters(toParameter.apply(key), value));
  }

  private static void addColumns(Table table, TableChange.AlterColumns alter) {
    TableLayout layout = TableLayout.readLayout(table);
    layout.checkWritable();
    List<Field> added = new ArrayList<>();
    for (TableChange.ColumnChange change : alter.changes()) {
      if (!(change instanceof TableChange.AddColumn(List<String> path, DataType type))
          || path.size() > 1) {
        throw createUnsupportedError();
      }
      if (layout.columns().schema().indexOf(path.getFirst()) >= 0
          || new Schema(added).indexOf(path.getFirst()) >= 0) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY, "Column " + path.getFirst() + " already exists");
      }
      added.add(new Field(path.getFirst(), type));
    }
    Map<String, String> rules = new TreeMap<>(layout.columns().rules());
    rules.putAll(alter.properties().updates());
    TableColumns columns =
        new TableColumns(
            new Schema(
                Stream.of(
                        layout.columns().getDataColumns(),
                        added,
                        layout.columns().getPartitionFields())
                    .flatMap(List::stream)
                    .toList()),
            layout.columns().partitionColumns(),
            rules);
    columns.writeSparkSchema(table);
    if (!StorageFormat.PLACEHOLDER.input().equals(table.getSd().getInputFormat())) {
      columns.toHiveColumns(added).forEach(table.getSd()::addToCols);
    }
  }

  /**
   * A request to drop a name could meet a later table. So a conditional request first gives this
   * table a name that no other will have. The metastore deletes the files only of a managed table.
   */
  Transaction beginDrop(Table table) {
    TableKey key = TableKey.fromTable(table);
    if (TableLayout.isTransactional(table)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Table " + key + " is transactional (Hive ACID), which is not supported");
    }
    if (deletesFiles(table) && table.getSd().getLocation() instanceof String uri) {
      metastore.checkAllowed(uri);
      if (table.getPartitionKeysSize() > 0) {
        // The metastore also deletes the partitions that are elsewhere.
        new TablePartitions(metastore, table)
            .listRelocatedPartitions(metastore.toStoreLocation(uri), Set.of(RowScope.ALL))
            .forEach(partition -> metastore.checkAllowed(partition.location()));
      }
    }
    String identity = Metastore.getIdentity(table);
    return new EntryCommit(
        metastore,
        key,
        EntryCommit.Operation.DROP_TABLE,
        Map.of(VERSION, identity),
        updates -> dropTable(key, identity, updates));
  }

  private boolean deletesFiles(Table table) {
    return FileOwnership.getOwnership(
            metastore, table, () -> metastore.getDefaultLocation(TableKey.fromTable(table)))
        != Ownership.EXTERNAL;
  }

  private void dropTable(TableKey key, String identity, MetastoreUpdates updates) {
    TableKey dropped = new TableKey(key.database(), DROPPED_PREFIX + job.id().replace("-", ""));
    Table renamed = metastore.findTable(dropped);
    if (renamed == null
        && metastore.findTable(key) instanceof Table planned
        && deletesFiles(planned)) {
      excludeReaders(updates);
    }
    if (renamed == null
        && metastore.findTable(key) instanceof Table current
        && Metastore.getIdentity(current).equals(identity)) {
      PendingRequests.checkName(current);
      Table changed = current.deepCopy();
      changed.setTableName(dropped.table());
      boolean movesFiles =
          deletesFiles(current)
              && FileOwnership.isAtLocation(metastore, current, metastore.getDefaultLocation(key));
      prepareRename(changed, movesFiles ? metastore.getDefaultLocation(dropped) : null);
      // Another engine's change is dropped too, and a mark needs no wait to tell a later table.
      updates.alterTable(
          current,
          changed,
          job.id(),
          current.getParameters().containsKey(Metastore.JOB_PARAMETER)
              ? Metastore.JOB_PARAMETER
              : Metastore.DDL_TIME);
    }
    if (renamed == null) {
      // A delayed request may also have renamed it between the two lookups.
      renamed = metastore.findTable(dropped);
    }
    if (renamed != null) {
      boolean deletesFiles = deletesFiles(renamed);
      try {
        updates.applyUpdate(
            key,
            thrift -> thrift.dropTable(dropped.database(), dropped.table(), deletesFiles),
            () -> metastore.findTable(dropped) == null);
      } catch (WillowException e) {
        throw new WillowException(
            ErrorCode.COMMIT_OUTCOME_UNKNOWN,
            "Table %s is now called %s, but was not dropped: %s"
                .formatted(key, dropped, e.getMessage()),
            e);
      }
    }
  }

  boolean recoverDrop(TableKey key, Map<String, String> intent, MetastoreUpdates updates) {
    if (updates.getSentRequest().equals(MetastoreUpdates.NO_REQUEST)) {
      return false;
    }
    try {
      dropTable(key, requireNonNull(intent.get(VERSION)), updates);
      return true;
    } catch (WillowException e) {
      if (e.code() == ErrorCode.COMMIT_OUTCOME_UNKNOWN) {
        throw e;
      }
      return false;
    }
  }

  Transaction beginCreateDatabase(String name, Map<String, String> properties) {
    Map<String, String> parameters = new TreeMap<>(properties);
    Database database = new Database();
    database.setName(name);
    database.setDescription(parameters.remove("comment"));
    Optional.ofNullable(parameters.remove("location"))
        .map(Metastore::toUri)
        .ifPresent(
            uri -> {
              metastore.checkAllowed(uri);
              database.setLocationUri(uri);
            });
    parameters.put(Metastore.JOB_PARAMETER, job.id());
    database.setParameters(parameters);
    database.setOwnerName(metastore.client().getUser());
    database.setOwnerType(PrincipalType.USER);
    return new EntryCommit(
        metastore,
        new TableKey(name, ""),
        EntryCommit.Operation.CREATE_DATABASE,
        Map.of(),
        updates ->
            updates.applyUpdate(
                name,
                thrift -> thrift.createDatabase(database),
                () -> metastore.findDatabase(name) != null));
  }

  /**
   * The request never cascades or deletes files, so a delayed copy can only remove an empty
   * database.
   */
  Transaction beginDropDatabase(String name) {
    return new EntryCommit(
        metastore,
        new TableKey(name, ""),
        EntryCommit.Operation.DROP_DATABASE,
        Map.of(),
        updates ->
            updates.applyUpdate(
                name,
                thrift -> thrift.dropDatabase(name, false, false),
                () -> metastore.findDatabase(name) == null));
  }
}
