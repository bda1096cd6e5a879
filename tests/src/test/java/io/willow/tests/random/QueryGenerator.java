package io.willow.tests.random;

import static io.willow.tests.random.AggregateGenerator.generateOrderBy;
import static io.willow.tests.random.AggregateGenerator.joinColumns;

import io.willow.tests.random.RandomTables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates one query with a unique result, in SQL that both Willow and DuckDB accept. */
final class QueryGenerator {
  /** The largest product of input sizes for a join that is not on a unique key. */
  private static final long MAX_PAIR_COUNT = 200_000;

  /** Indexes into the tables; repetition makes a size more likely. */
  private static final List<Integer> TABLE_INDEXES = List.of(1, 1, 2, 2, 2, 2, 3, 3, 3, 4);

  /** How to compare results. */
  enum Comparison {
    MULTISET,
    ORDERED,
    /** A multiset whose last column is compared with a tolerance. */
    INEXACT
  }

  record Query(String sql, List<ValueType> types, Comparison comparison) {}

  /** A SELECT whose columns are named c0, c1 and so on. */
  private record Select(String sql, List<ValueType> types, long maxRowCount) {}

  /** The text of a FROM clause, possibly followed by a WHERE clause. */
  private record Source(String sql, List<Column> columns, long maxRowCount) {}

  private final Choices choices;
  private Select commonTable;
  private int aliasCount;

  QueryGenerator(long seed) {
    choices = new Choices(seed);
  }

  Query generateQuery() {
    String prefix = "";
    if (choices.nextBoolean(10)) {
      commonTable = generateSelect(0);
      prefix = "WITH common AS (" + commonTable.sql() + ") ";
    }
    int depth = choices.nextInt(0, 2);
    Comparison comparison =
        choices.nextBoolean(70)
            ? Comparison.MULTISET
            : choices.pickOne(List.of(Comparison.values()));
    Select select =
        comparison == Comparison.INEXACT
            ? generateAggregation(generateSource(depth), true)
            : generateSelect(depth);
    if (comparison == Comparison.ORDERED) {
      select = sortRows(select, choices.nextBoolean(30));
    }
    return new Query(prefix + select.sql(), select.types(), comparison);
  }

  private Select generateSelect(int depth) {
    Source source = generateSource(depth);
    return switch (choices.nextInt(0, 9)) {
      case 0, 1, 2 -> generateAggregation(source, false);
      case 3, 4 -> generateWindows(source);
      case 5 -> generateSetOperation(generateProjection(source), generateSource(depth - 1));
      case 6 -> sortRows(generateProjection(source), true);
      default -> generateProjection(source);
    };
  }

  private static Select buildSelect(
      String quantifier, List<Column> outputs, Source source, String suffix) {
    StringJoiner list = new StringJoiner(", ");
    for (int index = 0; index < outputs.size(); index++) {
      list.add(outputs.get(index).sql() + " AS c" + index);
    }
    return new Select(
        "SELECT " + quantifier + list + " FROM " + source.sql() + suffix,
        outputs.stream().map(Column::type).toList(),
        Math.max(source.maxRowCount(), 1));
  }

  private ExpressionGenerator getExpressions(Source... sources) {
    return new ExpressionGenerator(choices, concatenateColumns(sources));
  }

  private static List<Column> concatenateColumns(Source... sources) {
    return Stream.of(sources).flatMap(source -> source.columns().stream()).toList();
  }

  private Select generateProjection(Source source) {
    List<Column> outputs = choices.generateList(1, 5, () -> getExpressions(source).generateAny(2));
    if (choices.nextBoolean(10)) {
      outputs.add(
          choices.nextBoolean(60)
              ? generateScalarSubquery(source)
              : new Column(generateSubqueryPredicate(source, true), ValueType.BOOLEAN));
    }
    return buildSelect(choices.nextBoolean(15) ? "DISTINCT " : "", outputs, source, "");
  }

