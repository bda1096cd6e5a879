package io.willow.sql.physical;

import static io.willow.sql.logical.Expressions.createCall;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.PlanNode;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans an aggregation that has lists, sets or strings. A sort brings each group's values into
 * their order, so no state but the result grows with a group.
 */
record SortedAggregatePlanner(
    FragmentPlanner planner,
    Relation input,
    List<ColumnReference> keys,
    List<ColumnReference> results,
    List<Measure> measures) {

  Fragment planAggregate() {
    List<ColumnReference> layout =
        Stream.concat(keys.stream(), measures.stream().flatMap(Measure::streamColumns))
            .distinct()
            .toList();
    List<Fragment> branches = planner.planBranches(input, layout);
    Fragment rows =
        FragmentPlanner.createUnion(
            Lists.map(
                branches,
                branch ->
                    branches.size() == 1 && branch.distribution().colocates(keys)
                        ? branch
                        : planner.stages().partitionRows(branch, keys)));
    List<List<SortKey>> orders =
        measures.stream()
            .filter(measure -> measure.function().isCollection())
            .map(Measure::listTotalOrder)
            .distinct()
            .toList();
    return orders.size() == 1
        ? addAggregate(rows, orders.getFirst(), measures)
        : aggregateCopies(rows, orders);
  }

  /**
   * Copies each row once per order. A copy has NULL in the columns of the others, and collections
   * skip NULL, so one sort by all orders serves them all. Other measures read the first copy.
   */
  private Fragment aggregateCopies(Fragment rows, List<List<SortKey>> orders) {
    ColumnReference isFirstCopy = planner.allocator().createColumn(DataType.BOOLEAN);
    List<Map<ColumnReference, ColumnReference>> copies =
        Lists.map(orders, _ -> new LinkedHashMap<>());
    List<Measure> renamed = new ArrayList<>();
    List<Expression> isNeeded = new ArrayList<>(List.of(isFirstCopy));
    for (Measure measure : measures) {
      boolean isCollection = measure.function().isCollection();
      Map<ColumnReference, ColumnReference> copy =
          copies.get(isCollection ? orders.indexOf(measure.listTotalOrder()) : 0);
      UnaryOperator<ColumnReference> rename =
          column ->
              copy.computeIfAbsent(column, _ -> planner.allocator().createColumn(column.type()));
      ColumnReference filter =
          measure.filter() != null
              ? rename.apply(measure.filter())
              : isCollection ? null : isFirstCopy;
      renamed.add(
          new Measure(
              measure.function(),
              Lists.map(measure.arguments(), rename),
              filter,
              false,
              measure.orderings()));
      if (isCollection) {
        isNeeded.add(
            createCall(ScalarFunction.IS_NOT_NULL, renamed.getLast().arguments().getFirst()));
      }
    }
    List<ColumnReference> columns = new ArrayList<>(Lists.concat(keys, List.of(isFirstCopy)));
    copies.forEach(copy -> columns.addAll(copy.values()));
    List<List<Expression>> projections =
        IntStream.range(0, copies.size())
            .mapToObj(
                index -> Expressions.resolveIndexes(projectCopy(copies, index), rows.columns()))
            .toList();
    return addAggregate(
        new Fragment(
                new PlanNode.Expand(rows.node(), projections),
                columns,
                rows.distribution().renameColumns(keys, keys))
            .addFilter(List.of(createCall(ScalarFunction.OR, isNeeded))),
        renamed.stream()
            .filter(measure -> measure.function().isCollection())
            .flatMap(measure -> measure.listTotalOrder().stream())
            .distinct()
            .toList(),
        renamed);
  }

  private List<Expression> projectCopy(
      List<Map<ColumnReference, ColumnReference>> copies, int copyIndex) {
    List<Expression> projection = new ArrayList<>(keys);
    projection.add(new Literal(copyIndex == 0, DataType.BOOLEAN));
    for (int index = 0; index < copies.size(); index++) {
      for (ColumnReference column : copies.get(index).keySet()) {
        projection.add(index == copyIndex ? column : new Literal(null, column.type()));
      }
    }
    return projection;
  }

  private Fragment addAggregate(Fragment rows, List<SortKey> order, List<Measure> calls) {
    List<SortKey> keyOrder = Lists.map(keys, SortKey::createAscending);
    Fragment sorted = rows.addSort(SortKey.removeRedundantKeys(Lists.concat(keyOrder, order)));
    return new Fragment(
        new PlanNode.SortedAggregate(
            sorted.node(),
            sorted.getIndexes(keys),
            Lists.map(
                calls,
                call ->
                    (call.function().isCollection() ? call.withOrder(List.of()) : call)
                        .toCall(sorted.columns())),
            IntStream.range(0, results.size()).mapToObj(this::createLabel).toList()),
        Lists.concat(keys, results),
        sorted.distribution());
  }

  private String createLabel(int index) {
    String function = measures.get(index).function().name().toLowerCase(Locale.ROOT);
    return planner
        .allocator()
        .findOutputName(results.get(index))
        .map(name -> "column " + name + " (" + function + ")")
        .orElse(function);
  }
}
