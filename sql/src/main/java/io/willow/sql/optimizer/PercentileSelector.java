package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createOperation;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.PercentileRewriter;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import io.willow.sql.logical.SeparateAggregates;
import io.willow.sql.logical.SortKey;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the percentiles of large groups in two passes, without sorting the groups. The first counts
 * the values in buckets, which shows the buckets that have the requested ranks. The second ranks
 * the values of those buckets only. Statistics shape the buckets, but any ascending buckets are
 * correct.
 */
record PercentileSelector(ColumnAllocator allocator, Estimator estimator, Aggregate aggregate) {
  private static final double MIN_ROWS = 1_000_000;
  private static final double MIN_ROWS_PER_GROUP = 2_000;
  private static final double MIN_ROWS_PER_BUCKET = 40;

  /** A bucket is a TINYINT, which shows the estimator that the list of buckets is small. */
  private static final double MAX_BUCKET_COUNT = Byte.MAX_VALUE;

  private static final int MAX_ARGUMENT_COUNT = 4;

  /** One pass over so few distinct values is cheaper than two. */
  private static final double MAX_HISTOGRAM_ENTRIES = 150_000;

  /** Covers the neighbor of a position, and the different positions of discrete percentiles. */
  private static final double RANK_MARGIN = 2;

  /** Returns null if the aggregation does not suit. Its input must be cheap to compute again. */
  @Nullable Relation trySelect() {
    List<Measure> percentiles =
        Lists.filter(aggregate.measures().values(), PercentileRewriter::isPercentile);
    List<Measure> counts =
        percentiles.stream().map(PercentileRewriter::countValues).distinct().toList();
    if (counts.isEmpty() || counts.size() > MAX_ARGUMENT_COUNT) {
      return null;
    }
    double rowCount = estimator.estimateRows(aggregate.input());
    double rowsPerGroup = rowCount / estimator.estimateRows(aggregate);
    if (rowCount < MIN_ROWS
        || rowsPerGroup < MIN_ROWS_PER_GROUP
        || !percentiles.stream().allMatch(this::canSelect)) {
      return null;
    }
    if (counts.size() > 1 || percentiles.size() < aggregate.measures().size()) {
      return SeparateAggregates.aggregateSeparately(
          aggregate,
          measure ->
              PercentileRewriter.isPercentile(measure)
                  ? PercentileRewriter.countValues(measure)
                  : "others",
          allocator);
    }
    Measure count = counts.getFirst();
    return estimator.estimateDistinctCount(
                aggregate.input(), Lists.concat(aggregate.keys(), count.arguments()))
            <= MAX_HISTOGRAM_ENTRIES
        ? null
        : selectPercentiles(count, Math.min(MAX_BUCKET_COUNT, rowsPerGroup / MIN_ROWS_PER_BUCKET));
  }

  private boolean canSelect(Measure percentile) {
    ColumnReference value = percentile.arguments().getFirst();
    ColumnProfile profile = estimator.estimateProfile(aggregate.input(), value);
    List<Double> fractions = listFractions(percentile);
    return !percentile.distinct()
        && (value.type().isInteger() || value.type().isFloatingPoint())
        && Double.isFinite(1 / (profile.max() - profile.min()))
        && Double.isFinite(profile.max() - profile.min())
        && !fractions.isEmpty()
        && fractions.stream().allMatch(fraction -> fraction >= 0 && fraction <= 1);
  }

  private Expression getFraction(Measure percentile) {
    return PercentileRewriter.getFraction(percentile, aggregate.input());
  }

  /** Gives NaN for a fraction that is not a constant number. */
  private List<Double> listFractions(Measure percentile) {
    Object value = getFraction(percentile) instanceof Literal literal ? literal.value() : null;
    List<?> items = value instanceof List<?> list ? list : Collections.singletonList(value);
    return Lists.map(items, item -> item instanceof Double fraction ? fraction : Double.NaN);
  }

