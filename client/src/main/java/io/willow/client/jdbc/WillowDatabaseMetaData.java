package io.willow.client.jdbc;

import static io.willow.api.LikePatterns.compileLikePattern;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.TableInfo;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists tables and columns. Capabilities that are not overridden here are reported as absent. */
public final class WillowDatabaseMetaData extends BaseDatabaseMetaData {
  private final WillowConnection connection;
  private final String url;

  WillowDatabaseMetaData(WillowConnection connection, String url) {
    this.connection = connection;
    this.url = url;
  }

  @Override
  public ResultSet getTables(
      @Nullable String catalog,
      @Nullable String schemaPattern,
      @Nullable String tablePattern,
      String @Nullable [] types)
      throws SQLException {
    return WillowResultSet.createFromRows(
        "TABLE_CAT TABLE_SCHEM TABLE_NAME TABLE_TYPE REMARKS TYPE_CAT TYPE_SCHEM TYPE_NAME"
            + " SELF_REFERENCING_COL_NAME REF_GENERATION",
        listTables(schemaPattern, tablePattern, /* includesColumns= */ false).stream()
            .filter(table -> types == null || List.of(types).contains(getTableType(table)))
            .sorted(Comparator.comparing(WillowDatabaseMetaData::getTableType))
            .map(
                table ->
                    Arrays.asList(
                        null,
                        getSchemaName(table),
                        getTableName(table),
                        getTableType(table),
                        table.definition(),
                        null,
                        null,
                        null,
                        null,
                        null))
            .toList());
  }

  @Override
  public ResultSet getColumns(
      @Nullable String catalog,
      @Nullable String schemaPattern,
      @Nullable String tablePattern,
      @Nullable String columnPattern)
      throws SQLException {
    Predicate<String> columnFilter = compileLikePattern(columnPattern);
    List<List<?>> rows = new ArrayList<>();
    for (TableInfo table : listTables(schemaPattern, tablePattern, /* includesColumns= */ true)) {
      for (int index = 0; index < table.columns().size(); index++) {
        JdbcColumn column = JdbcColumn.parse(table.columns().get(index));
        if (columnFilter.test(column.name())) {
          rows.add(
              Arrays.asList(
                  null,
                  getSchemaName(table),
                  getTableName(table),
                  column.name(),
                  column.type().code,
                  column.typeName(),
                  column.precision(),
                  null,
                  column.scale(),
                  10,
                  columnNullable,
                  null,
                  null,
                  null,
                  null,
                  null,
                  index + 1,
                  "YES",
                  null,
                  null,
                  null,
                  null,
                  "NO",
                  "NO"));
        }
      }
    }
    return WillowResultSet.createFromRows(
        "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME DATA_TYPE# TYPE_NAME COLUMN_SIZE#"
            + " BUFFER_LENGTH# DECIMAL_DIGITS# NUM_PREC_RADIX# NULLABLE# REMARKS COLUMN_DEF"
            + " SQL_DATA_TYPE# SQL_DATETIME_SUB# CHAR_OCTET_LENGTH# ORDINAL_POSITION# IS_NULLABLE"
            + " SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE SOURCE_DATA_TYPE# IS_AUTOINCREMENT"
            + " IS_GENERATEDCOLUMN",
        rows);
  }

  @Override
  public ResultSet getTableTypes() {
    return WillowResultSet.createFromRows("TABLE_TYPE", List.of(List.of("TABLE"), List.of("VIEW")));
  }

  @Override
  public ResultSet getSchemas() throws SQLException {
    return getSchemas(null, null);
  }

