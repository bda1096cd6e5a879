package io.willow.client.jdbc;

import io.willow.api.ApiException;
import io.willow.api.RunIds;
import io.willow.client.ClientThreads;
import io.willow.client.jdbc.ParameterizedSql.BoundSql;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs scripts in its connection's session. Only {@link #cancel} may be called concurrently. */
public class WillowStatement extends BasePreparedStatement {
  private static final int CANCEL_RETRY_MILLIS = 100;

  /**
   * One execution. {@code completion} ends with the request, and is timed out by the query timeout.
   */
  private record Execution(String requestId, CompletableFuture<Boolean> completion) {}

  final WillowConnection connection;
  final List<BoundSql> batch = new ArrayList<>();
  private volatile @Nullable Execution execution;
  private volatile boolean isBatchCancelled;
  private @Nullable ResultSet resultSet;
  private int updateCount = -1;
  private int maxRows;
  private int timeoutSeconds;

  WillowStatement(WillowConnection connection) {
    this.connection = connection;
  }

  boolean executeScript(BoundSql script) throws SQLException {
    if (isClosed()) {
      throw new SQLException("the statement is closed");
    }
    discardResult();
    Execution current = new Execution(RunIds.generateId(), new CompletableFuture<>());
    execution = current;
    if (timeoutSeconds > 0) {
      var unused =
          current
              .completion
              .orTimeout(timeoutSeconds, TimeUnit.SECONDS)
              .exceptionallyAsync(timeout -> cancelExecution(current), ClientThreads.EXECUTOR);
    }
    try {
      JdbcSession.Result result =
          SqlExceptions.callClient(
              () ->
                  connection.session.executeScript(
                      current.requestId, script.sql(), script.parameters()));
      resultSet =
          new WillowResultSet(
              result.rows(), result.zone(), maxRows == 0 ? Long.MAX_VALUE : maxRows, this);
      if (result.rows().columns().isEmpty()) {
        discardResult();
        updateCount = 0;
      }
      return resultSet != null;
    } catch (SQLException failure) {
      // Only a cancelled job is known not to have committed.
      if (current.completion.isCompletedExceptionally()
          && failure.getCause() instanceof ApiException error
          && error.getKind() == ApiException.Kind.CONFLICT) {
        throw new SQLTimeoutException(
            "the statement exceeded its timeout of " + timeoutSeconds + " s: " + error.getMessage(),
            "HYT00",
            failure);
      }
      throw failure;
    } finally {
      execution = null;
      current.completion.complete(true);
    }
  }

  /**
   * Repeats the cancellation until the request ends, because a script submits its jobs one by one.
   */
  private boolean cancelExecution(Execution target) {
    while (target.equals(execution)) {
      try {
        connection.client.cancelRun(target.requestId);
      } catch (ApiException notSubmittedOrUnavailable) {
        // The request itself reports a lasting failure.
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CANCEL_RETRY_MILLIS));
    }
    return true;
  }

  @Override
  public void cancel() {
    isBatchCancelled = true;
    Execution current = execution;
    if (current != null) {
      ClientThreads.EXECUTOR.execute(() -> cancelExecution(current));
    }
  }

  ResultSet requireResultSet() throws SQLException {
    if (resultSet == null) {
      throw new SQLException("the statement ran but has no result set; use executeUpdate");
    }
    return resultSet;
  }

  int requireUpdateCount() throws SQLException {
    if (resultSet != null) {
      discardResult();
      throw new SQLException("the statement has a result set; use executeQuery");
    }
    return updateCount;
  }

  @Override
  public boolean execute(String sql) throws SQLException {
    return executeScript(new BoundSql(sql, Map.of()));
  }

  @Override
  public ResultSet executeQuery(String sql) throws SQLException {
    execute(sql);
    return requireResultSet();
  }

  @Override
  public int executeUpdate(String sql) throws SQLException {
    execute(sql);
    return requireUpdateCount();
  }

  @Override
  public long executeLargeUpdate(String sql) throws SQLException {
    return executeUpdate(sql);
  }

  @Override
  public void addBatch(String sql) {
    batch.add(new BoundSql(sql, Map.of()));
  }

  @Override
  public void clearBatch() {
    batch.clear();
  }

  /** Each statement commits by itself, and the first failure ends the batch. */
  @Override
  public int[] executeBatch() throws SQLException {
    int[] counts = new int[batch.size()];
    int index = 0;
    isBatchCancelled = false;
    try {
      for (; index < counts.length; index++) {
        if (isBatchCancelled) {
          throw new SQLException("the batch was cancelled", "HY008");
        }
        executeScript(batch.get(index));
        requireUpdateCount();
        counts[index] = SUCCESS_NO_INFO;
      }
      return counts;
    } catch (SQLException failure) {
      throw new BatchUpdateException(
          failure.getMessage(), failure.getSQLState(), Arrays.copyOf(counts, index), failure);
    } finally {
      batch.clear();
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
  public void setMaxRows(int maxRows) throws SQLException {
    this.maxRows = requireNonNegative(maxRows, "maxRows");
  }

  @Override
  public int getQueryTimeout() {
    return timeoutSeconds;
  }

  @Override
  public void setQueryTimeout(int seconds) throws SQLException {
    timeoutSeconds = requireNonNegative(seconds, "seconds");
  }

  static int requireNonNegative(int value, String name) throws SQLException {
    if (value < 0) {
      throw new SQLException(name + " must not be negative, got " + value, "HY024");
    }
    return value;
  }

  @Override
  public int getResultSetType() {
    return ResultSet.TYPE_FORWARD_ONLY;
  }

  @Override
  public int getResultSetConcurrency() {
    return ResultSet.CONCUR_READ_ONLY;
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
    cancel();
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
