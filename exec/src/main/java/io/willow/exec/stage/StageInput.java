package io.willow.exec.stage;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.TaskSources;
import io.willow.exec.scan.ScanOperator;
import io.willow.exec.stream.CursorOperator;
import io.willow.format.InputCursor;
import io.willow.plan.DivisibleInput;
import io.willow.plan.InputRange;
import io.willow.plan.MemoryMinimums;
import io.willow.plan.PlanNode;
import io.willow.plan.ScanSplit;
import io.willow.plan.Stage;
import java.util.List;
import java.util.Map;

/**
 * Puts an {@link InputCursor} into a task's operator tree. Scans number their rows at no cost. Any
 * other stage has to sort its {@link DivisibleInput} for that, so it does only for a part of a
 * task.
 */
public final class StageInput {
  private final Stage stage;
  private final TaskSources sources;
  private final InputRange range;
  private final List<PlanNode.Scan> scans;
  private final DivisibleInput divisible;

  public StageInput(Stage stage, TaskSources sources, InputRange range) {
    this.stage = stage;
    this.sources = sources;
    this.range = range;
    scans = stage.findNodes(PlanNode.Scan.class);
    divisible = DivisibleInput.find(stage.root());
  }

  private boolean isWhole() {
    return range.equals(InputRange.ALL);
  }

  public boolean isDivisible() {
    return !scans.isEmpty() || !divisible.feedsOrderedExchange(stage);
  }

  /** Returns what the range adds to the stage's minimum reservation. */
  public long getExtraMinimumBytes(MemoryMinimums minimums) {
    return scans.isEmpty() && !isWhole()
        ? minimums.getTreeBytes(divisible.orderedNode(), sources::getSplits)
            - minimums.getTreeBytes(divisible.node(), sources::getSplits)
        : 0;
  }

  /** {@code exchangeRowCounts} has estimates by node ID. */
  public InputCursor createCursor(Map<Integer, Long> exchangeRowCounts, InputCursor.Policy policy) {
    if (!scans.isEmpty()) {
      return new InputCursor(
          range,
          scans.stream()
              .flatMap(scan -> sources.getSplits(scan).stream())
              .mapToLong(ScanSplit::estimatedRowCount)
              .toArray(),
          policy);
    }
    long rowCount =
        range.end() < Long.MAX_VALUE
            ? range.end()
            : switch (divisible.node()) {
              case PlanNode.Exchange exchange -> exchangeRowCounts.getOrDefault(exchange.id(), 0L);
              case PlanNode.Values values -> values.rows().size();
              default -> 0;
            };
    InputCursor cursor = new InputCursor(range, new long[] {rowCount}, policy);
    if (isWhole()) {
      cursor.markUnordered();
    }
    return cursor;
  }

  /** Returns the stage's root operator. */
  public Operator createOperator(OperatorContext context, InputCursor cursor) {
    OperatorFactory factory = new OperatorFactory(context, sources);
    listCursorNodes()
        .forEach(
            node ->
                factory.replaceNode(
                    node,
                    attachCursor(node, context, factory.createOperator(getSource(node)), cursor)));
    return factory.createOperator(stage.root());
  }

  /** Returns whether positions count the rows of this very node of the stage. */
  @SuppressWarnings("ReferenceEquality") // A stage may have equal subtrees.
  public boolean isCursorNode(PlanNode node) {
    return scans.isEmpty() ? node == divisible.node() : node instanceof PlanNode.Scan;
  }

  private List<? extends PlanNode> listCursorNodes() {
    return scans.isEmpty() ? List.of(divisible.node()) : scans;
  }

  /** Returns the tree that produces the rows of a cursor node in the order of their positions. */
  public PlanNode getSource(PlanNode node) {
    return scans.isEmpty() && !isWhole() ? divisible.orderedNode() : node;
  }

  /** Limits {@code source}, the operator of {@link #getSource}, to the rows of {@code cursor}. */
  public Operator attachCursor(
      PlanNode node, OperatorContext context, Operator source, InputCursor cursor) {
    if (!(source instanceof ScanOperator scanOperator)) {
      return new CursorOperator(context, source, cursor);
    }
    int scanId = ((PlanNode.Scan) node).id();
    scanOperator.setCursor(
        cursor,
        scans.stream()
            .takeWhile(scan -> scan.id() != scanId)
            .mapToInt(scan -> sources.getSplits(scan).size())
            .sum());
    return source;
  }
}
