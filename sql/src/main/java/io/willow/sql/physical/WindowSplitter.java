package io.willow.sql.physical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import io.willow.sql.logical.SortKey;
import io.willow.sql.optimizer.Estimator;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses the windows whose large partitions are divided among tasks, and makes a segment number
 * their first partition key. {@link SplitWindowPlanner} then corrects their results.
 *
 * <p>Windows that share a sort are split together or not at all.
 *
 * @param expectsHotKey whether to split regardless of estimates
 */
record WindowSplitter(ColumnAllocator allocator, Estimator estimator, boolean expectsHotKey) {
  /** One task sorts a smaller partition in about the time that the further stages take. */
  private static final double MIN_PARTITION_ROWS = 2_000_000;

  /** More partitions occupy a small cluster without a split. */
  private static final int MAX_PARTITION_COUNT = 2;

  /** Each window that reads another's result computes that one again. */
  private static final int MAX_WINDOW_COUNT = 32;

  Relation splitWindows(Relation relation) {

    List<Relation> chain = listChain(relation);
    if (chain.isEmpty()) {
      return relation.mapInputs(this::splitWindows);
    }
    Relation result = splitWindows(findChainInput(relation));
    int start = 0;
    while (start < chain.size()) {
      int end = findGroupEnd(chain, start);
      List<Relation> group = chain.subList(start, end);
      boolean hasRankLimit =
          chain.subList(start, Math.min(end + 1, chain.size())).stream()
              .anyMatch(WindowPlanner::hasRankLimit);
      result =
          !hasRankLimit && shouldSplit(listWindows(group))
              ? splitGroup(group, result)
              : stackNodes(group, result);
      start = end;
    }
    return result;
  }

  static boolean isSplit(Window window) {
    return findChainInput(window) instanceof Relation.Segment segment
        && window.partitionKeys().contains(segment.output());
  }

  static boolean endsWithWindow(Relation relation) {
    return !listWindows(listChain(relation)).isEmpty();
  }

  /**
   * Lists, from the lowest, the windows, projections and filters at the top of {@code relation}.
   */
  private static List<Relation> listChain(Relation relation) {
    return Stream.iterate(
            relation,
            node -> node instanceof Window || node instanceof Project || node instanceof Filter,
            node -> node.inputs().getFirst())
        .toList()
        .reversed();
  }

  private static Relation findChainInput(Relation top) {
    return listChain(top).getFirst().inputs().getFirst();
  }

  private static List<Window> listWindows(List<Relation> nodes) {
    return nodes.stream().filter(Window.class::isInstance).map(Window.class::cast).toList();
  }

  /** Returns the index after the last window that uses the sort of the node at {@code start}. */
  private static int findGroupEnd(List<Relation> chain, int start) {
    int end = start + 1;
    if (chain.get(start) instanceof Window lowest) {
      for (int index = end; index < chain.size(); index++) {
        if (chain.get(index) instanceof Window window) {
          if (!canUseSort(window, lowest)) {
            break;
          }
          end = index + 1;
        }
      }
    }
    return end;
  }

  private static boolean canUseSort(Window upper, Window lower) {
    return Collections.indexOfSubList(lower.listSortKeys(), upper.listSortKeys()) == 0;
  }

  private boolean shouldSplit(List<Window> windows) {
    if (windows.isEmpty() || windows.size() > MAX_WINDOW_COUNT) {
      return false;
    }
    Window lowest = windows.getFirst();
    List<ColumnReference> keys = lowest.partitionKeys();
    // The rows of a limit are already in one task.
    return !(findChainInput(lowest) instanceof Relation.Limit)
        && keys.size() < RangePlanner.MAX_RANGE_KEYS
        && lowest.listSortKeys().stream().noneMatch(key -> key.column().type().isNested())
        && windows.stream()
            .allMatch(
                window ->
                    window.partitionKeys().equals(keys) && SplitWindowPlanner.canSplit(window))
        && (expectsHotKey || hasLargePartitions(lowest));
  }

  private boolean hasLargePartitions(Window window) {
    double partitionCount = estimator.estimateDistinctCount(window.input(), window.partitionKeys());
    return partitionCount <= MAX_PARTITION_COUNT
        && estimator.estimateRows(window.input()) >= MIN_PARTITION_ROWS * partitionCount;
  }

  private Relation splitGroup(List<Relation> group, Relation input) {
    List<Window> windows = listWindows(group);
    // The shortest order keeps the peers of every window in one segment.
    List<SortKey> order =
        windows.stream()
            .map(Window::orderKeys)
            .filter(keys -> !keys.isEmpty())
            .min(Comparator.comparingInt(List::size))
            .orElse(List.of());
    ColumnReference segment = allocator.createColumn(DataType.BIGINT);
    return stackNodes(
        Lists.map(group, node -> addSegmentColumn(node, segment)),
        new Relation.Segment(
            input,
            windows.getFirst().partitionKeys(),
            order,
            SplitWindowPlanner.getMaxRangeCount(windows, estimator.estimateRows(input)),
            segment));
  }

  private static Relation addSegmentColumn(Relation node, ColumnReference segment) {
    return switch (node) {
      case Window window ->
          new Window(
              window.input(),
              Lists.concat(List.of(segment), window.partitionKeys()),
              window.orderKeys(),
              window.call(),
              window.operands(),
              window.output(),
              window.ties());
      case Project project ->
          Project.create(project.input(), List.of(segment), project.assignments());
      default -> node;
    };
  }

  private static Relation stackNodes(List<Relation> nodes, Relation input) {
    Relation result = input;
    for (Relation node : nodes) {
      Relation below = result;
      result = node.mapInputs(_ -> below);
    }
    return result;
  }
}