  private Select generateAggregation(Source source, boolean inexact) {
    AggregateGenerator aggregates = new AggregateGenerator(choices, source.columns());
    List<Column> keys = choices.pickDistinct(source.columns(), choices.nextInt(0, 3));
    if (choices.nextBoolean(20)) {
      Column column = choices.pickOne(source.columns());
      keys.addFirst(
          new Column(
              "COALESCE("
                  + getExpressions(source).generate(column.type(), 2)
                  + ", "
                  + column.sql()
                  + ")",
              column.type()));
    }
    List<Column> outputs = new ArrayList<>(keys);
    boolean hasTotalRow = false;
    String suffix = "";
    if (!keys.isEmpty() && choices.nextBoolean(15)) {
      suffix =
          " GROUP BY "
              + choices
                  .pickOne("ROLLUP (#)", "CUBE (#)", "GROUPING SETS ((#), ())")
                  .replace("#", joinColumns(keys));
      hasTotalRow = true;
      outputs.add(new Column("GROUPING(" + keys.getLast().sql() + ")", ValueType.INTEGER));
    } else if (!keys.isEmpty()) {
      suffix = " GROUP BY " + joinColumns(keys);
    }
    outputs.addAll(choices.generateList(1, 3, aggregates::generateAggregate));
    // Over no rows, DuckDB gives a total row and Spark does not.
    if (choices.nextBoolean(15)) {
      suffix += hasTotalRow ? " HAVING /*duckdb COUNT(*) > 0 AND*/ " : " HAVING ";
      suffix += new ExpressionGenerator(choices, outputs).generatePredicate();
    } else if (hasTotalRow) {
      suffix += " /*duckdb HAVING COUNT(*) > 0*/";
    }
    if (inexact) {
      outputs.add(aggregates.generateInexactAggregate());
    }
    return buildSelect("", outputs, source, suffix);
  }

  private Select generateWindows(Source source) {
    AggregateGenerator aggregates = new AggregateGenerator(choices, source.columns());
    List<Column> outputs = choices.pickDistinct(source.columns(), choices.nextInt(1, 3));
    outputs.addAll(choices.generateList(0, 1, () -> aggregates.generateWindow(false)));
    outputs.add(aggregates.generateWindow(choices.nextBoolean(60)));
    Select select = buildSelect("", outputs, source, "");
    if (select.types().getLast() != ValueType.INTEGER || choices.nextBoolean(60)) {
      return select;
    }
    Source ranked = toSource(select);
    return buildSelect(
        "",
        ranked.columns(),
        ranked,
        " WHERE "
            + ranked.columns().getLast().sql()
            + choices.pickOne(" = 1", " <= 3", " < 20", " = 2"));
  }

  private Select generateSetOperation(Select left, Source source) {
    List<Column> outputs =
        left.types().stream()
            .map(type -> new Column(getExpressions(source).generate(type, 1), type))
            .toList();
    Select right = buildSelect("", outputs, source, "");
    String operator =
        choices.pickOne("UNION", "UNION", "INTERSECT", "EXCEPT") + choices.pickOne("", " ALL");
    return new Select(
        left.sql() + " " + operator + " " + right.sql(),
        left.types(),
        left.maxRowCount() + right.maxRowCount());
  }

  private Select sortRows(Select select, boolean limited) {
    Source source = toSource(select);
    String limit =
        limited
            ? " LIMIT "
                + choices.pickOne("1", "10", "100", "3000")
                + choices.pickOne("", "", " OFFSET 2")
            : "";
    return buildSelect(
        "", source.columns(), source, generateOrderBy(choices, source.columns()) + limit);
  }

  private Source toSource(Select select) {
    return toSource("(" + select.sql() + ")", select);
  }

  private Source toSource(String reference, Select select) {
    String alias = "r" + aliasCount++;
    List<Column> columns =
        IntStream.range(0, select.types().size())
            .mapToObj(index -> new Column(alias + ".c" + index, select.types().get(index)))
            .toList();
    return new Source(reference + " AS " + alias, columns, select.maxRowCount());
  }

  /** The first column is the unique key. */
  private Source generateScan(long maxRowCount) {
    int index =
        choices.nextBoolean(3)
            ? choices.pickOne(List.of(0, RandomTables.TABLES.size() - 1))
            : choices.pickOne(TABLE_INDEXES);
    while (RandomTables.TABLES.get(index).rowCount() > maxRowCount) {
      index--;
    }
    Table table = RandomTables.TABLES.get(index);
    String alias = "r" + aliasCount++;
    List<Column> columns = new ArrayList<>(List.of(new Column(alias + ".id", ValueType.INTEGER)));
    RandomTables.DEFINITIONS.forEach(
        definition -> columns.add(new Column(alias + "." + definition.name(), definition.type())));
    return new Source(table.name() + " AS " + alias, columns, table.rowCount());
  }

  private Source generateRelation(int depth) {
    if (commonTable != null && choices.nextBoolean(60)) {
      return toSource("common", commonTable);
    }
    return (depth > 0 && choices.nextBoolean(60))
        ? toSource(generateSelect(depth - 1))
        : generateScan(Long.MAX_VALUE);
  }

  private Source generateSource(int depth) {
    Source source = generateRelation(depth);
    for (int joinCount = 0; joinCount < 3 && choices.nextBoolean(35); joinCount++) {
      source = generateJoin(source, generateRelation(depth - joinCount));
    }
    List<String> predicates = choices.generateList(0, 1, getExpressions(source)::generatePredicate);
    if (choices.nextBoolean(15)) {
      predicates.add(generateSubqueryPredicate(source, false));
    }
    String filter =
        predicates.isEmpty()
            ? ""
            : " WHERE " + String.join(choices.pickOne(" AND ", " OR "), predicates);
    return new Source(source.sql() + filter, source.columns(), source.maxRowCount());
  }

