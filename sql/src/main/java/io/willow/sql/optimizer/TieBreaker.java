package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Sorting;
import io.willow.sql.logical.Relation.Window;
import io.willow.sql.logical.TieOrder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fixes the columns by which each limit and window breaks ties: those of its input that any of its
 * copies reads. CTEs, views and decorrelation copy subplans, which column pruning would otherwise
 * leave with different columns. The node then reads these columns, so every later rewrite keeps
 * them.
 */
final class TieBreaker {
  private final ColumnAllocator allocator;

  /** Copies of a node have the same original id, and the same offsets from it to their columns. */
  private final Map<Integer, Set<Integer>> offsetsByNode = new HashMap<>();

  private final Set<Integer> visitedNodes = new HashSet<>();
  private boolean isInconsistent;

  private TieBreaker(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static Relation breakTies(
      Relation root, Set<ColumnReference> outputs, ColumnAllocator allocator) {
    TieBreaker breaker = new TieBreaker(allocator);
    // Each further pass has more columns, so the loop ends.
    do {
      breaker.isInconsistent = false;
      breaker.visitedNodes.clear();
      breaker.collectColumns(root, outputs);
    } while (breaker.isInconsistent);
    return breaker.offsetsByNode.isEmpty() ? root : breaker.setColumns(root);
  }

  private void collectColumns(Relation relation, Set<ColumnReference> required) {
    Set<ColumnReference> read =
        findReadColumns(
            relation,
            findColumns(
                Stream.concat(
                    relation.columns().stream().filter(required::contains),
                    listSharedColumns(relation).stream())));
    boolean breaksTies =
        relation instanceof Window window
            ? window.call().dependsOnTies() && read.contains(window.output())
            : relation instanceof Relation.Limit;
    if (breaksTies) {
      Sorting node = (Sorting) relation;
      int id = allocator.getOriginalId(node.ties().id());
      boolean hasGrown =
          offsetsByNode
              .computeIfAbsent(id, _ -> new HashSet<>())
              .addAll(
                  Lists.map(
                      Lists.filter(listSortedColumns(node), read::contains),
                      column -> getOffset(node, column)));
      isInconsistent |= !visitedNodes.add(id) && hasGrown;
      read.addAll(listTieColumns(node));
    }
    relation.inputs().forEach(input -> collectColumns(input, read));
  }

  /**
   * Lists the outputs of shared queries that {@code relation} computes, or sorts as a part of that
   * query. Another job may read any of them.
   */
  private List<ColumnReference> listSharedColumns(Relation relation) {
    int nodeId = relation instanceof Sorting node ? node.ties().id().index() : 0;
    List<ColumnReference> shared =
        Lists.filter(relation.columns(), column -> allocator.findSharedQueryEnd(column) > nodeId);
    if (shared.isEmpty() || relation instanceof Sorting) {
      return shared;
    }
    Set<ColumnReference> inputColumns =
        findColumns(relation.inputs().stream().flatMap(input -> input.columns().stream()));
    return Lists.filter(shared, column -> !inputColumns.contains(column));
  }

  /** Returns {@code outputs} and exactly the columns that {@code relation} computes them from. */
  private static Set<ColumnReference> findReadColumns(
      Relation relation, Set<ColumnReference> outputs) {
    Stream<? extends Expression> read =
        switch (relation) {
          case Project project -> project.findInputColumns(outputs).stream();
          case Aggregate aggregate ->
              Stream.concat(
                  aggregate.keys().stream(),
                  outputs.stream()
                      .flatMap(column -> Stream.ofNullable(aggregate.measures().get(column)))
                      .flatMap(Measure::streamColumns));
          case Relation.Expand expand ->
              outputs.stream()
                  .map(expand.columns()::indexOf)
                  .flatMap(
                      index ->
                          expand.projections().stream().map(projection -> projection.get(index)));
          case Window window when !outputs.contains(window.output()) -> Stream.empty();
          default -> relation.streamExpressions();
        };
    return findColumns(Stream.concat(outputs.stream(), read));
  }

  private Relation setColumns(Relation original) {
    Relation relation = original.mapInputs(this::setColumns);
    return relation instanceof Sorting node
        ? node.withTies(new TieOrder(node.ties().id(), node.ties().keys(), listTieColumns(node)))
        : relation;
  }

  private List<ColumnReference> listTieColumns(Sorting node) {
    Set<Integer> offsets =
        offsetsByNode.getOrDefault(allocator.getOriginalId(node.ties().id()), Set.of());
    return listSortedColumns(node).stream()
        .filter(column -> offsets.contains(getOffset(node, column)))
        .sorted(Comparator.comparingInt(ColumnReference::index))
        .toList();
  }

  /**
   * Lists the columns below the lowest of the stacked calls that share the sort of {@code node}.
   */
  private static List<ColumnReference> listSortedColumns(Sorting node) {
    Sorting lowest = node;
    for (Relation below = node.input(); below instanceof Window window; below = window.input()) {
      if (window.ties().id().equals(node.ties().id())) {
        lowest = window;
      }
    }
    return lowest.input().columns();
  }

  private static int getOffset(Sorting node, ColumnReference column) {
    return column.index() - node.ties().id().index();
  }
}
