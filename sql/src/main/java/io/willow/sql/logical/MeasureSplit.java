package io.willow.sql.logical;

import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Computes measures in two aggregations, the upper one over the results of the lower one.
 *
 * @param casts the columns that the lower measures need besides those of the original input
 * @param results each original output as an expression over the upper measures
 */
public record MeasureSplit(
    ColumnAllocator allocator,
    Map<ColumnReference, Expression> casts,
    SequencedMap<ColumnReference, Measure> lower,
    SequencedMap<ColumnReference, Measure> upper,
    Map<ColumnReference, Expression> results) {

  public static boolean canSplit(Collection<Measure> measures) {
    return measures.stream()
        .allMatch(
            measure ->
                toSumIfAverage(measure).isCombinable() || isBigintSum(toSumIfAverage(measure)));
  }

  private static Measure toSumIfAverage(Measure measure) {
    return measure.function() == AggregateFunction.AVG
        ? new Measure(
            AggregateFunction.SUM,
            measure.arguments(),
            measure.filter(),
            measure.distinct(),
            List.of())
        : measure;
  }

  /** A part of such a sum may overflow although the total does not, so parts are decimals. */
  private static boolean isBigintSum(Measure measure) {
    return measure.function() == AggregateFunction.SUM
        && !measure.distinct()
        && measure.arguments().getFirst().type().equals(DataType.BIGINT);
  }

  public static MeasureSplit create(
      Map<ColumnReference, Measure> measures, ColumnAllocator allocator) {
    MeasureSplit split =
        new MeasureSplit(
            allocator,
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            new LinkedHashMap<>());
    measures.forEach(
        (output, measure) ->
            split.results.put(
                output,
                measure.function() == AggregateFunction.AVG
                    ? split.addAverage(measure)
                    : measure.restoreEmptyResult(
                        createCast(split.addMeasure(measure), output.type()))));
    return split;
  }

  private Expression addAverage(Measure average) {
    Measure count =
        new Measure(
            AggregateFunction.COUNT, average.arguments(), average.filter(), false, List.of());
    // Without rows the sum is NULL, so the count of 0 never divides.
    return new Call(
        ScalarFunction.DIVIDE,
        List.of(addMeasure(toSumIfAverage(average)), addMeasure(count)),
        average.getType());
  }

  private ColumnReference addMeasure(Measure measure) {
    Measure part = measure;
    if (isBigintSum(measure)) {
      Expression decimal =
          createCast(measure.arguments().getFirst(), TypeCoercion.toDecimalType(DataType.BIGINT));
      part =
          Measure.create(AggregateFunction.SUM, allocator.assignColumn(decimal, casts))
              .withFilter(measure.filter());
    }
    ColumnReference partial = allocator.createColumn(part.getType());
    Measure total = Measure.create(measure.getCombiner(), partial);
    ColumnReference result = allocator.createColumn(total.getType());
    lower.put(partial, part);
    upper.put(result, total);
    return result;
  }

  /** Returns the lower aggregation of {@code input}. */
  public Relation aggregateParts(Relation input, List<ColumnReference> keys) {
    return new Aggregate(Project.appendColumns(input, casts), keys, lower);
  }

  /** Returns the upper aggregation of {@code input}, with the original output columns. */
  public Relation combineResults(Relation input, List<ColumnReference> keys) {
    return Project.create(new Aggregate(input, keys, upper), keys, results);
  }
}
