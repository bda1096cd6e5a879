package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The independent writer and reader that files are checked against. */
public final class DuckDb {
  private DuckDb() {}

  /** Runs {@code sql}, and returns the first value of its result, if it has one. */
  public static String execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 2; SET autoinstall_known_extensions = false");
      if (!statement.execute(sql)) {
        return null;
      }
      try (ResultSet result = statement.getResultSet()) {
        return result.next() ? result.getString(1) : null;
      }
    }
  }

  /** Asserts that two tables have the same rows in the same order. */
  public static void assertSameRows(String actualTable, String expectedTable) throws SQLException {
    String firstDifference =
        execute(
            """
            SELECT concat(left(a::VARCHAR, 900), ' <> ', left(e::VARCHAR, 900))
            FROM %s a POSITIONAL JOIN %s e WHERE a IS DISTINCT FROM e LIMIT 1
            """
                .formatted(actualTable, expectedTable));
    assertThat(firstDifference).isNull();
    assertThat(execute("SELECT count(*) FROM " + actualTable))
        .isEqualTo(execute("SELECT count(*) FROM " + expectedTable));
  }
}
