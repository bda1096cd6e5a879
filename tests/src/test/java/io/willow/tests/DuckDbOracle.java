package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.duckdb.DuckDBConnection;

/**
 * Gives a cluster and an in-process DuckDB the same tables, and compares their results. Where the
 * dialects differ, a block comment that starts with {@code duckdb} holds SQL that only DuckDB runs.
 */
public final class DuckDbOracle implements AutoCloseable {
  private final TestCluster cluster;
  private final Connection connection;

  public DuckDbOracle(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    this.connection = DriverManager.getConnection("jdbc:duckdb:");
    executeSql("SET autoinstall_known_extensions = false");
    executeSql("SET threads = 4");
    executeSql("SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
  }

  public Connection getConnection() {
    return connection;
  }

  public void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Writes the result of a DuckDB query to a Parquet file and names it in both engines. */
  public Path createTable(String name, String duckDbQuery) throws SQLException {
    Path file = cluster.getFilesDirectory().resolve(name + "-" + UUID.randomUUID() + ".parquet");
    executeSql("COPY (" + duckDbQuery + ") TO '" + file + "' (FORMAT parquet, COMPRESSION zstd)");
    executeSql("CREATE OR REPLACE VIEW " + name + " AS FROM '" + file + "'");
    cluster.attachTable(name, file);
    return file;
  }

  /** Commits {@code query} as a table and compares it with DuckDB's result as a multiset. */
  public void assertQueryMatches(String query) throws SQLException {
    String table = "result_" + UUID.randomUUID().toString().replace("-", "");
    assertThat(cluster.runJobs("CREATE TABLE " + table + " AS " + query).jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertTableMatches(table, query);
    cluster.queryRows("DROP TABLE " + table);
  }

  /** Compares multisets of rows. DuckDB's sums depend on order, so doubles compare as floats. */
  public void assertTableMatches(String table, String duckDbQuery) throws SQLException {
    loadRows("expected", duckDbQuery);
    loadRows("actual", "FROM '" + cluster.exportTable(table) + "/*.parquet'");
    assertThat(
            queryRows(
                "(SELECT 'missing', * FROM (FROM expected EXCEPT ALL FROM actual) LIMIT 5) UNION"
                    + " ALL (SELECT 'unexpected', * FROM (FROM actual EXCEPT ALL FROM expected)"
                    + " LIMIT 5)"))
        .as(duckDbQuery)
        .isEmpty();
  }

  /** Returns DuckDB's rows as text, with null for NULL. Calls may run concurrently. */
  public List<List<String>> queryRows(String query) throws SQLException {
    try (Connection session = connection.unwrap(DuckDBConnection.class).duplicate();
        Statement statement = session.createStatement();
        ResultSet result = statement.executeQuery(expandComments(query))) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static String expandComments(String query) {
    return query.replaceAll("/\\*duckdb (.*?)\\*/", "$1");
  }

  private void loadRows(String table, String query) throws SQLException {
    executeSql("CREATE OR REPLACE TABLE " + table + " AS " + expandComments(query));
    for (List<String> column : queryRows("DESCRIBE " + table)) {
      if (column.get(1).equals("DOUBLE")) {
        executeSql(
            "ALTER TABLE "
                + table
                + " ALTER \""
                + column.getFirst().replace("\"", "\"\"")
                + "\" TYPE FLOAT");
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
