package io.willow.sql.logical;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Computes measures in two aggregations, the upper one over the results of the lower one.
 *
 * @param results each original output as an expression over the upper measures
 */
public record MeasureSplit(
    SequencedMap<ColumnReference, Measure> lower,
    SequencedMap<ColumnReference, Measure> upper,
    Map<ColumnReference, Expression> results) {

  /** Splits measures that are all {@linkplain Measure#isCombinable combinable}. */
  public static MeasureSplit create(
      Map<ColumnReference, Measure> measures, ColumnAllocator allocator) {
    MeasureSplit split =
        new MeasureSplit(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
    measures.forEach(
        (output, measure) -> {
          ColumnReference partial = allocator.createColumn(output.type());
          Measure upper = Measure.create(measure.getCombiner(), partial);
          ColumnReference result = allocator.createColumn(upper.getType());
          split.lower.put(partial, measure);
          split.upper.put(result, upper);
          split.results.put(
              output, measure.restoreEmptyResult(Expressions.createCast(result, output.type())));
        });
    return split;
  }

  /** Returns the upper aggregation of {@code input}, with the original output columns. */
  public Relation combineResults(Relation input, List<ColumnReference> keys) {
    return Project.create(new Aggregate(input, keys, upper), keys, results);
  }
}
