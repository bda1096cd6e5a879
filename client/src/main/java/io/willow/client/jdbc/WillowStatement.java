package io.willow.client.jdbc;

import static java.util.Objects.requireNonNull;

import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.RunIds;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement, or a prepared statement without parameters. */
public final class WillowStatement extends BasePreparedStatement {
  private final WillowConnection connection;
  private final String preparedSql;
  private volatile @Nullable String runningQueryId;
  private @Nullable ResultSet resultSet;
  private int updateCount = -1;
  private int maxRows;

  WillowStatement(WillowConnection connection, String preparedSql) {
    this.connection = connection;
    this.preparedSql = preparedSql;
  }

  @Override
  public boolean execute(String sql) throws SQLException {
    if (isClosed()) {
      throw new SQLException("the statement is closed");
    }
    discardResult();
    QueryRequest request = new QueryRequest(RunIds.generateId(), sql, Map.of());
    runningQueryId = request.id();
    try {
      QueryResult result = SqlExceptions.callClient(() -> connection.client.executeQuery(request));
      resultSet = new WillowResultSet(result, maxRows == 0 ? Long.MAX_VALUE : maxRows, this);
      if (result.columns().isEmpty()) {
        discardResult();
        updateCount = 0;
      }
      return resultSet != null;
    } finally {
      runningQueryId = null;
    }
  }

  @Override
  public boolean execute() throws SQLException {
    return execute(preparedSql);
  }

  @Override
  public ResultSet executeQuery(String sql) throws SQLException {
    if (!execute(sql)) {
      throw new SQLException("the statement ran but has no result set; use executeUpdate");
    }
    return requireNonNull(resultSet);
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return executeQuery(preparedSql);
  }

  @Override
  public int executeUpdate(String sql) throws SQLException {
    if (execute(sql)) {
      throw new SQLException("the statement has a result set; use executeQuery");
    }
    return updateCount;
  }

  @Override
  public int executeUpdate() throws SQLException {
    return executeUpdate(preparedSql);
  }

  @Override
  public void cancel() throws SQLException {
    String queryId = runningQueryId;
    if (queryId != null) {
      SqlExceptions.callClient(
          () ->
              connection.client.cancelJob(connection.client.getRun(queryId, 0).jobs().get(0).id()));
    }
  }

  @Override
  public @Nullable ResultSet getResultSet() {
    return resultSet;
  }

  @Override
  public int getUpdateCount() {
    return updateCount;
  }

  @Override
  public long getLargeUpdateCount() {
    return updateCount;
  }

  @Override
  public boolean getMoreResults() throws SQLException {
    discardResult();
    return false;
  }

  @Override
  public int getMaxRows() {
    return maxRows;
  }

  @Override
  public void setMaxRows(int maxRows) {
    this.maxRows = maxRows;
  }

  @Override
  public int getQueryTimeout() {
    return 0;
  }

  @Override
  public void setQueryTimeout(int seconds) throws SQLException {
    if (seconds != 0) {
      super.setQueryTimeout(seconds);
    }
  }

  @Override
  public Connection getConnection() {
    return connection;
  }

  @Override
  public boolean isClosed() {
    return !connection.openStatements.contains(this);
  }

  @Override
  public void close() throws SQLException {
    connection.openStatements.remove(this);
    discardResult();
  }

  private void discardResult() throws SQLException {
    if (resultSet != null) {
      resultSet.close();
    }
    resultSet = null;
    updateCount = -1;
  }
}
