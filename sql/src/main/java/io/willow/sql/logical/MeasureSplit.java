package io.willow.sql.logical;

import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.TypeCoercion;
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
    Map<ColumnReference, Expression> casts,
    SequencedMap<ColumnReference, Measure> lower,
    SequencedMap<ColumnReference, Measure> upper,
    Map<ColumnReference, Expression> results) {

  public static boolean canSplit(Collection<Measure> measures) {
    return measures.stream().allMatch(measure -> measure.isCombinable() || isBigintSum(measure));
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
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            new LinkedHashMap<>());
    measures.forEach(
        (output, measure) -> {
          Measure lower = measure;
          if (isBigintSum(measure)) {
            Expression decimal =
                createCast(
                    measure.arguments().getFirst(), TypeCoercion.toDecimalType(DataType.BIGINT));
            lower =
                new Measure(
                    AggregateFunction.SUM,
                    List.of(allocator.assignColumn(decimal, split.casts)),
                    measure.filter(),
                    false,
                    List.of());
          }
          ColumnReference partial = allocator.createColumn(lower.getType());
          Measure upper = Measure.create(measure.getCombiner(), partial);
          ColumnReference result = allocator.createColumn(upper.getType());
          split.lower.put(partial, lower);
          split.upper.put(result, upper);
          split.results.put(output, measure.restoreEmptyResult(createCast(result, output.type())));
        });
    return split;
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
