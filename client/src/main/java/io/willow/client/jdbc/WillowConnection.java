package io.willow.client.jdbc;

import io.willow.client.WillowClient;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A connection has no server-side state. Every statement commits by itself. */
public final class WillowConnection extends BaseConnection {
  final WillowClient client;
  final Set<Statement> openStatements = ConcurrentHashMap.newKeySet();
  private final String url;
  private volatile boolean closed;

  WillowConnection(String url, WillowClient client) {
    this.url = url;
    this.client = client;
  }

  @Override
  public Statement createStatement() throws SQLException {
    return prepareStatement("");
  }

  @Override
  public Statement createStatement(int type, int concurrency) throws SQLException {
    return prepareStatement("", type, concurrency);
  }

  @Override
  public PreparedStatement prepareStatement(String sql) throws SQLException {
    if (closed) {
      throw new SQLException("the connection is closed", "08003");
    }
    WillowStatement statement = new WillowStatement(this, sql);
    openStatements.add(statement);
    return statement;
  }

  @Override
  public PreparedStatement prepareStatement(String sql, int type, int concurrency)
      throws SQLException {
    if (type != ResultSet.TYPE_FORWARD_ONLY || concurrency != ResultSet.CONCUR_READ_ONLY) {
      throw new SQLFeatureNotSupportedException("result sets are forward-only and read-only");
    }
    return prepareStatement(sql);
  }

  @Override
  public DatabaseMetaData getMetaData() {
    return new WillowDatabaseMetaData(this, url);
  }

  @Override
  public void setAutoCommit(boolean autoCommit) throws SQLException {
    if (!autoCommit) {
      throw new SQLFeatureNotSupportedException("every statement commits by itself");
    }
  }

  @Override
  public boolean getAutoCommit() {
    return true;
  }

  @Override
  public int getTransactionIsolation() {
    return TRANSACTION_NONE;
  }

  @Override
  public void setReadOnly(boolean readOnly) {
    // JDBC defines this as a hint.
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getCatalog() {
    return "";
  }

  @Override
  public String getSchema() {
    return "";
  }

  @Override
  public boolean isValid(int timeoutSeconds) {
    return !closed;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    for (Statement statement : openStatements) {
      statement.close();
    }
  }
}
