package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the seeds whose random values may have selected a relation's rows. A value is a hash of its
 * seed and its row, so with such a seed it is no longer uniform over those rows.
 */
public final class RandomSeeds {
  /** Starts the value of an unused column that stands for a seed. */
  private static final String MARKER_PREFIX = "$usedSeed:";

  private static final String PROPERTY = "willow.cache.usedSeeds";

  private RandomSeeds() {}

  public static Set<Long> listUsedSeeds(Relation relation) {
    Set<Long> seeds = new TreeSet<>();
    collectSeeds(relation, /* isBelowSelection= */ false, seeds);
    return seeds;
  }

  /** Returns {@code stored}, a copy of the rows of {@code original}, with the seeds of that. */
  public static Relation inheritSeeds(
      Relation stored, Relation original, ColumnAllocator allocator) {
    return addMarkers(stored, Lists.map(listUsedSeeds(original), String::valueOf), allocator);
  }

  /** Adds the seeds of {@code rows} to the {@code properties} of the table that stores them. */
  public static void recordSeeds(Relation rows, Map<String, String> properties) {
    Set<Long> seeds = listUsedSeeds(rows);
    if (!seeds.isEmpty()) {
      properties.put(PROPERTY, String.join(",", Lists.map(seeds, String::valueOf)));
    }
  }

  /** Returns the {@code scan} of a table with the seeds of {@link #recordSeeds}. */
  public static Relation restoreSeeds(
      Relation scan, Map<String, String> properties, ColumnAllocator allocator) {
    return properties.get(PROPERTY) instanceof String seeds
        ? addMarkers(scan, List.of(seeds.split(",")), allocator)
        : scan;
  }

  private static Relation addMarkers(
      Relation stored, List<String> seeds, ColumnAllocator allocator) {
    Map<ColumnReference, Expression> markers = new LinkedHashMap<>();
    for (String seed : seeds) {
      markers.put(
          allocator.createColumn(DataType.VARCHAR), Expressions.createString(MARKER_PREFIX + seed));
    }
    return Relation.Project.appendColumns(stored, markers);
  }

  private static void collectSeeds(Relation relation, boolean isBelowSelection, Set<Long> seeds) {
    boolean isSelected =
        isBelowSelection
            || relation instanceof Relation.Filter
            || (relation instanceof Relation.Limit && !RowOrders.isSortMarker(relation));
    relation
        .streamExpressions()
        .forEach(
            expression -> {
              if (expression instanceof Literal(String text, _)
                  && text.startsWith(MARKER_PREFIX)
                  && text.substring(MARKER_PREFIX.length()).matches("-?\\d{1,19}")) {
                seeds.add(Long.valueOf(text.substring(MARKER_PREFIX.length())));
              } else if (isSelected) {
                collectSeeds(expression, seeds);
              }
            });
    relation.inputs().forEach(input -> collectSeeds(input, isSelected, seeds));
  }

  private static void collectSeeds(Expression expression, Set<Long> seeds) {
    if (expression instanceof Call call) {
      if (call.function() == ScalarFunction.SEEDED_RANDOM
          && call.arguments().getFirst() instanceof Literal(Long seed, _)) {
        seeds.add(seed);
      }
      call.arguments().forEach(argument -> collectSeeds(argument, seeds));
    }
  }
}
