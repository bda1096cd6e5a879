package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Expand;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Union;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the finest level of a ROLLUP by its own pass over the input, if that level has nearly as
 * many groups as rows. Those groups are then neither copied for each other level nor aggregated a
 * second time, and the other levels start from the fewer groups of the second level.
 *
 * @param upper the aggregation by the keys of all levels and the level's index
 * @param expand copies each group of {@code lower} for each level
 */
record GroupingSetSplitter(Estimator estimator, Aggregate upper, Expand expand, Aggregate lower) {
  private static final double MIN_COPIED_ROWS = 1_000_000;
  private static final double MIN_COPIED_ROWS_PER_REPEATED_ROW = 2;
  private static final double MIN_VALUES_OF_FINEST_KEYS = 4;

  static Relation splitRollups(Relation relation, Estimator estimator) {
    Relation rewritten = relation.mapInputs(input -> splitRollups(input, estimator));
    return rewritten instanceof Aggregate upper
            && !upper.keys().isEmpty()
            && findExpand(upper.input()) instanceof Expand expand
            && expand.projections().size() > 1
            && expand.input() instanceof Aggregate lower
            && new GroupingSetSplitter(estimator, upper, expand, lower).trySplit()
                instanceof Relation split
        ? split
        : rewritten;
  }

  /** A union adds the rows that give an empty input its totals. */
  private static @Nullable Expand findExpand(Relation input) {
    if (input instanceof Union(List<Relation> branches, _)
        && branches.size() == 2
        && branches.getFirst() instanceof Project(Expand expand, _)
        && branches.getLast() instanceof Project(Relation.Values _, _)) {
      return expand;
    }
    return input instanceof Expand expand ? expand : null;
  }

  private @Nullable Relation trySplit() {
    Map<ColumnReference, Expression> finest = getLevelValues(0);
    List<List<Expression>> others = expand.projections().subList(1, expand.projections().size());
    Set<ColumnReference> read = findColumns(others.stream().flatMap(List::stream));
    List<ColumnReference> coarseKeys = Lists.filter(lower.keys(), read::contains);
    if (coarseKeys.isEmpty()
        || !Lists.map(upper.keys(), finest::get).containsAll(lower.keys())
        || !hasOwnGroups()
        || !upper.measures().values().stream().allMatch(this::combinesLowerMeasure)
        || !isWorthwhile(Lists.filter(lower.keys(), key -> !read.contains(key)))) {
      return null;
    }
    SequencedMap<ColumnReference, Expression> results = new LinkedHashMap<>();
    upper.keys().forEach(key -> results.put(key, requireNonNull(finest.get(key))));
    upper
        .measures()
        .forEach(
            (output, measure) ->
                results.put(
                    output, Expressions.createCast(measure.arguments().getFirst(), output.type())));
    Expand coarse =
        new Expand(
            new Aggregate(lower.input(), coarseKeys, lower.measures()), expand.columns(), others);
    return new Union(
        List.of(new Project(lower, results), upper.mapInputs(_ -> replaceExpand(coarse))),
        upper.columns());
  }

  /** Returns each input column of {@code upper} as an expression over {@code lower}. */
  private Map<ColumnReference, Expression> getLevelValues(int level) {
    Map<ColumnReference, Expression> expanded = new LinkedHashMap<>();
    for (int index = 0; index < expand.columns().size(); index++) {
      expanded.put(expand.columns().get(index), expand.projections().get(level).get(index));
    }
    if (!(upper.input() instanceof Union union)) {
      return expanded;
    }
    Map<ColumnReference, Expression> values =
        new LinkedHashMap<>(((Project) union.inputs().getFirst()).assignments());
    values.replaceAll((_, value) -> Expressions.substitute(value, expanded));
    return values;
  }

  private List<Map<ColumnReference, Expression>> listLevelValues() {
    return IntStream.range(0, expand.projections().size()).mapToObj(this::getLevelValues).toList();
  }

  /** Returns whether the last key, the level's index, separates the first level from all others. */
  private boolean hasOwnGroups() {
    ColumnReference key = upper.keys().getLast();
    List<Expression> indexes =
        Lists.map(listLevelValues(), values -> requireNonNull(values.get(key)));
    Expression first = indexes.getFirst();
    return indexes.stream().allMatch(Literal.class::isInstance)
        && indexes.lastIndexOf(first) == 0
        && (!(upper.input() instanceof Union union)
            || (union.inputs().getLast() instanceof Project(Relation.Values totals, var padding)
                && totals.columns().equals(List.of(key))
                && key.equals(padding.get(key))
                && !totals.rows().contains(List.of(first))));
  }

  /** Such a measure of one group is the lower result, and does not depend on the lower keys. */
  private boolean combinesLowerMeasure(Measure measure) {
    return measure.arguments().size() == 1
        && !measure.distinct()
        && lower.measures().get(measure.arguments().getFirst()) instanceof Measure part
        && part.isCombinable()
        && part.getCombiner() == measure.function()
        && listLevelValues().stream()
            .allMatch(
                values ->
                    measure
                            .arguments()
                            .getFirst()
                            .equals(values.get(measure.arguments().getFirst()))
                        && (measure.filter() == null
                            || Expressions.TRUE.equals(values.get(measure.filter()))));
  }

  private boolean isWorthwhile(List<ColumnReference> finestKeys) {
    Relation input = lower.input();
    if (finestKeys.isEmpty() || !RepeatableInputs.isScanWithLookups(input, estimator)) {
      return false;
    }
    double repeatedRows =
        estimator.estimateRows(input)
            + estimator.estimateScannedRows(input)
                / RepeatableInputs.SCANNED_ROWS_PER_AGGREGATED_ROW;
    return estimator.estimateRows(expand)
            >= Math.max(MIN_COPIED_ROWS, MIN_COPIED_ROWS_PER_REPEATED_ROW * repeatedRows)
        && estimator.estimateDistinctCount(input, finestKeys) >= MIN_VALUES_OF_FINEST_KEYS;
  }

  private Relation replaceExpand(Expand replacement) {
    if (!(upper.input() instanceof Union union)) {
      return replacement;
    }
    Relation rows = union.inputs().getFirst().mapInputs(_ -> replacement);
    return new Union(Lists.replace(union.inputs(), 0, rows), union.columns());
  }
}
