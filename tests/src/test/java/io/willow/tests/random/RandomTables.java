package io.willow.tests.random;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;

/** Tables of one schema and several sizes, with random cardinalities, hot keys and NULLs. */
final class RandomTables {
  record Table(String name, int rowCount) {}

  /** A column and its DuckDB definition, in which {@code #} is a random natural number. */
  record Definition(String name, ValueType type, String template) {}

  static final List<Table> TABLES =
      List.of(
          new Table("t0", 0),
          new Table("t7", 7),
          new Table("t60", 60),
          new Table("t400", 400),
          new Table("t5000", 5000),
          new Table("t60000", 60_000));

  /** The columns that follow the unique {@code id}. */
  static final List<Definition> DEFINITIONS =
      List.of(
          new Definition("flag", ValueType.BOOLEAN, "# % 2 = 0"),
          new Definition("small", ValueType.INTEGER, "CAST(# % 100 - 3 AS SMALLINT)"),
          new Definition("num", ValueType.INTEGER, "CAST(# - 3 AS INTEGER)"),
          new Definition("big", ValueType.INTEGER, "IF(# % 7 = 6, # * -100000007, #)"),
          new Definition("price", ValueType.DECIMAL, "CAST((# - 3) * 0.25 AS DECIMAL(12, 2))"),
          new Definition(
              "wide",
              ValueType.DECIMAL,
              "CAST(CAST(# - 3 AS INTEGER) * IF(# % 7 = 6, 1000000000000000.0001, 0.125) AS"
                  + " DECIMAL(26, 4))"),
          new Definition("score", ValueType.DOUBLE, "(# - 3) / 8"),
          new Definition("ratio", ValueType.DOUBLE, "CAST(# % 1000 / 4 AS FLOAT)"),
          new Definition(
              "tag",
              ValueType.STRING,
              "['', 'a', 'ab', 'B', 'b ', 'é', '12', 'abcdefghijkl'][# % 8 + 1] || IF(# < 8, '',"
                  + " CAST(# AS VARCHAR))"),
          new Definition(
              "url",
              ValueType.STRING,
              "'abcdefghijkl' || repeat('/é', IF(# % 97 = 96, 700, # % 20)) || #"),
          new Definition("dt", ValueType.DATE, "DATE '1969-12-28' + CAST(# AS INTEGER)"),
          new Definition(
              "ts",
              ValueType.TIMESTAMP,
              "make_timestamp((# - 3) * 21600000000 + # % 3 * 1500001)"));

  private RandomTables() {}

  static void createAll(TestCluster cluster, DuckDbOracle oracle, Choices choices)
      throws IOException, SQLException {
    for (Table table : TABLES) {
      StringJoiner columns = new StringJoiner(", ").add("id");
      DEFINITIONS.forEach(definition -> columns.add(defineColumn(definition, choices)));
      oracle.executeSql(
          "CREATE TABLE %s AS SELECT %s FROM range(%d) AS r(id)"
              .formatted(table.name(), columns, table.rowCount()));
      Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve(table.name()));
      int fileCount = choices.nextInt(1, 3);
      for (int file = 0; file < fileCount; file++) {
        oracle.executeSql(
            "COPY (FROM %s WHERE id * %d // %d = %d) TO '%s' (ROW_GROUP_SIZE 4096)"
                .formatted(
                    table.name(),
                    fileCount,
                    table.rowCount(),
                    file,
                    directory.resolve(file + ".parquet")));
      }
      cluster.attachTable(table.name(), directory);
    }
  }

  private static String defineColumn(Definition definition, Choices choices) {
    int salt = choices.nextInt(0, 1_000_000);
    int nullPercent = choices.pickOne(List.of(0, 0, 3, 20, 70));
    int hotPercent = choices.pickOne(List.of(0, 0, 40));
    int cardinality = choices.pickOne(List.of(3, 10, 10, 100, 20_000));
    String number =
        "IF(hash(id || 'hot%1$d') %% 100 < %2$d, 1, CAST(hash(id || 'value%1$d') %% %3$d AS BIGINT))"
            .formatted(salt, hotPercent, cardinality);
    return "IF(hash(id || 'null%d') %% 100 < %d, NULL, %s) AS %s"
        .formatted(
            salt, nullPercent, definition.template().replace("#", number), definition.name());
  }
}
