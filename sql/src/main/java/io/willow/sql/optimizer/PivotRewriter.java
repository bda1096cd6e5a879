package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.SeparateAggregates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the cost of a row independent of the number of {@linkplain PivotMeasure pivot measures}. A
 * join with the constants gives each row a <em>slot</em> number, one aggregation groups by the keys
 * and the slot, and a second one moves each slot's results to their columns.
 */
final class PivotRewriter {
  /** With this many slots, testing each one costs more than the second aggregation. */
  private static final int MIN_SLOT_COUNT = 24;

  /** Fewer slots suffice if the second aggregation gets few rows. */
  private static final int MIN_REDUCING_SLOT_COUNT = 6;

  private static final double MIN_REDUCTION = 20;
  private static final double MIN_REDUCED_ROWS = 500_000;

  /** Inlining nested projections can grow an expression exponentially. */
  private static final int MAX_EXPRESSION_NODES = 200;

  private final ColumnAllocator allocator;
  private final Map<ColumnReference, PivotMeasure> pivots;
  private final ColumnReference slot;
  private final Map<List<Literal>, Literal> slotsByConstants = new LinkedHashMap<>();
  private final Map<PivotMeasure.Template, Set<Expression>> slotsByTemplate = new HashMap<>();
  private final Map<Expression, ColumnReference> lowerInputs = new LinkedHashMap<>();
  private final Map<Measure, ColumnReference> lowerMeasures = new LinkedHashMap<>();
  private final Map<Expression, ColumnReference> slotTests = new LinkedHashMap<>();
  private final Map<Measure, ColumnReference> upperMeasures = new LinkedHashMap<>();

  private PivotRewriter(ColumnAllocator allocator, Map<ColumnReference, PivotMeasure> pivots) {
    this.allocator = allocator;
    this.pivots = pivots;
    this.slot = allocator.createColumn(DataType.INTEGER);
    for (PivotMeasure pivot : pivots.values()) {
      Literal number =
          slotsByConstants.computeIfAbsent(
              pivot.constants(), _ -> Expressions.createInteger(slotsByConstants.size()));
      slotsByTemplate.computeIfAbsent(pivot.template(), _ -> new LinkedHashSet<>()).add(number);
    }
  }

  /**
   * Call before {@link #tryRewrite}, which evaluates a template in the slots of all measures. One
   * that is not among {@code required} could fail there.
   */
  static Relation removeUnreadPivots(Relation relation, Set<ColumnReference> required) {
    Relation pruned = relation;
    List<ColumnReference> unread = List.of();
    if (relation instanceof Aggregate aggregate
        && aggregate.measures().size() >= MIN_REDUCING_SLOT_COUNT
        && aggregate.input() instanceof Project top) {
      Set<ColumnReference> pivots = findPivots(aggregate, mergeProjections(top)).keySet();
      if (pivots.size() >= MIN_REDUCING_SLOT_COUNT) {
        unread = Lists.filter(pivots, column -> !required.contains(column));
        pruned =
            aggregate.retainMeasures(
                column -> required.contains(column) || !pivots.contains(column));
      }
    }
    Set<ColumnReference> read = pruned.findInputColumns(required);
    return RedundancyRemover.appendNulls(
        pruned.mapInputs(input -> removeUnreadPivots(input, read)), unread);
  }

  /** Returns null if the aggregation has too few pivot measures. */
  static @Nullable Relation tryRewrite(
      Aggregate aggregate, ColumnAllocator allocator, Estimator estimator) {
    if (aggregate.measures().size() < MIN_REDUCING_SLOT_COUNT
        || !(aggregate.input() instanceof Project top)) {
      return null;
    }
    Project input = mergeProjections(top);
    Map<ColumnReference, PivotMeasure> pivots = findPivots(aggregate, input);
    long slotCount = pivots.values().stream().map(PivotMeasure::constants).distinct().count();
    long templateCount = pivots.values().stream().map(PivotMeasure::template).distinct().count();
    if (slotCount < MIN_REDUCING_SLOT_COUNT
        || pivots.size() < MIN_REDUCING_SLOT_COUNT * templateCount
        || (slotCount < MIN_SLOT_COUNT && !reducesRows(aggregate, slotCount, estimator))) {
      return null;
    }
    Map<ColumnReference, Measure> others = new LinkedHashMap<>(aggregate.measures());
    others.keySet().removeAll(pivots.keySet());
    if (others.values().stream().allMatch(Measure::isCombinable)) {
      return new PivotRewriter(allocator, pivots).rewrite(aggregate, input);
    }
    Set<Measure> separate = Set.copyOf(others.values());
    return slotCount < MIN_SLOT_COUNT
        ? null
        : SeparateAggregates.aggregateSeparately(aggregate, separate::contains, allocator);
  }

  private static boolean reducesRows(Aggregate aggregate, long slotCount, Estimator estimator) {
    double groupCount = estimator.estimateDistinctCount(aggregate.input(), aggregate.keys());
    return estimator.estimateRows(aggregate.input())
        >= Math.max(MIN_REDUCED_ROWS, MIN_REDUCTION * groupCount * (double) slotCount);
  }

