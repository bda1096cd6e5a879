package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.WindowCall;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.DistinctRewriter;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.PercentileRewriter;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes an aggregate over few, large window partitions, such as {@code sum(x) OVER ()}, by an
 * aggregation and a join. That reads the input twice, but a window would sort each partition in one
 * task.
 */
record WindowToJoinRewriter(ColumnAllocator allocator, Estimator estimator) {
  private static final double MIN_ROWS_PER_PARTITION = 100_000;
  private static final double MIN_SCANNED_ROWS = 1_000_000;
  private static final double MIN_SCANNED_ROWS_PER_PARTITION = 30;
  private static final int MAX_COPIED_NODES = 20;

  Relation rewriteWindows(Relation relation) {
    return rewriteWindows(
        relation,
        streamWindows(relation)
            .collect(Collectors.groupingBy(Relation.Window::partitionKeys, Collectors.counting())));
  }

  private Relation rewriteWindows(
      Relation relation, Map<List<ColumnReference>, Long> countsByKeys) {
    return rewriteWindow(
        relation.mapInputs(input -> rewriteWindows(input, countsByKeys)), countsByKeys);
  }

  private Relation rewriteWindow(Relation relation, Map<List<ColumnReference>, Long> countsByKeys) {
    if (!(relation instanceof Relation.Window window)
        || !(window.call().aggregate() instanceof AggregateCall call)
        || !window.call().frame().equals(WindowCall.WHOLE_PARTITION)
        || !window.orderKeys().isEmpty()
        || call.type().isNested()
        || call.function() == AggregateFunction.STRING_AGG) {
      return relation;
    }
    Measure measure = Measure.fromCall(call, window.operands());
    Relation source = skipTotals(window.input(), findColumns(window.streamExpressions()));
    double rowCount = estimator.estimateRows(window.input());
    double partitionCount = estimator.estimateDistinctCount(window.input(), window.partitionKeys());
    // A second scan costs less than a sort that no other call shares, or a distinct count's three.
    boolean isCheaper =
        rowCount >= MIN_ROWS_PER_PARTITION * partitionCount
            || (Estimator.isScanPipeline(source)
                && (measure.distinct()
                    || (countsByKeys.getOrDefault(window.partitionKeys(), 0L) == 1
                        && rowCount >= MIN_SCANNED_ROWS
                        && rowCount >= MIN_SCANNED_ROWS_PER_PARTITION * partitionCount)));
    if (PercentileRewriter.isPercentile(measure)
        || Optimizer.countNodes(source, 0) > MAX_COPIED_NODES
        || streamWindows(source).findAny().isPresent()
        || !isCheaper) {
      return relation;
    }
    Map<ColumnReference, Expression> keys = new LinkedHashMap<>();
    window.partitionKeys().forEach(key -> keys.put(allocator.createColumn(key.type()), key));
    Aggregate totals =
        new Aggregate(
            Project.appendColumns(source, keys),
            List.copyOf(keys.keySet()),
            new LinkedHashMap<>(Map.of(window.output(), measure)));
    return new Join(
        JoinType.PROBE_OUTER,
        window.input(),
        measure.distinct() ? new DistinctRewriter(allocator).expandDistinct(totals) : totals,
        Equality.equateCopies(keys));
  }

  /** Skips nodes that keep each row once and add only other columns, as earlier rewrites do. */
  private static Relation skipTotals(Relation relation, Set<ColumnReference> columns) {
    boolean keepsRows =
        relation instanceof Project
            || (relation instanceof Join join
                && join.type() == JoinType.PROBE_OUTER
                && join.right() instanceof Aggregate totals
                && join.conjuncts().stream()
                    .flatMap(conjunct -> Equality.match(conjunct, totals.columns()).stream())
                    .map(Equality::left)
                    .toList()
                    .containsAll(totals.keys()));
    return keepsRows && relation.inputs().getFirst().columns().containsAll(columns)
        ? skipTotals(relation.inputs().getFirst(), columns)
        : relation;
  }

  private static Stream<Relation.Window> streamWindows(Relation relation) {
    return Stream.concat(
        relation instanceof Relation.Window window ? Stream.of(window) : Stream.empty(),
        relation.inputs().stream().flatMap(WindowToJoinRewriter::streamWindows));
  }
}
