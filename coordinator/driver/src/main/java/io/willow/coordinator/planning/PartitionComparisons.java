package io.willow.coordinator.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Field;
import io.willow.format.HivePartitions;
import io.willow.spi.TableChange;
import io.willow.sql.PlannedStatement.PartitionComparison;
import io.willow.sql.syntax.Operator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Evaluates the comparisons of DROP PARTITION. Unlike pruning, it is exact. */
final class PartitionComparisons {
  private PartitionComparisons() {}

  static TableChange.DropPartitions createDrop(List<List<PartitionComparison>> partitions) {
    return new TableChange.DropPartitions(
        createFilter(partitions),
        partitions.stream()
            .flatMap(List::stream)
            .filter(comparison -> comparison.operator() == Operator.IS_NOT_DISTINCT_FROM)
            .map(comparison -> HivePartitions.toKey(comparison.column().name()))
            .collect(Collectors.toSet()));
  }

  static Predicate<Map<String, String>> createFilter(List<List<PartitionComparison>> partitions) {
    return values ->
        partitions.stream()
            .anyMatch(
                comparisons ->
                    comparisons.stream().allMatch(comparison -> mayMatch(comparison, values)));
  }

  private static boolean mayMatch(PartitionComparison comparison, Map<String, String> values) {
    Field column = comparison.column();
    if (!(values.get(HivePartitions.toKey(column.name())) instanceof String text)) {
      return true;
    }
    Object actual = HivePartitions.parseValue(column, text);
    Object constant =
        comparison.value() instanceof String value
            ? HivePartitions.parseValue(column, value)
            : null;
    if (actual == null || constant == null) {
      return comparison.operator() == Operator.IS_NOT_DISTINCT_FROM
          && actual == null
          && constant == null;
    }
    int order = compareValues(actual, constant);
    return switch (comparison.operator()) {
      case IS_NOT_DISTINCT_FROM -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS_THAN -> order < 0;
      case LESS_THAN_OR_EQUAL -> order <= 0;
      case GREATER_THAN -> order > 0;
      case GREATER_THAN_OR_EQUAL -> order >= 0;
      default -> throw new IllegalArgumentException("Not a comparison: " + comparison.operator());
    };
  }

  /** Both values are of one column, and so of one comparable class. */
  @SuppressWarnings("unchecked")
  private static int compareValues(Object left, Object right) {
    return left instanceof String text
        ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8))
        : ((Comparable<Object>) left).compareTo(right);
  }
}
