package io.willow.connect.service;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connect.arrow.RowSet;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.SessionReplay;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.Catalog;
import org.apache.spark.connect.proto.GetDatabase;
import org.apache.spark.connect.proto.ListColumns;
import org.apache.spark.connect.proto.ListTables;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code spark.catalog} from the rows of SHOW and DESCRIBE. The client reads by position.
 */
record CatalogCalls(
    ConnectSession session, SessionQueries queries, Session settings, ClientCall clientCall) {
  private static final RowSet NO_RESULT = new RowSet(Schema.of(), List.of());

  private static final Schema DATABASE_SCHEMA =
      Schema.of(
          createText("name"),
          createText("catalog"),
          createText("description"),
          createText("locationUri"));

  private static final Schema TABLE_SCHEMA =
      Schema.of(
          createText("name"),
          createText("catalog"),
          new Field("namespace", DataType.array(DataType.VARCHAR)),
          createText("description"),
          createText("tableType"),
          createFlag("isTemporary"));

  private static final Schema COLUMN_SCHEMA =
      Schema.of(
          createText("name"),
          createText("description"),
          createText("dataType"),
          createFlag("nullable"),
          createFlag("isPartition"),
          createFlag("isBucket"),
          createFlag("isCluster"));

  private static Field createText(String name) {
    return new Field(name, DataType.VARCHAR);
  }

  private static Field createFlag(String name) {
    return new Field(name, DataType.BOOLEAN);
  }

  RowSet executeCall(Catalog call) {
    TableScope scope = settings.getTableScope();
    return switch (call.getCatTypeCase()) {
      case CURRENT_CATALOG -> createValue(scope.getCatalog());
      case CURRENT_DATABASE ->
          createValue(TableScope.formatDatabase(scope.database()).replaceFirst("^[^.]*\\.", ""));
      case SET_CURRENT_CATALOG -> {
        if (!call.getSetCurrentCatalog().getCatalogName().equalsIgnoreCase(scope.getCatalog())) {
          throw PlanErrors.createUnsupported(
              "setCurrentCatalog in place of setCurrentDatabase(\"catalog.database\")");
        }
        yield NO_RESULT;
      }
      case SET_CURRENT_DATABASE -> {
        describeDatabase(call.getSetCurrentDatabase().getDbName());
        yield createValue(changeSession(call));
      }
      case DROP_TEMP_VIEW, DROP_GLOBAL_TEMP_VIEW -> createValue(changeSession(call));
      case LIST_DATABASES ->
          new RowSet(
              DATABASE_SCHEMA,
              Lists.map(
                  collectRows(call), row -> describeDatabase(String.valueOf(row.getFirst()))));
      case GET_DATABASE ->
          new RowSet(DATABASE_SCHEMA, List.of(describeDatabase(call.getGetDatabase().getDbName())));
      case DATABASE_EXISTS -> createValue(hasDatabase(call.getDatabaseExists().getDbName()));
      case LIST_TABLES -> new RowSet(TABLE_SCHEMA, listTables(call.getListTables()));
      case GET_TABLE ->
          new RowSet(
              TABLE_SCHEMA,
              List.of(
                  describeTable(
                      qualifyName(
                          call.getGetTable().getDbName(), call.getGetTable().getTableName()))));
      case TABLE_EXISTS ->
          createValue(
              hasTable(
                  qualifyName(
                      call.getTableExists().getDbName(), call.getTableExists().getTableName())));
      case LIST_COLUMNS ->
          new RowSet(
              COLUMN_SCHEMA,
              listColumns(
                  qualifyName(
                      call.getListColumns().getDbName(), call.getListColumns().getTableName())));
      case CREATE_TABLE, RECOVER_PARTITIONS -> {
        queries.executeInnerWrite(SessionQueries.toPlan(toRelation(call)));
        yield NO_RESULT;
      }
      case IS_CACHED ->
          createValue(
              session.findStorageLevel(queries.log(), readTable(call.getIsCached().getTableName()))
                  != null);
      case CACHE_TABLE -> {
        session.cacheFrame(
            clientCall,
            readTable(call.getCacheTable().getTableName()),
            call.getCacheTable().hasStorageLevel()
                ? call.getCacheTable().getStorageLevel()
                : ConnectSession.DEFAULT_STORAGE_LEVEL);
        yield NO_RESULT;
      }
      case UNCACHE_TABLE -> {
        session.uncacheFrame(
            clientCall, readTable(call.getUncacheTable().getTableName()), /* cascades= */ true);
        yield NO_RESULT;
      }
      case CLEAR_CACHE -> {
        session.clearCaches(clientCall);
        yield NO_RESULT;
      }
      case REFRESH_TABLE -> {
        String name = call.getRefreshTable().getTableName();
        new FrameRecorder(session, clientCall)
            .removeListings(queries.log(), SessionQueries.createTableRead(name));
        yield refreshCaches(state -> state.formatCacheName(SessionReplay.splitName(name)));
      }
      case REFRESH_BY_PATH -> {
        String path =
            TableScope.formatPathName(
                settings.resolveSettings().qualifyLocation(call.getRefreshByPath().getPath()));
        new FrameRecorder(session, clientCall).removeCachedListings(queries, () -> List.of(path));
        yield refreshCaches(_ -> path);
      }
      default -> throw PlanErrors.createUnsupported(call.getCatTypeCase());
    };
  }

  private static RowSet createValue(Object value) {
    return new RowSet(
        Schema.of(value instanceof Boolean ? createFlag("value") : createText("value")),
        List.of(List.of(value)));
  }

  private static Relation toRelation(Catalog call) {
    return Relation.newBuilder().setCatalog(call).build();
  }

  private boolean changeSession(Catalog call) {
    return session.tryAddEntries(clientCall, List.of(SessionQueries.toPlan(toRelation(call))));
  }

  private List<List<?>> collectRows(Catalog call) {
    return queries.collectRows(toRelation(call)).rows();
  }

  private static String qualifyName(String database, String table) {
    return database.isEmpty() ? table : database + "." + table;
  }

  /** Throws if the table does not exist. */
  private Relation readTable(String name) {
    Relation read = SessionQueries.createTableRead(name);
    queries.describeQuery(read);
    return read;
  }

  private RowSet refreshCaches(Function<Session, String> nameResolver) {
    synchronized (session.cacheStorageLock) {
      session.changeCaches(
          clientCall,
          replay -> {
            Session state = replay.getSession();
            state.refreshCaches(nameResolver.apply(state));
          });
    }
    return NO_RESULT;
  }

  private List<?> describeDatabase(String name) {
    List<List<?>> rows =
        collectRows(
            Catalog.newBuilder().setGetDatabase(GetDatabase.newBuilder().setDbName(name)).build());
    return Lists.<String, Object>map(
        List.of("Namespace Name", "Catalog Name", "Comment", "Location"),
        key ->
            rows.stream()
                .filter(row -> key.equals(row.getFirst()))
                .findFirst()
                .<Object>map(List::getLast)
                .orElse(""));
  }

  /** A view exists even if one of its tables does not. */
  private boolean hasTable(String name) {
    TableScope scope = session.replayLog(queries.log()).getSession().getTableScope();
    List<String> parts = SessionReplay.splitName(name);
    return scope.isTemporaryView(parts)
        || queries.hasTable(name)
        || queries.backend().isView(scope.resolveName(parts));
  }

  private boolean hasDatabase(String name) {
    try {
      describeDatabase(name);
      return true;
    } catch (RuntimeException e) {
      if (RpcException.findErrorCode(e) != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private List<List<?>> listTables(ListTables call) {
    return Lists.map(
        collectRows(Catalog.newBuilder().setListTables(call).build()),
        row -> {
          String information = String.valueOf(row.getLast());
          boolean isTemporary = Boolean.TRUE.equals(row.get(2));
          return Arrays.asList(
              row.get(1),
              findDetail(information, "Catalog"),
              isTemporary ? List.of() : Arrays.asList(findDetail(information, "Database")),
              findDetail(information, "Comment"),
              isTemporary ? "TEMPORARY" : findDetail(information, "Type"),
              isTemporary);
        });
  }

  private static @Nullable String findDetail(String information, String key) {
    Matcher line = Pattern.compile("(?m)^" + key + ": (.*)").matcher(information);
    return line.find() ? line.group(1) : null;
  }

  private List<?> describeTable(String name) {
    List<String> parts = SessionReplay.splitName(name);
    ListTables.Builder listing = ListTables.newBuilder().setPattern(parts.getLast());
    if (parts.size() > 1) {
      listing.setDbName(
          String.join(".", Lists.map(parts.subList(0, parts.size() - 1), TableScope::quoteName)));
    }
    // A temporary view, which is listed last, hides a table only from an unqualified name.
    return listTables(listing.build()).reversed().stream()
        .filter(
            row ->
                parts.getLast().toLowerCase(Locale.ROOT).equals(row.getFirst())
                    && (parts.size() == 1 || Boolean.FALSE.equals(row.getLast())))
        .findFirst()
        .orElseThrow(
            () ->
                new WillowException(
                    ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist"));
  }

  private List<List<?>> listColumns(String table) {
    List<List<?>> rows =
        collectRows(
            Catalog.newBuilder()
                .setListColumns(ListColumns.newBuilder().setTableName(table))
                .build());
    List<List<?>> columns =
        rows.stream().takeWhile(row -> !String.valueOf(row.get(1)).isEmpty()).toList();
    List<String> partitionNames = TableDescription.listPartitionColumns(rows);
    return Lists.map(
        columns,
        row ->
            Arrays.asList(
                row.getFirst(),
                row.getLast(),
                row.get(1),
                true,
                partitionNames.contains(String.valueOf(row.getFirst())),
                false,
                false));
  }
}
