package io.willow.client.jdbc;

import io.willow.api.ColumnInfo;
import java.sql.SQLException;
import java.util.List;

/** Describes the columns of a result. */
public final class WillowResultSetMetaData extends BaseResultSetMetaData {
  private static final int MAX_DISPLAY_SIZE = 80;

  private final List<JdbcColumn> columns;

  WillowResultSetMetaData(List<ColumnInfo> columns) {
    this.columns = columns.stream().map(JdbcColumn::parse).toList();
  }

  JdbcColumn getColumn(int column) throws SQLException {
    if (column < 1 || column > columns.size()) {
      throw new SQLException("column " + column + " is outside 1 to " + columns.size(), "07009");
    }
    return columns.get(column - 1);
  }

  @Override
  public int getColumnCount() {
    return columns.size();
  }

  @Override
  public String getColumnName(int column) throws SQLException {
    return getColumn(column).name();
  }

  @Override
  public String getColumnLabel(int column) throws SQLException {
    return getColumnName(column);
  }

  @Override
  public int getColumnType(int column) throws SQLException {
    return getColumn(column).type().code;
  }

  @Override
  public String getColumnTypeName(int column) throws SQLException {
    return getColumn(column).typeName();
  }

  @Override
  public String getColumnClassName(int column) throws SQLException {
    return getColumn(column).type().javaClass.getName();
  }

  @Override
  public int getPrecision(int column) throws SQLException {
    return getColumn(column).precision();
  }

  @Override
  public int getScale(int column) throws SQLException {
    return getColumn(column).scale();
  }

  @Override
  public int getColumnDisplaySize(int column) throws SQLException {
    return Math.min(getPrecision(column) + "-.E-308".length(), MAX_DISPLAY_SIZE);
  }

  @Override
  public int isNullable(int column) {
    return columnNullable;
  }

  @Override
  public boolean isSigned(int column) throws SQLException {
    return Number.class.isAssignableFrom(getColumn(column).type().javaClass);
  }

  @Override
  public boolean isCaseSensitive(int column) throws SQLException {
    return getColumn(column).type() == JdbcType.VARCHAR;
  }

  @Override
  public boolean isSearchable(int column) {
    return true;
  }

  @Override
  public boolean isReadOnly(int column) {
    return true;
  }
}
