package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.ClientCapabilities;
import io.trino.hive.thrift.metastore.ClientCapability;
import io.trino.hive.thrift.metastore.Database;
import io.trino.hive.thrift.metastore.EnvironmentContext;
import io.trino.hive.thrift.metastore.GetTableRequest;
import io.trino.hive.thrift.metastore.GetTablesRequest;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The lookups of tables and databases. Their requests exist in metastores 2.3 to 4. */
record Metastore(String catalog, MetastoreClient client, FileStore store) {
  static final String JOB_PARAMETER = "willow.job";
  static final String DDL_TIME = "transient_lastDdlTime";
  static final int BATCH_SIZE = 200;

  /** Otherwise metastore 3 hides such tables behind an error. They are refused by name instead. */
  private static ClientCapabilities createCapabilities() {
    return new ClientCapabilities(List.of(ClientCapability.INSERT_ONLY_TABLES));
  }

  @Nullable Table findTable(TableKey key) {
    GetTableRequest request = new GetTableRequest(key.database(), key.table());
    request.setCapabilities(createCapabilities());
    return client.findObject(key, thrift -> thrift.getTableReq(request).getTable()).orElse(null);
  }

  /** Returns the current entry of {@code table}, which must still have its name and location. */
  Table reloadTable(Table table) {
    TableKey key = TableKey.fromTable(table);
    if (findTable(key) instanceof Table current
        && getIdentity(current).equals(getIdentity(table))) {
      return current;
    }
    throw new WillowException(
        ErrorCode.FILE_CHANGED, "Table " + key + " was dropped or moved while the job was running");
  }

  /** Omits the names that do not exist. {@code database} must exist. */
  List<Table> findTables(String database, List<String> names) {
    List<Table> tables = new ArrayList<>();
    for (List<String> batch : splitBatches(names)) {
      GetTablesRequest request = new GetTablesRequest(database);
      request.setTblNames(batch);
      request.setCapabilities(createCapabilities());
      tables.addAll(
          client.runQuery(
              database, thrift -> thrift.getTableObjectsByNameReq(request).getTables()));
    }
    return tables;
  }

  static <T> List<List<T>> splitBatches(Collection<T> items) {
    return items.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList();
  }

  @Nullable Database findDatabase(String name) {
    return client.findObject(name, thrift -> thrift.getDatabase(name)).orElse(null);
  }

  /** Returns the location that a managed table of this name gets. */
  String getDefaultLocation(TableKey key) {
    if (findDatabase(key.database()) instanceof Database database) {
      return database.getLocationUri().replaceFirst("/$", "") + "/" + key.table();
    }
    throw new WillowException(
        ErrorCode.TABLE_NOT_FOUND,
        "Database %s does not exist in the metastore of catalog %s"
            .formatted(key.database(), catalog));
  }

  /**
   * Returns the directory in which a database without a LOCATION is created, or null if the user
   * may not read the default database.
   */
  @Nullable String findWarehouseLocation() {
    try {
      return findDatabase("default") instanceof Database database
          ? toUri(database.getLocationUri())
          : null;
    } catch (WillowException refused) {
      return null;
    }
  }

  /** Returns the spelling of a location in the metastore that Willow's file stores use. */
  String toStoreLocation(String uri) {
    return store.normalizeLocation(FileStores.toLocation(uri));
  }

  /** Also compares through symbolic links, and a NameNode's address with its nameservice. */
  boolean isSameLocation(String uri, String otherUri) {
    return store
        .resolveLocation(toStoreLocation(uri))
        .equals(store.resolveLocation(toStoreLocation(otherUri)));
  }

  /**
   * Metastores 2.3.9, 2.3.10 and 3.1 report the same version. So this sends a rename with a false
   * condition into a database that does not exist, which each refuses for one of the two reasons.
   */
  boolean checksConditions(Table table) {
    TableKey key = TableKey.fromTable(table);
    Table probe = table.deepCopy();
    probe.setDbName("willow_absent_" + UUID.randomUUID().toString().replace("-", ""));
    probe.putToParameters(JOB_PARAMETER, "probe");
    FileOwnership.preventMove(probe);
    EnvironmentContext context = createContext(JOB_PARAMETER, "probe");
    try {
      client.runUpdate(
          key,
          thrift ->
              thrift.alterTableWithEnvironmentContext(key.database(), key.table(), probe, context));
      return false;
    } catch (WillowException | UncheckedIOException e) {
      if (String.valueOf(e.getMessage()).contains("The table has been modified")) {
        return true;
      }
      if (e instanceof UncheckedIOException
          && !String.valueOf(e.getMessage()).contains(probe.getDbName())) {
        throw e;
      }
      return false;
    }
  }

  /** Throws unless jobs may use the files at {@code uri}. */
  void checkAllowed(String uri) {
    try {
      store.checkAllowed(toStoreLocation(uri));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Other engines would resolve a path without a scheme against their default file system. */
  static String toUri(String location) {
    return (location.startsWith("/") ? "file:" : "") + location.replaceFirst("(?<=.)/+$", "");
  }

  static boolean hasMark(@Nullable Table table, String mark) {
    return table != null && mark.equals(table.getParameters().get(JOB_PARAMETER));
  }

  /** Returns a text that differs between a table and a later one of its name. */
  static String getIdentity(Table table) {
    return table.getCreateTime() + " " + table.getSd().getLocation();
  }

  /** Keeps the metastore from listing files to compute statistics. */
  static EnvironmentContext createContext() {
    EnvironmentContext context = new EnvironmentContext();
    context.putToProperties("DO_NOT_UPDATE_STATS", "true");
    return context;
  }

  static EnvironmentContext createContext(String condition, @Nullable String expected) {
    EnvironmentContext context = createContext();
    if (expected != null) {
      context.putToProperties("expected_parameter_key", condition);
      context.putToProperties("expected_parameter_value", expected);
    }
    return context;
  }

  /** Returns 0 unless {@code text} is a non-negative integer. */
  static long parseCount(@Nullable String text) {
    return text != null && text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
  }
}
