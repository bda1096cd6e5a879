package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes the order-dependent measures of an aggregation agree on one order of its rows. Each would
 * otherwise order by its own value: {@code first(a), first(b)} could come from two rows, and the
 * elements of {@code collect_list(a), collect_list(b)} would not pair up. Measures that differ only
 * in their value and their filter are ordered by all their values: lists by further keys, and the
 * others as one measure of a struct for each filter.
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

  /**
   * Each filter has its own struct, so a hash stands for the further values of the other filters.
   */
  private static final int MAX_SHARED_VALUES = 4;

  private final ColumnAllocator allocator;
  private final SequencedMap<ColumnReference, Measure> measures;
  private final Map<ColumnReference, Expression> hashes = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> structs = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> results = new LinkedHashMap<>();

  private RowAlignment(ColumnAllocator allocator, Aggregate aggregate) {
    this.allocator = allocator;
    this.measures = new LinkedHashMap<>(aggregate.measures());
  }

  /** {@code grouper} may apply grouping sets. The result has the columns of all measures. */
  static Relation alignMeasures(
      Aggregate unordered, ColumnAllocator allocator, Function<Aggregate, Relation> grouper) {
    Aggregate aggregate = RowOrders.orderMeasures(unordered, allocator);
    Map<Measure, Map<ColumnReference, Measure>> groups = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              if (ORDER_DEPENDENT_FUNCTIONS.contains(measure.function()) && !measure.distinct()) {
                groups
                    .computeIfAbsent(
                        replaceValue(measure, PLACEHOLDER).withFilter(null),
                        _ -> new LinkedHashMap<>())
                    .put(output, measure);
              }
            });
    RowAlignment alignment = new RowAlignment(allocator, aggregate);
    groups.forEach(alignment::alignGroup);
    return Project.appendColumns(
        grouper.apply(
            new Aggregate(
                Project.appendColumns(
                    Project.appendColumns(aggregate.input(), alignment.hashes), alignment.structs),
                aggregate.keys(),
                alignment.measures)),
        alignment.results);
  }

  private void alignGroup(Measure template, Map<ColumnReference, Measure> group) {
    List<ColumnReference> values = listValues(group.values());
    if (values.size() == 1) {
      return;
    }
    if (template.function() == AggregateFunction.COLLECT_LIST) {
      List<SortKey> order =
          SortKey.removeRedundantKeys(
              Lists.concat(template.listOrderKeys(), Lists.map(values, SortKey::createAscending)));
      group.forEach((output, measure) -> measures.put(output, measure.withOrder(order)));
      return;
    }

    Map<Measure, Map<ColumnReference, Measure>> groupsByFilter = new LinkedHashMap<>();
    group.forEach(
        (output, measure) ->
            groupsByFilter
                .computeIfAbsent(template.withFilter(measure.filter()), _ -> new LinkedHashMap<>())
                .put(output, measure));
    boolean haveEqualValues =
        groupsByFilter.values().stream()
            .allMatch(members -> listValues(members.values()).size() == values.size());
    List<ColumnReference> sharedValues =
        haveEqualValues || values.size() <= MAX_SHARED_VALUES
            ? values
            : Lists.concat(values.subList(0, MAX_SHARED_VALUES - 1), List.of(addHash(values)));
    groupsByFilter.forEach(
        (filtered, members) -> {
          Expression struct =
              createStruct(
                  template.function(), Lists.union(sharedValues, listValues(members.values())));
          Measure merged = replaceValue(filtered, allocator.assignColumn(struct, structs));
          ColumnReference result = allocator.createColumn(merged.getType());
          measures.put(result, merged);
          members.forEach(
              (output, measure) -> {
                measures.remove(output);
                results.put(
                    output,
                    NestedValues.createFieldAccess(
                        result, getFieldName(measure.arguments().getFirst())));
              });
        });
  }

  private static List<ColumnReference> listValues(Collection<Measure> group) {
    return group.stream().map(measure -> measure.arguments().getFirst()).distinct().toList();
  }

  /** The function skips NULL, so the flags tell which column a value is in. */
  private ColumnReference addHash(List<ColumnReference> values) {
    return allocator.assignColumn(
        createCall(
            ScalarFunction.XXHASH64,
            values.stream()
                .flatMap(value -> Stream.of(createCall(ScalarFunction.IS_NULL, value), value))
                .toList()),
        hashes);
  }

  private static Expression createStruct(AggregateFunction function, List<ColumnReference> values) {
    List<String> names = new ArrayList<>();
    List<Expression> fields = new ArrayList<>();
    for (ColumnReference value : values) {
      if (function == AggregateFunction.FIRST) {
        // NULL is the least value, but FIRST prefers any other.
        names.add(getFieldName(value) + "_is_null");
        fields.add(createCall(ScalarFunction.IS_NULL, value));
      }
      names.add(getFieldName(value));
      fields.add(value);
    }
    return NestedValues.createStruct(names, fields);
  }

  private static String getFieldName(ColumnReference value) {
    return "value" + value.index();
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
