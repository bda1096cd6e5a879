package io.willow.sql.logical;

import io.willow.plan.expression.Expression.ColumnReference;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a window or limit orders the rows that have equal sort keys: by {@code keys}, and then by
 * {@code columns}. Both are fixed before any choice that depends on statistics.
 *
 * @param id identifies the node in all copies of a subplan, and is not read
 */
public record TieOrder(ColumnReference id, List<SortKey> keys, List<ColumnReference> columns) {
  public TieOrder(ColumnReference id) {
    this(id, List.of(), List.of());
  }

  public Stream<ColumnReference> streamColumns() {
    return Stream.concat(keys.stream().map(SortKey::column), columns.stream());
  }

  /** Returns whether any order of tied rows gives the same result. */
  public boolean isEmpty() {
    return keys.isEmpty() && columns.isEmpty();
  }
}
