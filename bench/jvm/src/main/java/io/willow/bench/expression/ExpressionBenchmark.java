package io.willow.bench.expression;

import static io.willow.columnar.DataType.BIGINT;
import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.TIMESTAMP;
import static io.willow.columnar.DataType.VARCHAR;

import io.willow.bench.NanosecondBenchmark;
import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.expression.ExpressionEvaluator;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * Nanoseconds per row. Setup runs every scenario, so that type profiles are mixed as in a worker.
 */
public class ExpressionBenchmark extends NanosecondBenchmark {
  @Param({
    "between",
    "caseFlag",
    "addBigint",
    "hour",
    "addInterval",
    "multiplyDecimal",
    "length",
    "substring",
    "likeFlat",
    "likeDictionary",
    "likeTransientDictionary",
    "inStrings",
    "regexpExtract",
    "getJsonObject",
    "dateFormat",
    "hashBigint",
    "hashUrl"
  })
  public String scenario;

  private final Scratch scratch = TestBatches.newScratch(Arena.global(), 8 << 20);
  private final Random random = new Random(1);
  private final List<Vector> columns = new ArrayList<>();
  private final Map<String, Consumer<Batch>> scenarios = new LinkedHashMap<>();
  private Batch batch;
  private Consumer<Batch> measured;

  @Setup
  public void defineScenarios() {
    defineNumericScenarios();
    defineStringScenarios();
    batch = new Batch(columns.toArray(Vector[]::new), Batch.MAX_ROWS);
    for (int round = 0; round < 30; round++) {
      scenarios.values().forEach(this::runScenario);
    }
    measured = Objects.requireNonNull(scenarios.get(scenario), scenario);
  }

  @Benchmark
  @OperationsPerInvocation(Batch.MAX_ROWS)
  public void evaluateRow() {
    runScenario(measured);
  }

  private void runScenario(Consumer<Batch> body) {
    long mark = scratch.mark();
    body.accept(batch);
    scratch.release(mark);
  }

  private void defineNumericScenarios() {
    ColumnReference id = addColumn(generateVector(BIGINT, random::nextInt));
    Expression number = addColumn(generateVector(INTEGER, () -> random.nextInt(100)));
    Expression time = addColumn(generateVector(TIMESTAMP, () -> random.nextLong(1L << 51)));
    Expression price =
        addColumn(generateVector(DataType.decimal(15, 2), () -> random.nextInt(100_000)));
    Expression lower = call(ScalarFunction.GREATER_THAN_OR_EQUAL, BOOLEAN, number, 25);
    Expression discount = call(ScalarFunction.SUBTRACT, DataType.decimal(16, 2), 1, price);
    define(
        "between",
        call(
            ScalarFunction.AND,
            BOOLEAN,
            lower,
            call(ScalarFunction.LESS_THAN_OR_EQUAL, BOOLEAN, number, 74)));
    define("caseFlag", call(ScalarFunction.CASE, INTEGER, lower, 1, 0));
    define("addBigint", call(ScalarFunction.ADD, BIGINT, id, id));
    define("hour", call(ScalarFunction.HOUR, INTEGER, time));
    define("addInterval", call(ScalarFunction.TIMESTAMP_ADD, TIMESTAMP, "MINUTE", 30, time));
    define(
        "multiplyDecimal", call(ScalarFunction.MULTIPLY, DataType.decimal(32, 4), price, discount));
    defineHash("hashBigint", id);
  }

  private void defineStringScenarios() {
    Vector urls =
        generateVector(
            VARCHAR,
            () ->
                "https://shop.example.com/category/%d/item/%d?ref=home"
                    .formatted(random.nextInt(50), random.nextInt()));
    ColumnReference url = addColumn(urls);
    int entryCount = 500;
    long indices = generateVector(INTEGER, () -> random.nextInt(entryCount)).values();
    Expression stable =
        addColumn(Vector.dictionary(urls, entryCount, Vector.newDictionaryId(), indices));
    Expression unstable =
        addColumn(Vector.dictionary(urls, entryCount, Vector.TRANSIENT_DICTIONARY, indices));
    Expression json =
        addColumn(
            generateVector(
                VARCHAR,
                () ->
                    "{\"id\":%d,\"device\":{\"os\":\"android\",\"version\":14},\"tags\":[1,2]}"
                        .formatted(random.nextInt())));
    define("length", call(ScalarFunction.LENGTH, INTEGER, url));
    define("substring", call(ScalarFunction.SUBSTRING, VARCHAR, url, 9, 4));
    define("likeFlat", call(ScalarFunction.LIKE, BOOLEAN, url, "%/7/item%"));
    define("likeDictionary", call(ScalarFunction.LIKE, BOOLEAN, stable, "%/7/item%"));
    define("likeTransientDictionary", call(ScalarFunction.LIKE, BOOLEAN, unstable, "%/7/item%"));
    define("inStrings", call(ScalarFunction.IN, BOOLEAN, url, "view", "click", "search"));
    define(
        "regexpExtract", call(ScalarFunction.REGEXP_EXTRACT, VARCHAR, url, "^https?://([^/]+)/"));
    define("getJsonObject", call(ScalarFunction.GET_JSON_OBJECT, VARCHAR, json, "$.device.os"));
    define(
        "dateFormat",
        call(
            ScalarFunction.DATE_FORMAT,
            VARCHAR,
            addColumn(generateVector(TIMESTAMP, () -> random.nextLong(1L << 51))),
            "yyyy-MM-dd HH"));
    defineHash("hashUrl", url);
  }

  private void define(String name, Expression expression) {
    scenarios.put(
        name,
        expression.type().equals(BOOLEAN)
            ? new PredicateEvaluator(expression, scratch)::filter
            : new ExpressionEvaluator(List.of(expression), scratch)::evaluate);
  }

  private void defineHash(String name, ColumnReference column) {
    scenarios.put(
        name,
        rows ->
            Hashing.hashVector(
                rows.column(column.index()),
                rows,
                scratch.allocate(8L * rows.rowCount()),
                scratch));
  }

  private Vector generateVector(DataType type, Supplier<Object> values) {
    return Values.toVector(type, Stream.generate(values).limit(Batch.MAX_ROWS).toList(), scratch);
  }

  private ColumnReference addColumn(Vector vector) {
    columns.add(vector);
    return new ColumnReference(columns.size() - 1, vector.type());
  }

  /** Each argument is an expression, or a String or Integer literal. */
  private static Expression call(ScalarFunction function, DataType type, Object... arguments) {
    List<Expression> operands = new ArrayList<>();
    for (Object argument : arguments) {
      operands.add(
          argument instanceof Expression operand
              ? operand
              : new Literal(argument, argument instanceof String ? VARCHAR : INTEGER));
    }
    return new Call(function, operands, type);
  }
}
