package io.willow.sql.logical;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes percentiles or distinct counts of many columns together. Each needs a sort or a hash
 * table of its own, so the columns of one type become rows of a <em>slot</em> number and a value,
 * and one aggregation by the keys and the slot serves them all.
 */
public final class MeasureUnpivoter {
  /** Fewer distinct counts are faster in stages of their own, which keep their dictionaries. */
  private static final int MIN_DISTINCT_SLOTS = 16;

  /** Computing an input again costs about as much as this many sorts of it. */
  private static final int SLOTS_PER_REPETITION = 3;

  private record Slot(ColumnReference value, @Nullable ColumnReference filter) {}

  private record Family(boolean isPercentile, DataType type) {}

  private final ColumnAllocator allocator;
  private final Aggregate aggregate;
  private final ColumnReference slotNumber;
  private final List<Relation> branches = new ArrayList<>();
  private final SequencedMap<ColumnReference, Measure> mergers = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> slotTests = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> results = new LinkedHashMap<>();

  private MeasureUnpivoter(ColumnAllocator allocator, Aggregate aggregate) {
    this.allocator = allocator;
    this.aggregate = aggregate;
    this.slotNumber = allocator.createColumn(DataType.INTEGER);
  }

  /** Returns null if the aggregation has too few such measures. */
  public static @Nullable Relation tryUnpivot(
      Aggregate aggregate, ColumnAllocator allocator, BooleanSupplier isCheapToRepeat) {
    Map<Family, Map<ColumnReference, Measure>> families = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              boolean isPercentile = PercentileRewriter.isPercentile(measure);
              if (isPercentile
                  ? !measure.distinct()
                  : measure.distinct()
                      && measure.function() == AggregateFunction.COUNT
                      && measure.arguments().size() == 1) {
                families
                    .computeIfAbsent(
                        new Family(isPercentile, measure.arguments().getFirst().type()),
                        _ -> new LinkedHashMap<>())
                    .put(output, measure);
              }
            });
    families
        .entrySet()
        .removeIf(
            family ->
                !family.getKey().isPercentile
                    && listSlots(family.getValue()).size() < MIN_DISTINCT_SLOTS);
    SequencedMap<ColumnReference, Measure> others = new LinkedHashMap<>(aggregate.measures());
    families.values().forEach(family -> others.keySet().removeAll(family.keySet()));
    int slotCount = families.values().stream().mapToInt(family -> listSlots(family).size()).sum();
    int repetitionCount = families.size() - (others.isEmpty() ? 1 : 0);
    if (slotCount < 2
        || (slotCount <= SLOTS_PER_REPETITION * repetitionCount
            && !isCheapToRepeat.getAsBoolean())) {
      return null;
    }
    MeasureUnpivoter unpivoter = new MeasureUnpivoter(allocator, aggregate);
    families.values().forEach(unpivoter::addFamily);
    if (!others.isEmpty()) {
      unpivoter.addOthers(others);
    }
    return unpivoter.mergeBranches();
  }

  private static List<Slot> listSlots(Map<ColumnReference, Measure> measures) {
    return measures.values().stream().map(MeasureUnpivoter::getSlot).distinct().toList();
  }

  private static Slot getSlot(Measure measure) {
    return new Slot(measure.arguments().getFirst(), measure.filter());
  }

  /** Every slot gets every function of the family, and each output takes the one that it needs. */
  private void addFamily(Map<ColumnReference, Measure> measures) {
    List<Slot> slots = listSlots(measures);
    ColumnReference value = allocator.createColumn(slots.getFirst().value.type());
    Map<ColumnReference, Expression> filteredValues = new LinkedHashMap<>();
    List<ColumnReference> kept =
        Stream.concat(
                aggregate.keys().stream(),
                measures.values().stream().flatMap(measure -> measure.arguments().stream().skip(1)))
            .distinct()
            .toList();
    List<List<Expression>> projections = new ArrayList<>();
    Map<Slot, ColumnReference> tests = new HashMap<>();
    for (Slot slot : slots) {
      Literal number = createInteger(slotTests.size());
      Expression filtered =
          slot.filter == null
              ? slot.value
              : createCall(
                  ScalarFunction.IF, slot.filter, slot.value, new Literal(null, value.type()));
      projections.add(
          Lists.concat(kept, List.of(number, allocator.assignColumn(filtered, filteredValues))));
      tests.put(
          slot,
          allocator.assignColumn(createCall(ScalarFunction.EQUAL, slotNumber, number), slotTests));
    }
    Map<Measure, ColumnReference> parts = new LinkedHashMap<>();
    measures.forEach(
        (output, measure) -> {
          Measure shared =
              new Measure(
                  measure.function(),
                  Lists.replace(measure.arguments(), 0, value),
                  null,
                  measure.distinct(),
                  List.of());
          addMerger(
              output,
              measure,
              parts.computeIfAbsent(shared, _ -> allocator.createColumn(output.type())),
              tests.get(getSlot(measure)));
        });
    SequencedMap<ColumnReference, Measure> partMeasures = new LinkedHashMap<>();
    parts.forEach((measure, part) -> partMeasures.put(part, measure));
    branches.add(
        new Aggregate(
            new Relation.Expand(
                Project.appendColumns(aggregate.input(), filteredValues),
                Lists.concat(kept, List.of(slotNumber, value)),
                projections),
            Lists.concat(aggregate.keys(), List.of(slotNumber)),
            partMeasures));
  }

  private void addOthers(Map<ColumnReference, Measure> measures) {
    SequencedMap<ColumnReference, Measure> parts = new LinkedHashMap<>();
    measures.forEach(
        (output, measure) -> {
          ColumnReference part = allocator.createColumn(output.type());
          parts.put(part, measure);
          addMerger(output, measure, part, null);
        });
    branches.add(new Aggregate(aggregate.input(), aggregate.keys(), parts));
  }

  /** One row of each group has the part, so its minimum is that value. */
  private void addMerger(
      ColumnReference output,
      Measure measure,
      ColumnReference part,
      @Nullable ColumnReference slotTest) {
    ColumnReference merged = allocator.createColumn(output.type());
    mergers.put(merged, Measure.create(AggregateFunction.MIN, part).withFilter(slotTest));
    results.put(output, measure.restoreEmptyResult(merged));
  }

  private Relation mergeBranches() {
    List<ColumnReference> columns =
        branches.stream().flatMap(branch -> branch.columns().stream()).distinct().toList();
    List<Relation> padded =
        Lists.map(
            branches,
            branch -> {
              Set<ColumnReference> own = Set.copyOf(branch.columns());
              Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
              columns.forEach(
                  column ->
                      assignments.put(
                          column, Expressions.keepColumnIf(own.contains(column), column)));
              return Project.create(branch, List.of(), assignments);
            });
    Relation parts = padded.size() == 1 ? padded.getFirst() : new Relation.Union(padded, columns);
    return Project.create(
        new Aggregate(Project.appendColumns(parts, slotTests), aggregate.keys(), mergers),
        aggregate.keys(),
        results);
  }
}
