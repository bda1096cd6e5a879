package io.willow.client.jdbc;

import java.math.BigDecimal;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.ZoneId;
import java.util.Calendar;
import org.jspecify.annotations.Nullable;

/** A statement whose {@code ?} markers become typed literals and named parameters. */
public final class WillowPreparedStatement extends WillowStatement {
  private final ParameterizedSql sql;

  WillowPreparedStatement(WillowConnection connection, String sql) {
    super(connection);
    this.sql = new ParameterizedSql(sql);
  }

  private ParameterizedSql.BoundSql bindValues() throws SQLException {
    return sql.bindValues(connection.session::allocateParameterName);
  }

  @Override
  public boolean execute() throws SQLException {
    return executeScript(bindValues());
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    execute();
    return requireResultSet();
  }

  @Override
  public int executeUpdate() throws SQLException {
    execute();
    return requireUpdateCount();
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return executeUpdate();
  }

  @Override
  public void addBatch() throws SQLException {
    batch.add(bindValues());
  }

  @Override
  public void clearParameters() {
    sql.clearValues();
  }

  @Override
  public void setObject(int index, @Nullable Object value) throws SQLException {
    setObject(index, value, Types.OTHER);
  }

  @Override
  public void setObject(int index, @Nullable Object value, int sqlType) throws SQLException {
    setObject(index, value, sqlType, -1);
  }

  @Override
  public void setObject(int index, @Nullable Object value, int sqlType, int scale)
      throws SQLException {
    Object converted =
        value instanceof String text && (sqlType == Types.DECIMAL || sqlType == Types.NUMERIC)
            ? parseDecimal(text)
            : value;
    sql.setValue(index, SqlValue.of(converted, ZoneId.systemDefault()).castTo(sqlType, scale));
  }

  private static BigDecimal parseDecimal(String text) throws SQLException {
    try {
      return new BigDecimal(text.strip());
    } catch (NumberFormatException e) {
      throw new SQLException("'" + text + "' is not a decimal number", "22018", e);
    }
  }

  @Override
  public void setNull(int index, int sqlType) throws SQLException {
    setObject(index, null, sqlType);
  }

  @Override
  public void setNull(int index, int sqlType, String typeName) throws SQLException {
    setNull(index, sqlType);
  }

  @Override
  public void setBoolean(int index, boolean value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setByte(int index, byte value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setShort(int index, short value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setInt(int index, int value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setLong(int index, long value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setFloat(int index, float value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setDouble(int index, double value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setBigDecimal(int index, @Nullable BigDecimal value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setString(int index, @Nullable String value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setNString(int index, @Nullable String value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setBytes(int index, byte @Nullable [] value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setDate(int index, @Nullable Date value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setTimestamp(int index, @Nullable Timestamp value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setDate(int index, @Nullable Date value, @Nullable Calendar calendar)
      throws SQLException {
    sql.setValue(index, SqlValue.of(value, LegacyDates.getZone(calendar)));
  }

  @Override
  public void setTimestamp(int index, @Nullable Timestamp value, @Nullable Calendar calendar)
      throws SQLException {
    sql.setValue(index, SqlValue.of(value, LegacyDates.getZone(calendar)));
  }
}