  private static Project mergeProjections(Project top) {
    if (!(top.input() instanceof Project below)) {
      return top;
    }
    SequencedMap<ColumnReference, Expression> merged = new LinkedHashMap<>(top.assignments());
    merged.replaceAll((_, value) -> Expressions.substitute(value, below.assignments()));
    return merged.values().stream()
            .allMatch(value -> Expressions.countNodes(value) <= MAX_EXPRESSION_NODES)
        ? mergeProjections(new Project(below.input(), merged))
        : top;
  }

  /** Returns the pivot measures with the most frequent axes. */
  private static Map<ColumnReference, PivotMeasure> findPivots(Aggregate aggregate, Project input) {
    Map<List<Expression>, Map<ColumnReference, PivotMeasure>> byAxes = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              if (PivotMeasure.tryCreate(measure, input.assignments())
                  instanceof PivotMeasure pivot) {
                byAxes.computeIfAbsent(pivot.axes(), _ -> new LinkedHashMap<>()).put(output, pivot);
              }
            });
    return byAxes.values().stream().max(Comparator.comparingInt(Map::size)).orElse(Map.of());
  }

  private Relation rewrite(Aggregate aggregate, Project input) {
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              Expression result =
                  pivots.get(output) instanceof PivotMeasure pivot
                      ? addPivot(pivot)
                      : addCombined(
                          measure.mapColumns(
                              column -> addInput(requireNonNull(input.assignments().get(column)))));
              results.put(
                  output,
                  measure.restoreEmptyResult(Expressions.createCast(result, output.type())));
            });
    Map<ColumnReference, Expression> lowerValues = invert(lowerInputs);
    aggregate.keys().forEach(key -> lowerValues.put(key, input.assignments().get(key)));
    Relation lower =
        new Aggregate(
            Project.create(joinSlots(input.input()), List.of(slot), lowerValues),
            Lists.concat(aggregate.keys(), List.of(slot)),
            invert(lowerMeasures));
    return Project.create(
        new Aggregate(
            Project.appendColumns(lower, invert(slotTests)),
            aggregate.keys(),
            invert(upperMeasures)),
        aggregate.keys(),
        results);
  }

  /** A row that matches no constants has the slot NULL, since it still creates its group. */
  private Relation joinSlots(Relation source) {
    List<Expression> axes = pivots.values().iterator().next().axes();
    List<ColumnReference> constants = Lists.map(axes, axis -> allocator.createColumn(axis.type()));
    List<Expression> conjuncts = new ArrayList<>();
    Map<ColumnReference, Expression> axisValues = new LinkedHashMap<>();
    for (int index = 0; index < axes.size(); index++) {
      conjuncts.add(
          createCall(
              ScalarFunction.IS_NOT_DISTINCT_FROM,
              allocator.assignColumn(axes.get(index), axisValues),
              constants.get(index)));
    }
    List<List<Literal>> rows = new ArrayList<>();
    slotsByConstants.forEach((values, number) -> rows.add(Lists.concat(values, List.of(number))));
    return new Join(
        JoinType.PROBE_OUTER,
        Project.appendColumns(source, axisValues),
        new Relation.Values(Lists.concat(constants, List.of(slot)), rows),
        conjuncts);
  }

  private Expression addPivot(PivotMeasure pivot) {
    PivotMeasure.Template template = pivot.template();
    Set<Expression> slots = requireNonNull(slotsByTemplate.get(template));
    // The template must not fail, by an overflow or otherwise, in slots that no measure reads.
    Expression isRead =
        slots.size() == slotsByConstants.size()
            ? createCall(ScalarFunction.IS_NOT_NULL, slot)
            : createCall(ScalarFunction.IN, Lists.concat(List.of(slot), slots));
    Literal number = requireNonNull(slotsByConstants.get(pivot.constants()));
    Expression result = addSlotResult(template.toMeasure(isRead, this::addInput), number);
    if (template.otherwise() == null) {
      return result;
    }
    Measure count = Measure.create(AggregateFunction.COUNT);
    return template.includeOtherRows(
        result,
        createCall(
            ScalarFunction.GREATER_THAN,
            addCombined(count),
            count.restoreEmptyResult(addSlotResult(count, number))));
  }

  /** One row of each group has the slot, so the minimum is that row's value. */
  private Expression addSlotResult(Measure lower, Literal number) {
    ColumnReference test =
        slotTests.computeIfAbsent(
            createCall(ScalarFunction.EQUAL, slot, number),
            _ -> allocator.createColumn(DataType.BOOLEAN));
    return addMeasure(
        Measure.create(AggregateFunction.MIN, addMeasure(lower, lowerMeasures)).withFilter(test),
        upperMeasures);
  }

  private Expression addCombined(Measure lower) {
    return addMeasure(
        Measure.create(lower.getCombiner(), addMeasure(lower, lowerMeasures)), upperMeasures);
  }

  private ColumnReference addMeasure(Measure measure, Map<Measure, ColumnReference> measures) {
    return measures.computeIfAbsent(measure, _ -> allocator.createColumn(measure.getType()));
  }

  private ColumnReference addInput(Expression value) {
    return lowerInputs.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
  }

  private static <T> SequencedMap<ColumnReference, T> invert(Map<T, ColumnReference> columns) {
    return columns.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getValue, Map.Entry::getKey, (first, _) -> first, LinkedHashMap::new));
  }
}
