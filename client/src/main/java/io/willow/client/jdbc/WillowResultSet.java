package io.willow.client.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.ColumnInfo;
import io.willow.api.Json;
import io.willow.api.QueryResult;
import io.willow.client.ResultRows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A forward-only result set that holds one row at a time. */
public final class WillowResultSet extends BaseResultSet {
  private final QueryResult result;
  private final ZoneId sessionZone;
  private final ResultRows rows;
  private final WillowResultSetMetaData metadata;
  private final @Nullable Statement statement;
  private final long maxRows;
  private long rowNumber;
  private @Nullable String @Nullable [] row;
  private boolean wasNull;
  private boolean closed;

  WillowResultSet(
      QueryResult result, ZoneId sessionZone, long maxRows, @Nullable Statement statement) {
    this.sessionZone = sessionZone;
    this.maxRows = maxRows;
    this.result = result;
    this.rows = new ResultRows(result);
    this.metadata = new WillowResultSetMetaData(result.columns());

    this.statement = statement;
  }

  /** {@code header} lists the columns, separated by spaces; a name ending in # is an integer. */
  static ResultSet createFromRows(String header, List<? extends List<?>> rows) {
    List<ColumnInfo> columns =
        Arrays.stream(header.split(" "))
            .filter(name -> !name.isEmpty())
            .map(
                name ->
                    new ColumnInfo(
                        name.replace("#", ""), name.endsWith("#") ? "INTEGER" : "VARCHAR"))
            .toList();
    String lines =
        rows.stream().map(values -> Json.GSON.toJson(values) + "\n").collect(Collectors.joining());
    return new WillowResultSet(
        new QueryResult(columns, new ByteArrayInputStream(lines.getBytes(UTF_8))),
        ZoneOffset.UTC,
        Long.MAX_VALUE,
        null);
  }

  @Override
  public boolean next() throws SQLException {
    if (closed) {
      throw new SQLException("the result set is closed");
    }
    return SqlExceptions.callClient(this::readRow);
  }

  private boolean readRow() throws IOException {
    row = rowNumber++ < maxRows ? rows.readRow() : null;
    return row != null;
  }

  @Override
  public int getRow() {
    return row == null ? 0 : Math.toIntExact(rowNumber);
  }

  @Override
  public @Nullable String getString(int column) throws SQLException {
    return getObject(column, String.class);
  }

  @Override
  public @Nullable String getNString(int column) throws SQLException {
    return getString(column);
  }

  @Override
  public @Nullable Object getObject(int column) throws SQLException {
    return getObject(column, Object.class);
  }

  @Override
  public <T> @Nullable T getObject(int column, Class<T> type) throws SQLException {
    return readValue(column, type, null);
  }

  private <T> @Nullable T readValue(int column, Class<T> target, @Nullable Calendar calendar)
      throws SQLException {
    JdbcType type = metadata.getColumn(column).type();
    if (row == null) {
      throw new SQLException("the result set is not on a row", "24000");
    }
    if (!ResultValue.isSupported(target)) {
      throw new SQLFeatureNotSupportedException("no conversion to " + target.getName());
    }
    String text = row[column - 1];
    wasNull = text == null;
    try {
      return text == null
          ? null
          : new ResultValue(text, type, sessionZone, LegacyDates.getZone(calendar))
              .convertTo(target);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException failure) {
      throw new SQLDataException(
          "the value '"
              + text
              + "' of column "
              + column
              + " cannot be read as "
              + target.getSimpleName()
              + ": "
              + failure.getMessage(),
          "22018",
          failure);
    }
  }

  @Override
  public @Nullable Reader getCharacterStream(int column) throws SQLException {
    String text = getString(column);
    return text == null ? null : new StringReader(text);
  }

  @Override
  public @Nullable InputStream getBinaryStream(int column) throws SQLException {
    byte[] bytes = getBytes(column);
    return bytes == null ? null : new ByteArrayInputStream(bytes);
  }

  @Override
  public boolean getBoolean(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Boolean.class), false);
  }

  @Override
  public byte getByte(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Byte.class), (byte) 0);
  }

  @Override
  public short getShort(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Short.class), (short) 0);
  }

  @Override
  public int getInt(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Integer.class), 0);
  }

  @Override
  public long getLong(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Long.class), 0L);
  }

  @Override
  public float getFloat(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Float.class), 0f);
  }

  @Override
  public double getDouble(int column) throws SQLException {
    return requireNonNullElse(getObject(column, Double.class), 0d);
  }

  @Override
  public @Nullable BigDecimal getBigDecimal(int column) throws SQLException {
    return getObject(column, BigDecimal.class);
  }

  @Override
  public byte @Nullable [] getBytes(int column) throws SQLException {
    return getObject(column, byte[].class);
  }

  @Override
  public @Nullable Date getDate(int column) throws SQLException {
    return getObject(column, Date.class);
  }

  @Override
  public @Nullable Timestamp getTimestamp(int column) throws SQLException {
    return getObject(column, Timestamp.class);
  }

  @Override
  public @Nullable Date getDate(int column, @Nullable Calendar calendar) throws SQLException {
    return readValue(column, Date.class, calendar);
  }

  @Override
  public @Nullable Time getTime(int column, @Nullable Calendar calendar) throws SQLException {
    return readValue(column, Time.class, calendar);
  }

  @Override
  public @Nullable Timestamp getTimestamp(int column, @Nullable Calendar calendar)
      throws SQLException {
    return readValue(column, Timestamp.class, calendar);
  }

  @Override
  public @Nullable Time getTime(int column) throws SQLException {
    return getObject(column, Time.class);
  }

  @Override
  public int getFetchDirection() {
    return FETCH_FORWARD;
  }

  @Override
  public boolean wasNull() {
    return wasNull;
  }

  @Override
  public int findColumn(String label) throws SQLException {
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      if (metadata.getColumnName(column).equalsIgnoreCase(label)) {
        return column;
      }
    }
    throw new SQLException("the result has no column '" + label + "'", "42S22");
  }

  @Override
  public ResultSetMetaData getMetaData() {
    return metadata;
  }

  @Override
  public @Nullable Statement getStatement() {
    return statement;
  }

  @Override
  public int getType() {
    return TYPE_FORWARD_ONLY;
  }

  @Override
  public int getConcurrency() {
    return CONCUR_READ_ONLY;
  }

  @Override
  public boolean rowDeleted() {
    return false;
  }

  @Override
  public boolean rowInserted() {
    return false;
  }

  @Override
  public boolean rowUpdated() {
    return false;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    row = null;
    try {
      result.close();
    } catch (IOException failure) {
      throw new SQLException(failure);
    }
  }
}
