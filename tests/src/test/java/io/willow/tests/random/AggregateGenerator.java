package io.willow.tests.random;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** Generates aggregate and window calls whose results do not depend on row order. */
final class AggregateGenerator {
  private static final List<String> FRAME_BOUNDS =
      List.of(
          "UNBOUNDED PRECEDING",
          "30 PRECEDING",
          "2 PRECEDING",
          "CURRENT ROW",
          "1 FOLLOWING",
          "5 FOLLOWING",
          "UNBOUNDED FOLLOWING");

  private final Choices choices;
  private final List<Column> columns;
  private final ExpressionGenerator expressions;

  AggregateGenerator(Choices choices, List<Column> columns) {
    this.choices = choices;
    this.columns = columns;
    this.expressions = new ExpressionGenerator(choices, columns);
  }

  Column generateAggregate() {
    String filter =
        choices.nextBoolean(12) ? " FILTER (WHERE " + expressions.generatePredicate() + ")" : "";
    if (choices.nextBoolean(8)) {
      return new Column(
          "COUNT(DISTINCT CASE WHEN %s THEN %s END)"
              .formatted(expressions.generatePredicate(), columns.getLast().sql()),
          ValueType.INTEGER);
    }
    return generateCall(choices.nextBoolean(20) ? "DISTINCT " : "", filter);
  }

  /** Generates an aggregate whose last digits differ between engines. */
  Column generateInexactAggregate() {
    String template =
        choices.pickOne(
            "AVG({integer})",
            "AVG({double})",
            "AVG(DISTINCT {double})",
            "STDDEV_SAMP({double})",
            "VAR_POP({integer} % 1000)");
    return new Column(expressions.expand(template, ValueType.DOUBLE, 1), ValueType.DOUBLE);
  }

  private Column generateCall(String quantifier, String suffix) {
    Column argument = expressions.generateAny(1);
    ValueType type = argument.type();
    if (quantifier.isEmpty() && choices.nextBoolean(20)) {
      return generateHolisticCall(argument, suffix);
    }
    String rest = "(" + quantifier + argument.sql() + ")" + suffix;
    if (choices.nextBoolean(30)) {
      return new Column(
          choices.nextBoolean(40) ? "COUNT(*)" + suffix : "COUNT" + rest, ValueType.INTEGER);
    }
    String extreme = choices.pickOne("MIN", "MAX") + rest;
    // The casts hide the engines' different result types of SUM.
    String specific =
        switch (type) {
          case BOOLEAN -> choices.pickOne("BOOL_AND", "BOOL_OR") + rest;
          case INTEGER -> "CAST(SUM" + rest + " AS BIGINT)";
          case DECIMAL -> "CAST(SUM" + rest + " AS DECIMAL(32, 4))";
          case DOUBLE -> "SUM" + rest;
          default -> extreme;
        };
    return new Column(choices.nextBoolean(60) ? specific : extreme, type);
  }

  /** Generates an aggregate whose state holds input values. */
  private Column generateHolisticCall(Column argument, String suffix) {
    String extreme = choices.pickOne("MIN_BY(#, #)", "MAX_BY(#, #)");
    String specific =
        switch (argument.type()) {
          case INTEGER -> choices.pickOne("QUANTILE_DISC(#, 0.75)", "COUNT(DISTINCT # % 50)");
          case DOUBLE -> "MEDIAN(CAST(# AS DOUBLE))";
          case DATE, TIMESTAMP -> "QUANTILE_DISC(#, 0.25)";
          default -> extreme;
        };
    return new Column(
        choices.pickOne(extreme, specific, specific).replace("#", argument.sql()) + suffix,
        argument.type());
  }

  /**
   * Generates a window call. A {@code positional} call distinguishes peers, so it orders by all
   * columns. A SELECT may have only one of those, since two could number duplicate rows
   * differently.
   */
  Column generateWindow(boolean positional) {
    List<Column> keys = choices.pickDistinct(columns, choices.nextInt(0, 2));
    String partition = " OVER (" + (keys.isEmpty() ? "" : "PARTITION BY " + joinColumns(keys));
    if (positional) {
      return generatePositionalWindow(partition + generateOrderBy(choices, columns));
    }
    List<Column> order = choices.pickDistinct(columns, choices.nextInt(1, 2));
    String ordered = partition + generateOrderBy(choices, order);
    boolean allowsOffsets = order.size() == 1 && order.getFirst().type() == ValueType.INTEGER;
    return switch (choices.nextInt(0, 5)) {
      case 0 -> generateCall("", partition + ")");
      case 1, 2 ->
          new Column(choices.pickOne("RANK()", "DENSE_RANK()") + ordered + ")", ValueType.INTEGER);
      default -> generateCall("", ordered + (allowsOffsets ? generateFrame("RANGE") : "") + ")");
    };
  }

  private Column generatePositionalWindow(String ordered) {
    Column argument = choices.pickOne(columns);
    ValueType type = argument.type();
    return switch (choices.nextInt(0, 3)) {
      case 0 ->
          new Column(
              choices.pickOne("ROW_NUMBER()", "ROW_NUMBER()", "NTILE(3)") + ordered + ")",
              ValueType.INTEGER);
      case 1 ->
          new Column(
              choices
                      .pickOne("LAG(#)", "LEAD(#)", "LAG(#, 3, #)", "LEAD(#, 2)")
                      .replace("#", argument.sql())
                  + ordered
                  + ")",
              type);
      case 2 ->
          new Column(
              choices
                      .pickOne("FIRST_VALUE(#)", "LAST_VALUE(#)", "NTH_VALUE(#, 2)")
                      .replace("#", argument.sql())
                  + ordered
                  + generateFrame("ROWS")
                  + ")",
              type);
      default -> generateCall("", ordered + generateFrame("ROWS") + ")");
    };
  }

  private String generateFrame(String unit) {
    int start = choices.nextInt(0, FRAME_BOUNDS.size() - 2);
    int end = choices.nextInt(Math.max(start, 1), FRAME_BOUNDS.size() - 1);
    return " " + unit + " BETWEEN " + FRAME_BOUNDS.get(start) + " AND " + FRAME_BOUNDS.get(end);
  }

  /** Orders by all of {@code keys}, with random precedence and directions. */
  static String generateOrderBy(Choices choices, List<Column> keys) {
    return choices.pickDistinct(keys, keys.size()).stream()
        .map(
            key -> key.sql() + choices.pickOne("", "", " DESC", " NULLS LAST", " DESC NULLS FIRST"))
        .collect(joining(", ", " ORDER BY ", ""));
  }

  static String joinColumns(List<Column> columns) {
    return columns.stream().map(Column::sql).collect(joining(", "));
  }
}
