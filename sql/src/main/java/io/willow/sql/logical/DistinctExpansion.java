package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds the two aggregations over expanded rows that {@link DistinctRewriter#expandDistinct}
 * describes. Each of {@code copies} lists the DISTINCT arguments that one copy of a row keeps.
 */
final class DistinctExpansion {
  private final Aggregate aggregate;
  private final List<List<ColumnReference>> copies;
  private final ColumnAllocator allocator;
  private final ColumnReference copyIndex;
  private final Map<ColumnReference, ColumnReference> distinctColumns = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> lowerFilters = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> upperFilters = new LinkedHashMap<>();
  private final SequencedMap<ColumnReference, Measure> lowerMeasures = new LinkedHashMap<>();

  DistinctExpansion(
      Aggregate aggregate, List<List<ColumnReference>> copies, ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.copies = copies;
    this.allocator = allocator;
    for (List<ColumnReference> copy : copies) {
      for (ColumnReference column : copy) {
        distinctColumns.computeIfAbsent(column, _ -> allocator.createColumn(column.type()));
      }
    }
    copyIndex = allocator.createColumn(DataType.INTEGER);
  }

  Relation createRelation() {
    SequencedMap<ColumnReference, Measure> upperMeasures = new LinkedHashMap<>();
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              Measure upper =
                  measure.distinct()
                      ? splitDistinctMeasure(measure)
                      : splitPlainMeasure(measure, output.type());
              ColumnReference result = allocator.createColumn(upper.getType());
              upperMeasures.put(result, upper);
              results.put(
                  output,
                  measure.restoreEmptyResult(Expressions.createCast(result, output.type())));
            });
    List<ColumnReference> addedColumns = Lists.concat(distinctColumns.values(), List.of(copyIndex));
    Relation lower =
        new Aggregate(
            Project.appendColumns(expandInput(addedColumns), lowerFilters),
            Lists.concat(
                aggregate.keys(), copies.size() == 1 ? distinctColumns.values() : addedColumns),
            lowerMeasures);
    return Project.create(
        new Aggregate(Project.appendColumns(lower, upperFilters), aggregate.keys(), upperMeasures),
        aggregate.keys(),
        results);
  }

  /** Adds the measure's lower part, which is only its filter, and returns the upper part. */
  private Measure splitDistinctMeasure(Measure measure) {
    ColumnReference anyPasses = null;
    if (measure.filter() instanceof ColumnReference filter) {
      anyPasses = allocator.createColumn(DataType.BOOLEAN);
      lowerMeasures.put(anyPasses, Measure.create(AggregateFunction.BOOL_OR, filter));
    }
    return new Measure(
        measure.function(),
        Lists.map(measure.arguments(), distinctColumns::get),
        createFilter(measure, anyPasses, upperFilters),
        false,
        measure.orderings());
  }

  /** Adds the measure's lower part, and returns the upper part that combines its results. */
  private Measure splitPlainMeasure(Measure measure, DataType type) {
    ColumnReference partial = allocator.createColumn(type);
    lowerMeasures.put(
        partial, measure.withFilter(createFilter(measure, measure.filter(), lowerFilters)));
    AggregateFunction combiner =
        measure.isCombinable() ? measure.getCombiner() : AggregateFunction.MIN;
    return new Measure(
        combiner, List.of(partial), createFilter(measure, null, upperFilters), false, List.of());
  }

  private Relation expandInput(List<ColumnReference> addedColumns) {
    List<ColumnReference> inputColumns = aggregate.input().columns();
    List<List<Expression>> projections = new ArrayList<>();
    for (List<ColumnReference> copy : copies) {
      List<Expression> projection = new ArrayList<>(inputColumns);
      distinctColumns
          .keySet()
          .forEach(
              column -> projection.add(Expressions.keepColumnIf(copy.contains(column), column)));
      projection.add(Expressions.createInteger(projections.size()));
      projections.add(projection);
    }
    return new Relation.Expand(
        aggregate.input(), Lists.concat(inputColumns, addedColumns), projections);
  }

  /**
   * Returns a column that selects the rows of the measure's copy that satisfy {@code condition}.
   */
  private @Nullable ColumnReference createFilter(
      Measure measure,
      @Nullable Expression condition,
      Map<ColumnReference, Expression> assignments) {
    List<Expression> conjuncts = new ArrayList<>();
    if (copies.size() > 1) {
      Literal index = Expressions.createInteger(DistinctRewriter.findCopy(measure, copies));
      conjuncts.add(Expressions.createCall(ScalarFunction.EQUAL, copyIndex, index));
    }
    if (condition != null) {
      conjuncts.add(condition);
    }
    return conjuncts.isEmpty()
        ? null
        : allocator.assignColumn(Expressions.createConjunction(conjuncts), assignments);
  }
}
