package io.willow.tests.tpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import io.willow.tests.tpc.TpcSuite.TableGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares every TPC-H and TPC-DS query with DuckDB, rows in order, on tiny generated tables. For a
 * full-scale run, {@code willow.tpc.directory} names the parent of the {@link TpcWorkload}
 * directories {@code tpch} and {@code tpcds}, and {@code willow.tpc.worker-memory} sizes the
 * workers.
 */
class TpcTest {
  private static final double TINY_SCALE = 0.02;
  private static final String WORKLOAD_DIRECTORY = System.getProperty("willow.tpc.directory");
  private static final String WORKER_MEMORY =
      System.getProperty("willow.tpc.worker-memory", "256m");

  /**
   * A decimal quotient keeps at least 6 fractional digits, and queries multiply it by up to 100.
   */
  private static final double QUOTIENT_TOLERANCE = 1e-4;

  private static final TestCluster cluster =
      WORKLOAD_DIRECTORY == null
          ? TestCluster.getShared()
          : TestCluster.start(
              "--workers",
              "4",
              "--worker-cores",
              "4",
              "--worker-memory",
              WORKER_MEMORY,
              "--allow-path",
              WORKLOAD_DIRECTORY);
  @AutoClose private DuckDbOracle oracle;

  @TestFactory
  Stream<DynamicTest> tpchMatchesDuckDb() throws IOException, SQLException {
    return createTests(TpcSuite.TPCH, 22);
  }

  @TestFactory
  Stream<DynamicTest> tpcdsMatchesDuckDb() throws IOException, SQLException {
    return createTests(TpcSuite.TPCDS, 103);
  }

  private Stream<DynamicTest> createTests(TpcSuite suite, int queryCount)
      throws IOException, SQLException {
    Path directory =
        (WORKLOAD_DIRECTORY == null ? cluster.getFilesDirectory() : Path.of(WORKLOAD_DIRECTORY))
            .resolve(suite.name().toLowerCase(Locale.ROOT));
    if (WORKLOAD_DIRECTORY == null) {
      TpcWorkload.writeWorkload(suite, TINY_SCALE, directory);
    }
    oracle = new DuckDbOracle(cluster);
    for (TableGenerator table : suite.listTables(TINY_SCALE)) {
      Path tableDirectory = directory.resolve("tables", table.name());
      cluster.attachTable(table.name(), tableDirectory);
      oracle.executeSql(TpcWorkload.defineView(tableDirectory));
    }
    Map<String, String> queries = suite.readQueries();
    assertThat(queries).hasSize(queryCount);
    return queries.entrySet().stream()
        .map(
            query ->
                dynamicTest(
                    query.getKey(), () -> assertResultsMatch(query.getKey(), query.getValue())));
  }

  private void assertResultsMatch(String name, String originalQuery) throws SQLException {
    List<List<String>> columns =
        oracle.queryRows("DESCRIBE " + TpcWorkload.toPortableSql(originalQuery));
    String query = TpcWorkload.addTotalOrder(originalQuery, columns.size());
    List<List<String>> expected = oracle.queryRows(TpcWorkload.toPortableSql(query));
    List<List<String>> actual = assertDoesNotThrow(() -> cluster.queryRows(query), name);
    assertThat(actual.size()).as("%s row count", name).isEqualTo(expected.size());
    for (int row = 0; row < expected.size(); row++) {
      for (int column = 0; column < columns.size(); column++) {
        assertThat(
                matches(
                    columns.get(column).get(1),
                    expected.get(row).get(column),
                    actual.get(row).get(column)))
            .as("%s row %d: expected %s, got %s", name, row, expected.get(row), actual.get(row))
            .isTrue();
      }
    }
  }

  private static boolean matches(String duckDbType, String expected, String actual) {
    if (expected == null || actual == null || expected.equals(actual)) {
      return Objects.equals(expected, actual);
    }
    // DuckDB divides and averages decimals as doubles.
    return duckDbType.equals("DOUBLE")
        ? Math.abs(Double.parseDouble(expected) - Double.parseDouble(actual)) <= QUOTIENT_TOLERANCE
        : duckDbType.startsWith("DECIMAL")
            && new BigDecimal(expected).compareTo(new BigDecimal(actual)) == 0;
  }
}
