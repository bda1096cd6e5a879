package io.willow.tests.tpc;

import static java.util.stream.Collectors.joining;

import io.willow.tests.tpc.TpcSuite.TableGenerator;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Writes a TPC suite in the workload format of the benchmark kit. */
public final class TpcWorkload {
  private TpcWorkload() {}

  /** Takes {@code tpch} or {@code tpcds}, the scale factor and the output directory. */
  public static void main(String[] arguments) throws IOException, SQLException {
    writeWorkload(
        TpcSuite.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
        Double.parseDouble(arguments[1]),
        Path.of(arguments[2]));
  }

  static void writeWorkload(TpcSuite suite, double scale, Path directory)
      throws IOException, SQLException {
    Path tables = directory.resolve("tables");
    List<Runnable> fileWriters = new ArrayList<>();
    for (TableGenerator table : suite.listTables(scale)) {
      Path tableDirectory = Files.createDirectories(tables.resolve(table.name()));
      IntStream.range(0, table.fileCount())
          .forEach(file -> fileWriters.add(() -> writeFile(table, file, tableDirectory)));
    }
    fileWriters.parallelStream().forEach(Runnable::run);
    Path jobs = Files.createDirectories(directory.resolve("jobs"));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (TableGenerator table : suite.listTables(scale)) {
        statement.execute(defineView(tables.resolve(table.name())));
      }
      for (Map.Entry<String, String> query : suite.readQueries().entrySet()) {
        Files.writeString(
            jobs.resolve(query.getKey() + ".sql"),
            "CREATE TABLE "
                + query.getKey()
                + " AS\n"
                + toJobQuery(toPortableSql(query.getValue()), statement));
      }
    }
  }

  static String defineView(Path tableDirectory) {
    return "CREATE VIEW "
        + tableDirectory.getFileName()
        + " AS FROM '"
        + tableDirectory
        + "/*.parquet'";
  }

  /** Renames the aliases that DuckDB cannot parse: backquoted ones and its reserved words. */
  static String toPortableSql(String query) {
    String[] parts = query.split("`", -1);
    for (int index = 1; index < parts.length; index += 2) {
      parts[index] = "quoted_" + parts[index].replaceAll("\\W", "_");
    }
    return String.join("", parts).replaceAll("(?i)\\b(at|returns)\\b", "$1_alias");
  }

  /** Many queries leave the order of ties open, so every column becomes a further sort key. */
  static String addTotalOrder(String query, int columnCount) {
    String ordinals =
        IntStream.rangeClosed(1, columnCount).mapToObj(Integer::toString).collect(joining(", "));
    String outerQuery = query;
    while (outerQuery.contains("(")) {
      outerQuery = outerQuery.replaceAll("\\([^()]*\\)", "");
    }
    String keys =
        (outerQuery.toUpperCase(Locale.ROOT).contains("ORDER BY") ? "\n, " : "\nORDER BY ")
            + ordinals;
    return query.strip().replaceFirst("(?i)(\\s+LIMIT \\d+)?$", keys + "$0");
  }

  /** Gives the query a total order, and distinct column names that are equal in all engines. */
  private static String toJobQuery(String query, Statement duckDb) throws SQLException {
    List<String> names = new ArrayList<>();
    try (ResultSet columns = duckDb.executeQuery("DESCRIBE " + query)) {
      while (columns.next()) {
        names.add(columns.getString(1).toLowerCase(Locale.ROOT));
      }
    }
    String orderedQuery = addTotalOrder(query, names.size());
    if (names.stream().filter(name -> name.matches("\\w+")).distinct().count() == names.size()) {
      return orderedQuery;
    }
    return IntStream.range(0, names.size())
        .mapToObj(index -> "c" + index)
        .collect(joining(", ", "SELECT * FROM (\n" + orderedQuery + ") AS result(", ")\n"));
  }

  private static void writeFile(TableGenerator table, int file, Path directory) {
    Path text = directory.resolve(file + ".csv");
    String columns =
        table.columns().entrySet().stream()
            .map(column -> column.getKey() + ": '" + column.getValue() + "'")
            .collect(joining(", "));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      try (Writer writer = Files.newBufferedWriter(text)) {
        for (Iterator<List<String>> rows = table.rows().apply(file).iterator(); rows.hasNext(); ) {
          writer.write(
              rows.next().stream()
                  .map(value -> Objects.toString(value, ""))
                  .collect(joining("|", "", "\n")));
        }
      }
      // One thread keeps row group boundaries deterministic.
      statement.execute("SET threads = 1");
      statement.execute(
          "COPY (FROM read_csv('%s', delim = '|', auto_detect = false, columns = {%s})) TO '%s' (COMPRESSION zstd)"
              .formatted(text, columns, directory.resolve("part-%05d.parquet".formatted(file))));
      Files.delete(text);
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("Cannot write file " + file + " of " + table.name(), e);
    }
  }
}
