package io.willow.tests.tpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The TPC benchmarks, with Trino's data generators and the query texts of Spark's test suite. */
enum TpcSuite {
  TPCH("tpch"),
  TPCDS("tpcds");

  private static final int ROWS_PER_FILE = 1_500_000;

  /** {@code columns} maps names to DuckDB types; {@code rows} generates one file's rows as text. */
  record TableGenerator(
      String name,
      Map<String, String> columns,
      int fileCount,
      IntFunction<Stream<List<String>>> rows) {}

  private final String resourceDirectory;

  TpcSuite(String resourceDirectory) {
    this.resourceDirectory = resourceDirectory;
  }

  /** Returns the queries by name. Four TPC-DS queries have two parts, such as q14a and q14b. */
  Map<String, String> readQueries() {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= 99; number++) {
      for (String name : List.of("q" + number, "q" + number + "a", "q" + number + "b")) {
        try (InputStream text =
            TpcSuite.class.getResourceAsStream("/" + resourceDirectory + "/" + name + ".sql")) {
          if (text != null) {
            queries.put(name, amendQuery(new String(text.readAllBytes(), UTF_8)));
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return queries;
  }

  /** Every engine gets the same amended text. */
  private static String amendQuery(String query) {
    return query
        // The generator follows a later version of the specification, which renamed a column.
        .replace("c_last_review_date", "c_last_review_date_sk")
        // At tiny scales q12 and q90 divide by zero, which is an error in Spark but not in DuckDB.
        .replace("sum(sum(ws_ext_sales_price))", "sum(nullif(sum(ws_ext_sales_price), 0))")
        .replace("cast(pmc AS", "cast(nullif(pmc, 0) AS")
        // DuckDB's concat skips NULL arguments, and Spark's returns NULL.
        .replace("concat(c_last_name, ', ', c_first_name)", "c_last_name || ', ' || c_first_name")
        // DuckDB rounds in q54's cast to INT, and Spark truncates.
        .replace("cast((revenue / 50) AS INT)", "cast(floor(revenue / 50) AS INT)")
        // q49 ranks quotients. Rounded decimal quotients have ties that DuckDB's doubles lack.
        .replace("AS DECIMAL(15, 4)) /\n", "AS DOUBLE) /\n");
  }

  List<TableGenerator> listTables(double scale) {
    return this == TPCH
        ? TpchTable.getTables().stream().map(table -> describeTpchTable(table, scale)).toList()
        : Table.getBaseTables().stream()
            .filter(table -> table != Table.DBGEN_VERSION)
            .map(table -> describeTpcdsTable(table, scale))
            .toList();
  }

  private static TableGenerator describeTpchTable(TpchTable<?> table, double scale) {
    Map<String, String> columns = new LinkedHashMap<>();
    table
        .getColumns()
        .forEach(
            column ->
                columns.put(
                    column.getColumnName(),
                    switch (column.getType().getBase()) {
                      case IDENTIFIER -> "BIGINT";
                      case DOUBLE -> "DECIMAL(15, 2)";
                      default -> column.getType().getBase().name();
                    }));
    boolean isLarge = List.of("lineitem", "orders", "partsupp").contains(table.getTableName());
    int fileCount = isLarge ? (int) Math.ceil(scale) : 1;
    return new TableGenerator(
        table.getTableName(),
        columns,
        fileCount,
        file ->
            StreamSupport.stream(
                    table.createGenerator(scale, file + 1, fileCount).spliterator(), false)
                .map(row -> Arrays.asList(row.toLine().split("\\|"))));
  }

  private static TableGenerator describeTpcdsTable(Table table, double scale) {
    Map<String, String> columns = new LinkedHashMap<>();
    Arrays.stream(table.getColumns())
        .forEach(column -> columns.put(column.getName(), formatType(column.getType())));
    Session session = Session.getDefaultSession().withScale(scale).withTable(table);
    int fileCount = 1 + (int) (session.getScaling().getRowCount(table) / ROWS_PER_FILE);
    return new TableGenerator(
        table.getName(),
        columns,
        fileCount,
        file ->
            StreamSupport.stream(
                    Results.constructResults(
                            table, session.withParallelism(fileCount).withChunkNumber(file + 1))
                        .spliterator(),
                    false)
                .map(List::getFirst));
  }

  private static String formatType(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "INTEGER";
      case DECIMAL ->
          "DECIMAL("
              + type.getPrecision().orElseThrow()
              + ", "
              + type.getScale().orElseThrow()
              + ")";
      default -> type.getBase().name();
    };
  }
}
