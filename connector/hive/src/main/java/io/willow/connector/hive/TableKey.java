package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.Table;

/** The name of a table or view within a metastore. */
record TableKey(String database, String table) {
  static TableKey fromTable(Table table) {
    return new TableKey(table.getDbName(), table.getTableName());
  }

  /** The inverse of {@link #toString}. */
  static TableKey parseName(String name) {
    return new TableKey(
        name.substring(0, name.indexOf('.')), name.substring(name.indexOf('.') + 1));
  }

  @Override
  public String toString() {
    return database + "." + table;
  }
}