  private Relation selectPercentiles(Measure count, double bucketCount) {
    ColumnReference value = count.arguments().getFirst();
    ColumnReference bucket = allocator.createColumn(DataType.TINYINT);
    Relation rows =
        Project.appendColumns(aggregate.input(), Map.of(bucket, createBucket(value, bucketCount)));
    List<ColumnReference> bucketKeys = Lists.concat(aggregate.keys(), List.of(bucket));
    Map<ColumnReference, Expression> keyCopies = new LinkedHashMap<>();
    bucketKeys.forEach(key -> keyCopies.put(allocator.createColumn(key.type()), key));
    ColumnReference start = allocator.createColumn(DataType.BIGINT);
    ColumnReference total = allocator.createColumn(DataType.BIGINT);
    Relation buckets =
        Project.create(
            findNeededBuckets(rows, bucket, count, start, total), List.of(start, total), keyCopies);

    ColumnReference weight = allocator.createColumn(DataType.BIGINT);
    ColumnReference localRank = allocator.createColumn(DataType.BIGINT);
    Relation histogram =
        new Aggregate(
            new Join(JoinType.INNER, rows, buckets, Equality.equateCopies(keyCopies)),
            Lists.union(bucketKeys, List.of(start, total, value)),
            new LinkedHashMap<>(Map.of(weight, count)));
    Map<ColumnReference, Expression> additions = new LinkedHashMap<>();
    ColumnReference rank =
        allocator.assignColumn(createOperation(ScalarFunction.ADD, start, localRank), additions);
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, percentile) ->
                measures.put(
                    output,
                    PercentileRewriter.createRanked(
                        percentile,
                        allocator.assignColumn(getFraction(percentile), additions),
                        List.of(rank, total, weight))));
    return new Aggregate(
        Project.appendColumns(
            Window.createRunningSum(
                histogram, bucketKeys, List.of(SortKey.createAscending(value)), weight, localRank),
            additions),
        aggregate.keys(),
        measures);
  }

  /** Adds the number of values before each bucket and in its whole group, and filters by them. */
  private Relation findNeededBuckets(
      Relation rows,
      ColumnReference bucket,
      Measure count,
      ColumnReference start,
      ColumnReference total) {
    ColumnReference size = allocator.createColumn(DataType.BIGINT);
    ColumnReference end = allocator.createColumn(DataType.BIGINT);
    List<SortKey> order = List.of(SortKey.createAscending(bucket));
    Relation sizes =
        new Aggregate(
            rows,
            Lists.concat(aggregate.keys(), List.of(bucket)),
            new LinkedHashMap<>(Map.of(size, count)));
    Relation ranked =
        Window.createPartitionAggregate(
            Window.createRunningSum(sizes, aggregate.keys(), order, size, end),
            aggregate.keys(),
            order,
            Measure.create(AggregateFunction.SUM, size),
            total);
    List<Expression> containsRank =
        aggregate.measures().values().stream()
            .flatMap(percentile -> listFractions(percentile).stream())
            .distinct()
            .map(
                fraction ->
                    createOperation(
                        ScalarFunction.MULTIPLY,
                        createCast(total, DataType.DOUBLE),
                        createDouble(fraction)))
            .map(
                position ->
                    createConjunction(
                        List.of(
                            createCall(
                                ScalarFunction.LESS_THAN_OR_EQUAL,
                                start,
                                createOperation(
                                    ScalarFunction.ADD, position, createDouble(RANK_MARGIN))),
                            createCall(
                                ScalarFunction.LESS_THAN_OR_EQUAL,
                                position,
                                createOperation(
                                    ScalarFunction.ADD,
                                    createCast(end, DataType.DOUBLE),
                                    createDouble(RANK_MARGIN))))))
            .toList();
    return new Filter(
        Project.appendColumns(
            ranked, Map.of(start, createOperation(ScalarFunction.SUBTRACT, end, size))),
        List.of(new Call(ScalarFunction.OR, containsRank, DataType.BOOLEAN)));
  }

  /**
   * A fourth root gives narrow buckets to the low end, where latencies and sizes are dense. Every
   * step is monotonic and cannot fail. NaN is in the last bucket, and NULL in the first.
   */
  private Expression createBucket(ColumnReference value, double bucketCount) {
    ColumnProfile profile = estimator.estimateProfile(aggregate.input(), value);
    Expression position =
        createOperation(
            ScalarFunction.MULTIPLY,
            createOperation(
                ScalarFunction.SUBTRACT,
                createCast(value, DataType.DOUBLE),
                createDouble(profile.min())),
            createDouble(1 / (profile.max() - profile.min())));
    Expression clamped =
        createCall(
            ScalarFunction.LEAST,
            createCall(ScalarFunction.GREATEST, position, createDouble(0)),
            createDouble(1));
    Expression root = createCall(ScalarFunction.SQRT, createCall(ScalarFunction.SQRT, clamped));
    return createCast(
        createOperation(ScalarFunction.MULTIPLY, root, createDouble(bucketCount)),
        DataType.TINYINT);
  }

  private static Literal createDouble(double value) {
    return new Literal(value, DataType.DOUBLE);
  }
}
