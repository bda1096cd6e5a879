package io.willow.coordinator.planning;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.ColumnStatistics;
import io.willow.format.HivePartitions;
import io.willow.format.StatisticsPruner;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.PlanNode;
import io.willow.sql.logical.ConstantFolder;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Prunes partitions by a scan's filters, including those that call functions on partition columns,
 * such as {@code to_date(dt) >= DATE '2026-03-01'}. It folds each filter with the values of a
 * partition.
 */
final class PartitionPruner {
  private PartitionPruner() {}

  static Predicate<Map<String, String>> createFilter(PlanNode.Scan scan) {
    if (scan.filters().isEmpty()) {
      return _ -> true;
    }
    Schema columns = new Schema(scan.columns());
    if (scan.filters().stream().allMatch(StatisticsPruner::isAnalyzable)) {
      return values ->
          StatisticsPruner.mayMatch(scan.filters(), HivePartitions.getStatistics(values, columns));
    }
    // The files of a partition are usually adjacent.
    AtomicReference<Map.Entry<Map<String, String>, Boolean>> lastResult =
        new AtomicReference<>(Map.entry(Map.of(), true));
    return values ->
        lastResult
            .updateAndGet(
                last ->
                    last.getKey().equals(values)
                        ? last
                        : Map.entry(Map.copyOf(values), mayMatch(scan, values)))
            .getValue();
  }

  private static boolean mayMatch(PlanNode.Scan scan, Map<String, String> partitionValues) {
    Map<Expression, Expression> constants = new HashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      Field column = scan.columns().get(index);
      if (partitionValues.get(HivePartitions.toKey(column.name())) instanceof String text) {
        constants.put(
            new ColumnReference(index, column.type()),
            new Literal(HivePartitions.parseValue(column, text), column.type()));
      }
    }
    return StatisticsPruner.mayMatch(
        Lists.map(
            scan.filters(),
            filter -> ConstantFolder.foldTree(Expressions.substitute(filter, constants))),
        Collections.nCopies(scan.columns().size(), ColumnStatistics.UNKNOWN));
  }
}