  private Source generateJoin(Source left, Source candidate) {
    long pairCount = (left.maxRowCount() + 1) * (candidate.maxRowCount() + 1);
    boolean onUniqueKey = pairCount > MAX_PAIR_COUNT;
    Source right = onUniqueKey ? generateScan(Long.MAX_VALUE) : candidate;
    List<String> conditions = new ArrayList<>();
    if (onUniqueKey) {
      conditions.add(
          getExpressions(left).generate(ValueType.INTEGER, 0)
              + " = "
              + right.columns().getFirst().sql());
    } else if (choices.nextBoolean(20)) {
      conditions.add(
          choices.nextBoolean(60)
              ? generateRange(choices.pickDistinct(List.of(left, right), 2))
              : "(" + generateEquality(left, right) + " OR " + generateEquality(left, right) + ")");
    } else if (choices.nextBoolean(90)) {
      conditions.addAll(
          choices.generateList(1, choices.nextInt(1, 2), () -> generateEquality(left, right)));
    }
    if (conditions.isEmpty() || choices.nextBoolean(25)) {
      conditions.add(getExpressions(left, right).generatePredicate());
    }
    return new Source(
        "%s %s JOIN %s ON %s"
            .formatted(
                left.sql(),
                choices.pickOne("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"),
                right.sql(),
                String.join(" AND ", conditions)),
        concatenateColumns(left, right),
        onUniqueKey ? left.maxRowCount() + right.maxRowCount() : pairCount);
  }

  private String generateEquality(Source left, Source right) {
    Column key = choices.pickOne(left.columns());
    String operator = choices.nextBoolean(90) ? " = " : " IS NOT DISTINCT FROM ";
    return "("
        + key.sql()
        + operator
        + getExpressions(right).generate(key.type(), choices.nextInt(0, 1))
        + ")";
  }

  private String generateRange(List<Source> sides) {
    Column point = choices.pickOne(sides.getFirst().columns());
    ExpressionGenerator bounds = getExpressions(sides.getLast());
    return "(%s BETWEEN %s AND %s)"
        .formatted(point.sql(), bounds.generate(point.type(), 0), bounds.generate(point.type(), 1));
  }

  private Source generateSubquerySource(Source outer) {
    Source inner = generateScan(10 * MAX_PAIR_COUNT / (outer.maxRowCount() + 1));
    List<String> predicates = choices.generateList(0, 1, getExpressions(inner)::generatePredicate);
    if (choices.nextBoolean(60)) {
      predicates.add(
          choices.nextBoolean(85)
              ? generateEquality(outer, inner)
              : generateRange(choices.pickDistinct(List.of(outer, inner), 2)));
    }
    if (choices.nextBoolean(10)) {
      predicates.add(generateSubqueryPredicate(inner, false));
    }
    if (choices.nextBoolean(20)) {
      predicates.add(getExpressions(outer, inner).generatePredicate());
    }
    String filter = predicates.isEmpty() ? "" : " WHERE " + String.join(" AND ", predicates);
    return new Source(inner.sql() + filter, inner.columns(), inner.maxRowCount());
  }

  private Column generateScalarSubquery(Source outer) {
    Source inner = generateSubquerySource(outer);
    Column aggregate = new AggregateGenerator(choices, inner.columns()).generateAggregate();
    return new Column(
        "(SELECT " + aggregate.sql() + " FROM " + inner.sql() + ")", aggregate.type());
  }

  private String generateSubqueryPredicate(Source outer, boolean isProjected) {
    String negation = choices.pickOne("", "NOT ");
    return switch (choices.nextInt(0, 4)) {
      case 0 -> {
        Column scalar = generateScalarSubquery(outer);
        yield "("
            + getExpressions(outer).generate(scalar.type(), 1)
            + choices.pickOne(" = ", " < ", " >= ")
            + scalar.sql()
            + ")";
      }
      case 1, 2 ->
          "(" + negation + "EXISTS (SELECT 1 FROM " + generateSubquerySource(outer).sql() + "))";
      default -> {
        Column value = getExpressions(outer).generateAny(1);
        Source inner = generateSubquerySource(outer);
        String operator =
            choices.nextBoolean(85) ? negation + "IN" : choices.pickOne("< ANY", ">= ALL");
        String predicate =
            "(%s %s (SELECT %s FROM %s))"
                .formatted(
                    value.sql(),
                    operator,
                    getExpressions(inner).generate(value.type(), 1),
                    inner.sql());
        // An unknown IN is false in Spark, and NULL in DuckDB.
        yield isProjected && operator.endsWith("IN")
            ? "/*duckdb COALESCE*/(" + predicate + "/*duckdb , FALSE*/)"
            : predicate;
      }
    };
  }
}
