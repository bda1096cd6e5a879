package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/**
 * Makes the order-dependent measures of an aggregation agree on one order of its rows. Each would
 * otherwise order by its own value: {@code first(a), first(b)} could come from two rows, and the
 * elements of {@code collect_list(a), collect_list(b)} would not pair up. Measures that differ only
 * in their value become one measure of a struct, except that lists are each ordered by all values.
 */
final class RowAlignment {
  private static final Set<AggregateFunction> ORDER_DEPENDENT_FUNCTIONS =
      Set.of(
          AggregateFunction.FIRST,
          AggregateFunction.LAST,
          AggregateFunction.MIN_BY,
          AggregateFunction.MAX_BY,
          AggregateFunction.COLLECT_LIST);

  /** Stands for the value when measures are compared. */
  private static final ColumnReference PLACEHOLDER = new ColumnReference(-1, DataType.BOOLEAN);

  private RowAlignment() {}

  /** {@code grouper} may apply grouping sets. The result has the columns of all measures. */
  static Relation alignMeasures(
      Aggregate unordered, ColumnAllocator allocator, Function<Aggregate, Relation> grouper) {
    Aggregate aggregate = RowOrders.orderMeasures(unordered, allocator);
    Map<Measure, Map<ColumnReference, ColumnReference>> valuesByTemplate = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              if (ORDER_DEPENDENT_FUNCTIONS.contains(measure.function()) && !measure.distinct()) {
                valuesByTemplate
                    .computeIfAbsent(replaceValue(measure, PLACEHOLDER), _ -> new LinkedHashMap<>())
                    .put(output, measure.arguments().getFirst());
              }
            });
    valuesByTemplate.values().removeIf(values -> values.size() == 1);

    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
    Map<ColumnReference, Expression> structs = new LinkedHashMap<>();
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    valuesByTemplate.forEach(
        (template, values) -> {
          if (template.function() == AggregateFunction.COLLECT_LIST) {
            List<SortKey> order =
                SortKey.removeRedundantKeys(
                    Lists.concat(
                        template.listOrderKeys(),
                        Lists.map(values.values(), SortKey::createAscending)));
            values.forEach(
                (output, value) ->
                    measures.put(output, replaceValue(template, value).withOrder(order)));
            return;
          }
          Measure merged =
              replaceValue(
                  template,
                  allocator.assignColumn(createStruct(template.function(), values), structs));
          ColumnReference result = allocator.createColumn(merged.getType());
          measures.put(result, merged);
          for (ColumnReference output : values.keySet()) {
            measures.remove(output);
            results.put(output, NestedValues.createFieldAccess(result, getFieldName(output)));
          }
        });
    return Project.appendColumns(
        grouper.apply(
            new Aggregate(
                Project.appendColumns(aggregate.input(), structs), aggregate.keys(), measures)),
        results);
  }

  private static Expression createStruct(
      AggregateFunction function, Map<ColumnReference, ColumnReference> valuesByOutput) {
    List<String> names = new ArrayList<>();
    List<Expression> fields = new ArrayList<>();
    valuesByOutput.forEach(
        (output, value) -> {
          if (function == AggregateFunction.FIRST) {
            // NULL is the least value, but FIRST prefers any other.
            names.add(getFieldName(output) + "_is_null");
            fields.add(createCall(ScalarFunction.IS_NULL, value));
          }
          names.add(getFieldName(output));
          fields.add(value);
        });
    return NestedValues.createStruct(names, fields);
  }

  private static String getFieldName(ColumnReference output) {
    return "value" + output.index();
  }

  private static Measure replaceValue(Measure measure, ColumnReference value) {
    return new Measure(
        measure.function(),
        Lists.replace(measure.arguments(), 0, value),
        measure.filter(),
        measure.distinct(),
        measure.orderings());
  }
}
