package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.StoredResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns of a shared definition that can fail. Its stored result has the rows of all readers,
 * so it has the operands of these columns, and each reader computes them for its own rows.
 */
final class DeferredColumns {
  private final List<ColumnReference> outputs;

  /** The assignments of each projection, from the top. */
  private final List<Map<ColumnReference, Expression>> levels = new ArrayList<>();

  private final Set<ColumnReference> storedColumns;

  DeferredColumns(StoredResult definition) {
    outputs = definition.columns();
    storedColumns = new LinkedHashSet<>(outputs);
    Set<ColumnReference> deferred = new HashSet<>();
    collectLevels(definition.relation(), deferred);
    for (Map<ColumnReference, Expression> level : levels) {
      level.keySet().retainAll(storedColumns);
      storedColumns.addAll(findColumns(level.values().stream()));
    }
    storedColumns.removeAll(deferred);
  }

  /** Descends only through operators that pass on the columns of an input unchanged. */
  private void collectLevels(Relation relation, Set<ColumnReference> deferred) {
    List<Relation> inputs =
        switch (relation) {
          case Project project
              when project.input().columns().stream()
                  .allMatch(column -> column.equals(project.assignments().get(column))) ->
              relation.inputs();
          case Relation.Filter _, Relation.Sorting _, Relation.Explode _ -> relation.inputs();
          case Relation.Join join when join.type() == JoinType.INNER -> join.inputs();
          case Relation.Join join when join.type() != JoinType.FULL_OUTER -> List.of(join.left());
          default -> List.of();
        };
    inputs.forEach(input -> collectLevels(input, deferred));
    if (relation instanceof Project project && !inputs.isEmpty()) {
      Map<ColumnReference, Expression> level = new LinkedHashMap<>(project.assignments());
      level
          .entrySet()
          .removeIf(
              entry ->
                  entry.getKey().equals(entry.getValue())
                      || (Infallibility.isInfallible(entry.getValue())
                          && findColumns(entry.getValue()).stream().noneMatch(deferred::contains)));
      deferred.addAll(level.keySet());
      levels.addFirst(level);
    }
  }

  /** The first is that of the definition, which is a constant. */
  List<ColumnReference> listStoredColumns() {
    return List.copyOf(storedColumns);
  }

  /**
   * Returns the definition's columns under the ids {@code readerColumns}, given a {@code scan} of
   * {@link #listStoredColumns} from {@link #createScanColumns}.
   */
  Relation computeColumns(
      Relation.Scan scan, List<ColumnReference> readerColumns, ColumnAllocator allocator) {
    Map<ColumnReference, ColumnReference> renames = new HashMap<>();
    storedColumns.forEach(column -> renames.put(column, scan.columns().get(renames.size())));
    Relation relation = scan;
    for (Map<ColumnReference, Expression> level : levels.reversed()) {
      Map<ColumnReference, Expression> values = new LinkedHashMap<>();
      level.forEach(
          (column, value) -> {
            renames.put(column, mapColumn(column, readerColumns, allocator));
            values.put(requireNonNull(renames.get(column)), Expressions.substitute(value, renames));
          });
      relation = Project.appendColumns(relation, values);
    }
    return relation;
  }

  List<ColumnReference> createScanColumns(
      List<ColumnReference> readerColumns, ColumnAllocator allocator) {
    return Lists.map(storedColumns, column -> mapColumn(column, readerColumns, allocator));
  }

  private ColumnReference mapColumn(
      ColumnReference column, List<ColumnReference> readerColumns, ColumnAllocator allocator) {
    int index = outputs.indexOf(column);
    return index >= 0 ? readerColumns.get(index) : allocator.createColumn(column.type());
  }
}
