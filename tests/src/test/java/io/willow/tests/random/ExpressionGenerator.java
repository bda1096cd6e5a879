package io.willow.tests.random;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates scalar expressions that mean the same in Willow and DuckDB and rarely fail.
 *
 * <p>In a template, {@code {integer}} is an expression of that type, {@code {t}} one of the result
 * type and {@code {u}} one of a type drawn once per template. {@code {=u}} is a literal.
 */
final class ExpressionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(=?)(\\w+)}");

  private static final String CONDITIONALS =
      """
      CASE WHEN {boolean} THEN {t} ELSE {t} END
      CASE WHEN {boolean} THEN {=t} WHEN {boolean} THEN {=t} END
      CASE {u} WHEN {=u} THEN {t} WHEN {u} THEN NULL ELSE {t} END
      COALESCE({t}, {t})
      NULLIF({t}, {t})
      GREATEST({t}, {t})
      LEAST({t}, {t}, {=t})
      """;

  private static final Map<ValueType, String> TEMPLATES =
      Map.of(
          ValueType.BOOLEAN,
          """
          ({u} = {u})
          ({u} <> {u})
          ({u} < {u})
          ({u} >= {u})
          ({u} > {=u})
          ({u} <= {=u})
          ({u} <> {=u})
          ({integer} <= {decimal})
          ({double} > {integer})
          ({date} <= {timestamp})
          ({u} BETWEEN {=u} AND {=u})
          ({u} NOT BETWEEN {u} AND {u})
          ({u} IN ({=u}, {=u}, {=u}))
          ({u} NOT IN ({=u}, {=u}, {u}))
          ({u} IS NULL)
          ({u} IS NOT NULL)
          ({u} IS DISTINCT FROM {u})
          ({boolean} AND {boolean})
          ({boolean} OR {boolean})
          ({boolean} OR {boolean} AND {boolean})
          (NOT {boolean})
          ({boolean} IS NOT TRUE)
          ({boolean} IS FALSE)
          ({string} LIKE '%b%')
          ({string} NOT LIKE 'a_%1')
          contains({string}, {=string})
          """,
          ValueType.INTEGER,
          """
          (CAST({integer} AS BIGINT) + {integer})
          ({integer} - CAST({integer} AS BIGINT))
          (CAST({integer} % 100 AS INTEGER) * ({integer} % 7))
          ({integer} % NULLIF({integer}, 0))
          ({integer} % 3)
          abs({integer})
          (- {integer})
          length({string})
          instr({string}, 'b')
          year({date})
          month({timestamp})
          dayofyear({date})
          EXTRACT(HOUR FROM {timestamp})
          CAST(floor({double}) AS BIGINT)
          CAST({boolean} AS INTEGER)
          """,
          ValueType.DECIMAL,
          """
          ({decimal} + {decimal})
          ({decimal} - {integer})
          CAST({decimal} * 1.5 AS DECIMAL(30, 3))
          CAST({integer} AS DECIMAL(18, 1))
          TRY_CAST({decimal} AS DECIMAL(9, 1))
          round({decimal}, 1)
          ceil({decimal})
          abs({decimal})
          """,
          ValueType.DOUBLE,
          """
          (CAST({double} AS DOUBLE) + {double})
          ({double} - CAST({double} AS DOUBLE))
          ({double} * 2)
          ({integer} % 1000 / 8)
          round({double})
          abs({double})
          """,
          ValueType.STRING,
          """
          ({string} || {string})
          upper({string})
          lower({string})
          trim({string})
          reverse({string})
          substring({string}, 2, 13)
          left({string}, 1)
          right({string}, 2)
          replace({string}, 'b', {=string})
          lpad({string}, 14, 'xé')
          split_part({string}, '/', 2)
          md5({string})
          regexp_extract({string}, '([0-9]+)', 1)
          CAST({integer} AS STRING)
          CAST({date} AS STRING)
          CAST({timestamp} AS STRING)
          """,
          ValueType.DATE,
          """
          CAST({timestamp} AS DATE)
          ({date} + 3)
          CAST({date} + INTERVAL '1' MONTH AS DATE)
          last_day({date})
          """,
          ValueType.TIMESTAMP,
          """
          CAST({date} AS TIMESTAMP)
          ({timestamp} + INTERVAL '6' HOUR)
          ({timestamp} - INTERVAL '1' YEAR)
          CAST(date_trunc('week', {timestamp}) AS TIMESTAMP)
          date_trunc('minute', {timestamp})
          """);

  private final Choices choices;
  private final List<Column> columns;

  ExpressionGenerator(Choices choices, List<Column> columns) {
    this.choices = choices;
    this.columns = columns;
  }

  /** Generates an expression of a type that some column has. */
  Column generateAny(int depth) {
    ValueType type = choices.pickOne(columns).type();
    return new Column(generate(type, depth), type);
  }

  String generatePredicate() {
    return expand(
        pickLine(TEMPLATES.get(ValueType.BOOLEAN)), ValueType.BOOLEAN, choices.nextInt(0, 2));
  }

  String generate(ValueType type, int depth) {
    if (depth > 0 && choices.nextBoolean(type == ValueType.BOOLEAN ? 85 : 50)) {
      return expand(
          pickLine(choices.nextBoolean(20) ? CONDITIONALS : TEMPLATES.get(type)), type, depth - 1);
    }
    List<Column> candidates = columns.stream().filter(column -> column.type() == type).toList();
    return (candidates.isEmpty() || choices.nextBoolean(10))
        ? generateLiteral(type)
        : choices.pickOne(candidates).sql();
  }

  /** Replaces the placeholders of {@code template} by expressions of at most {@code depth}. */
  String expand(String template, ValueType resultType, int depth) {
    ValueType operandType = choices.pickOne(columns).type();
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> {
              ValueType type =
                  switch (match.group(2)) {
                    case "t" -> resultType;
                    case "u" -> operandType;
                    default -> ValueType.valueOf(match.group(2).toUpperCase(Locale.ROOT));
                  };
              return Matcher.quoteReplacement(
                  match.group(1).isEmpty() ? generate(type, depth) : generateLiteral(type));
            });
  }

  private String pickLine(String lines) {
    return choices.pickOne(lines.lines().toList());
  }

  private String generateLiteral(ValueType type) {
    if (choices.nextBoolean(4)) {
      return "CAST(NULL AS " + type + ")";
    }
    return switch (type) {
      case BOOLEAN -> choices.pickOne("TRUE", "FALSE");
      case INTEGER -> choices.pickOne("-2", "0", "1", "2", "5", "40", "3000", "5000000000");
      case DECIMAL -> choices.pickOne("-0.5", "0.0", "0.25", "0.125", "1.00", "12.75", "1000.5");
      case DOUBLE -> choices.pickOne("-0.25E0", "0E0", "0.25E0", "1E0", "7.5E0", "1E3");
      case STRING ->
          choices.pickOne("''", "'a'", "'ab'", "'b'", "'b '", "'é'", "'abcdefghijkl/é1'");
      case DATE ->
          "DATE " + choices.pickOne("'1969-12-29'", "'1970-01-01'", "'1970-01-31'", "'2000-02-29'");
      case TIMESTAMP ->
          "TIMESTAMP "
              + choices.pickOne(
                  "'1969-12-31 12:00:01.500001'", "'1970-01-01 00:00:00'", "'1970-01-09 18:30:00'");
    };
  }
}