  @Override
  public ResultSet getSchemas(@Nullable String catalog, @Nullable String schemaPattern)
      throws SQLException {
    Predicate<String> schemaFilter = compileLikePattern(schemaPattern);
    List<List<?>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet databases = statement.executeQuery("SHOW DATABASES")) {
      while (databases.next()) {
        if (schemaFilter.test(databases.getString(1))) {
          rows.add(Arrays.asList(databases.getString(1), null));
        }
      }
    }
    return WillowResultSet.createFromRows("TABLE_SCHEM TABLE_CATALOG", rows);
  }

  /** {@code tablePattern} may include the database. An empty {@code schemaPattern} selects all. */
  private List<TableInfo> listTables(
      @Nullable String schemaPattern, @Nullable String tablePattern, boolean includesColumns)
      throws SQLException {
    Predicate<String> tableFilter = compileLikePattern(tablePattern);
    Predicate<String> schemaFilter =
        compileLikePattern("".equals(schemaPattern) ? null : schemaPattern);
    boolean isQualified = tablePattern != null && tablePattern.contains(".");
    String namePattern = "%" + requireNonNullElse(tablePattern, "");
    return SqlExceptions.callClient(
            () -> connection.client.listTables(namePattern, includesColumns))
        .stream()
        .filter(table -> schemaFilter.test(getSchemaName(table)))
        .filter(table -> tableFilter.test(isQualified ? table.name() : getTableName(table)))
        .sorted(
            Comparator.comparing(WillowDatabaseMetaData::getSchemaName)
                .thenComparing(TableInfo::name))
        .toList();
  }

  private static String getSchemaName(TableInfo table) {
    int dotIndex = table.name().lastIndexOf('.');
    return dotIndex < 0 ? "default" : table.name().substring(0, dotIndex);
  }

  private static String getTableName(TableInfo table) {
    return table.name().substring(table.name().lastIndexOf('.') + 1);
  }

  @Override
  public String getSchemaTerm() {
    return "database";
  }

  @Override
  public boolean supportsSchemasInDataManipulation() {
    return true;
  }

  @Override
  public boolean supportsSchemasInTableDefinitions() {
    return true;
  }

  private static String getTableType(TableInfo table) {
    return table.kind() == TableInfo.Kind.VIEW ? "VIEW" : "TABLE";
  }

  @Override
  public Connection getConnection() {
    return connection;
  }

  @Override
  public String getURL() {
    return url;
  }

  @Override
  public String getDatabaseProductName() {
    return "Willow";
  }

  @Override
  public String getDatabaseProductVersion() {
    return getDriverVersion();
  }

  @Override
  public int getDatabaseMajorVersion() {
    return WillowDriver.MAJOR_VERSION;
  }

  @Override
  public int getDatabaseMinorVersion() {
    return WillowDriver.MINOR_VERSION;
  }

  @Override
  public String getDriverName() {
    return "Willow JDBC";
  }

  @Override
  public String getDriverVersion() {
    return WillowDriver.MAJOR_VERSION + "." + WillowDriver.MINOR_VERSION;
  }

  @Override
  public int getDriverMajorVersion() {
    return WillowDriver.MAJOR_VERSION;
  }

  @Override
  public int getDriverMinorVersion() {
    return WillowDriver.MINOR_VERSION;
  }

  @Override
  public int getJDBCMajorVersion() {
    return 4;
  }

  @Override
  public int getJDBCMinorVersion() {
    return 2;
  }

  @Override
  public String getIdentifierQuoteString() {
    return "`";
  }

  @Override
  public String getSearchStringEscape() {
    return "\\";
  }

  @Override
  public boolean storesMixedCaseIdentifiers() {
    return true;
  }

  @Override
  public boolean nullsAreSortedLow() {
    return true;
  }

  @Override
  public boolean supportsColumnAliasing() {
    return true;
  }

  @Override
  public boolean supportsBatchUpdates() {
    return true;
  }

  @Override
  public boolean supportsGroupBy() {
    return true;
  }

  @Override
  public boolean supportsOuterJoins() {
    return true;
  }

  @Override
  public boolean supportsUnionAll() {
    return true;
  }

  @Override
  public int getDefaultTransactionIsolation() {
    return Connection.TRANSACTION_NONE;
  }

  @Override
  public boolean supportsResultSetType(int type) {
    return type == ResultSet.TYPE_FORWARD_ONLY;
  }
}
