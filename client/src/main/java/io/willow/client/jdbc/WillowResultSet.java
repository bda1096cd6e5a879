package io.willow.client.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.ColumnInfo;
import io.willow.api.Json;
import io.willow.api.QueryResult;
import io.willow.client.ResultRows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A forward-only result set that holds one row at a time. */
public final class WillowResultSet extends BaseResultSet {
  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.of(
          String.class, text -> text,
          Boolean.class,
              text ->
                  text.equals("true")
                      || (!text.equals("false") && new BigDecimal(text).signum() != 0),
          Byte.class, text -> new BigDecimal(text).toBigInteger().byteValueExact(),
          Short.class, text -> new BigDecimal(text).toBigInteger().shortValueExact(),
          Integer.class, text -> new BigDecimal(text).toBigInteger().intValueExact(),
          Long.class, text -> new BigDecimal(text).toBigInteger().longValueExact(),
          LocalDate.class, LocalDate::parse,
          LocalDateTime.class, text -> LocalDateTime.parse(text.replace(' ', 'T')));

  private final QueryResult result;
  private final ResultRows rows;
  private final WillowResultSetMetaData metadata;
  private final @Nullable Statement statement;
  private long remainingRowCount;
  private @Nullable String @Nullable [] row;
  private boolean wasNull;
  private boolean closed;

  WillowResultSet(QueryResult result, long maxRows, @Nullable Statement statement) {
    this.result = result;
    this.rows = new ResultRows(result);
    this.metadata = new WillowResultSetMetaData(result.columns());
    this.remainingRowCount = maxRows;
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
    row = remainingRowCount-- > 0 ? rows.readRow() : null;
    return row != null;
  }

  @Override
  public @Nullable String getString(int column) throws SQLException {
    metadata.getColumn(column);
    if (row == null) {
      throw new SQLException("the result set is not on a row", "24000");
    }
    String text = row[column - 1];
    wasNull = text == null;
    return text;
  }

  @Override
  public @Nullable Object getObject(int column) throws SQLException {
    return parseValue(column, metadata.getColumn(column).type().parser);
  }

  @Override
  public <T> @Nullable T getObject(int column, Class<T> type) throws SQLException {
    Function<String, Object> parser = PARSERS.get(type);
    if (parser == null) {
      parser =
          Arrays.stream(JdbcType.values())
              .filter(candidate -> candidate.javaClass == type)
              .findFirst()
              .orElseThrow(
                  () -> new SQLFeatureNotSupportedException("no conversion to " + type.getName()))
              .parser;
    }
    return type.cast(parseValue(column, parser));
  }

  private @Nullable Object parseValue(int column, Function<String, Object> parser)
      throws SQLException {
    String text = getString(column);
    try {
      return text == null ? null : parser.apply(text);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException failure) {
      throw new SQLDataException(
          "the value '" + text + "' of column " + column + " does not fit the requested type",
          "22018",
          failure);
    }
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
