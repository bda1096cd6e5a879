package io.willow.tests.random;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the statements that change one table, and tracks its columns. */
final class StatementGenerator {
  private final Choices choices;
  private final String table;

  /** The INT columns that statements add, rename and drop. */
  private final List<String> extraColumns = new ArrayList<>(List.of("x0"));

  private final String partitioning;

  StatementGenerator(Choices choices, String table, boolean allowsTransforms) {
    this.choices = choices;
    this.table = table;
    partitioning =
        choices.pickOne(
            allowsTransforms
                ? List.of("", "p", "s", "bucket(3, k)", "p, truncate(1, s)")
                : List.of("", "p"));
  }

  String generateCreate(String format) {
    return "CREATE TABLE %s (k INT, s STRING, n STRUCT<a: INT, b: STRING>, x0 INT, p INT) USING %s %s"
        .formatted(
            table, format, partitioning.isEmpty() ? "" : "PARTITIONED BY (" + partitioning + ")");
  }

  /** Returns a query with one text for each row of the table. */
  String generateCheck() {
    return "SELECT CAST(struct(" + String.join(", ", listColumns()) + ") AS STRING) FROM " + table;
  }

  String generateStatement() {
    return switch (choices.nextInt(0, 13)) {
      case 0, 1, 2 -> "INSERT INTO " + table + " BY NAME " + generateRows();
      case 3 -> "INSERT OVERWRITE " + table + " BY NAME " + generateRows();
      case 4, 5 -> "DELETE FROM " + table + " t WHERE " + generateFilter();
      case 6, 7 ->
          "UPDATE "
              + table
              + " t SET "
              + generateAssignments(List.of("t"))
              + " WHERE "
              + generateFilter();
      case 8, 9 -> generateAlter();
      default -> generateMerge();
    };
  }

  private List<String> listColumns() {
    return Stream.concat(Stream.of("k", "s", "n", "p"), extraColumns.stream()).toList();
  }

  private String generateRows() {
    List<String> columns = listColumns();
    return "SELECT * FROM VALUES "
        + repeatText(
            choices.nextInt(1, 6),
            () -> columns.stream().map(this::generateConstant).collect(joining(", ", "(", ")")))
        + " AS v("
        + String.join(", ", columns)
        + ")";
  }

  private static String repeatText(int count, Supplier<String> generator) {
    return IntStream.range(0, count).mapToObj(_ -> generator.get()).collect(joining(", "));
  }

  private String generateConstant(String column) {
    return switch (column) {
      case "s" -> choices.pickOne(List.of("'a'", "'ab'", "'b/c'", "''", "CAST(NULL AS STRING)"));
      case "n" ->
          choices.nextBoolean(20)
              ? "CAST(NULL AS STRUCT<a: INT, b: STRING>)"
              : "named_struct('a', %s, 'b', %s)"
                  .formatted(generateConstant("k"), generateConstant("s"));
      default ->
          choices.nextBoolean(12)
              ? "CAST(NULL AS INT)"
              : Integer.toString(choices.nextInt(0, column.equals("p") ? 2 : 11));
    };
  }

  private String generateNumber(List<String> aliases) {
    String column =
        choices.pickOne(aliases)
            + "."
            + choices.pickOne(
                Stream.concat(Stream.of("k", "p", "n.a"), extraColumns.stream()).toList());
    return choices.pickOne(
        List.of(column, column, column + " + 1", column + " % 3", generateConstant("k")));
  }

  private String generateCondition(List<String> aliases) {
    return switch (choices.nextInt(0, 5)) {
      case 0 ->
          "("
              + generateCondition(aliases)
              + choices.pickOne(List.of(" AND ", " OR "))
              + generateCondition(aliases)
              + ")";
      case 1 -> choices.pickOne(aliases) + ".s <=> " + generateConstant("s");
      case 2 -> choices.pickOne(aliases) + ".p = " + choices.nextInt(0, 2);
      default ->
          generateNumber(aliases)
              + choices.pickOne(List.of(" < ", " = ", " <> "))
              + generateNumber(aliases);
    };
  }

  private String generateFilter() {
    return switch (choices.nextInt(0, 6)) {
      case 0 -> "t.k IN (SELECT k FROM (" + generateRows() + "))";
      case 1 -> "t.k NOT IN (SELECT k FROM (" + generateRows() + "))";
      case 2 -> "EXISTS (SELECT 1 FROM " + table + " u WHERE u.p = t.p AND u.k > t.k)";
      default -> generateCondition(List.of("t"));
    };
  }

  private String generateAssignments(List<String> aliases) {
    List<String> assignments = new ArrayList<>();
    for (String column : listColumns()) {
      if (choices.nextBoolean(30)) {
        assignments.add(
            switch (column) {
              case "s" -> "s = " + choices.pickOne(aliases) + ".n.b";
              case "n" ->
                  choices.nextBoolean(50)
                      ? "t.n.a = " + generateNumber(aliases)
                      : "n = " + generateConstant("n");
              default -> column + " = " + generateNumber(aliases);
            });
      }
    }
    return assignments.isEmpty()
        ? "k = " + generateNumber(aliases)
        : String.join(", ", assignments);
  }

  private String generateMerge() {
    String rows = choices.nextBoolean(20) ? "SELECT * FROM " + table : generateRows();
    List<String> both = List.of("t", "u");
    String clauses =
        generateClauses(
                "MATCHED",
                both,
                () ->
                    choices.pickOne(
                        List.of(
                            "DELETE", "UPDATE SET *", "UPDATE SET " + generateAssignments(both))))
            + generateClauses(
                "NOT MATCHED",
                List.of("u"),
                () ->
                    choices.pickOne(
                        List.of(
                            "INSERT *",
                            "INSERT (k, p) VALUES (k, " + generateNumber(List.of("u")) + ")")))
            + (choices.nextBoolean(50)
                ? ""
                : generateClauses(
                    "NOT MATCHED BY SOURCE",
                    List.of("t"),
                    () ->
                        choices.pickOne(
                            List.of("DELETE", "UPDATE SET " + generateAssignments(List.of("t"))))));
    return "MERGE INTO %s t USING (%s) u ON %s%s"
        .formatted(
            table,
            rows,
            choices.pickOne(
                List.of(
                    "t.k = u.k",
                    "t.k <=> u.k AND t.p = u.p",
                    "t.k = u.k AND " + generateCondition(both))),
            clauses.isEmpty() ? " WHEN MATCHED THEN DELETE" : clauses);
  }

  private String generateClauses(String kind, List<String> aliases, Supplier<String> action) {
    StringBuilder clauses = new StringBuilder();
    for (int remaining = choices.nextInt(0, 2); remaining > 0; remaining--) {
      boolean hasCondition = remaining > 1 || choices.nextBoolean(40);
      clauses.append(
          " WHEN %s%s THEN %s"
              .formatted(
                  kind, hasCondition ? " AND " + generateCondition(aliases) : "", action.get()));
    }
    return clauses.toString();
  }

  /** Names are reused, so that a new column must not show the values of a dropped one. */
  private String generateAlter() {
    String name = "x" + choices.nextInt(0, 2);
    if (extraColumns.remove(name)) {
      return "ALTER TABLE " + table + " DROP COLUMN " + name;
    }
    String oldName =
        extraColumns.isEmpty() || choices.nextBoolean(50) ? null : extraColumns.removeFirst();
    extraColumns.add(name);
    return "ALTER TABLE "
        + table
        + (oldName == null
            ? " ADD COLUMN " + name + " INT"
            : " RENAME COLUMN " + oldName + " TO " + name);
  }
}
