package io.willow.exec.stage;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.TaskSources;
import io.willow.exec.scan.ScanOperator;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import java.util.List;

/** The input of a task whose scans number their rows, so that it can end at any of them. */
public final class ScanInput implements StageInput {
  private final Stage stage;
  private final TaskSources sources;
  private final List<PlanNode.Scan> scans;
  private final InputCursor cursor;

  public ScanInput(
      Stage stage,
      TaskSources sources,
      InputRange range,
      InputCursor.Policy policy,
      AttemptMonitor monitor) {
    this.stage = stage;
    this.sources = sources;
    scans = stage.findNodes(PlanNode.Scan.class);
    long[] rowCounts =
        scans.stream()
            .flatMap(scan -> sources.getSplits(scan).stream())
            .mapToLong(ScanSplit::estimatedRowCount)
            .toArray();
    cursor = new InputCursor(range, rowCounts, policy, monitor);
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    OperatorFactory factory = new OperatorFactory(context, sources);
    scans.forEach(
        scan -> factory.replaceNode(scan, attachCursor(scan, factory.createOperator(scan))));
    return factory.createOperator(stage.root());
  }

  /** Limits {@code operator}, which is that of {@code scan}, to the task's range. */
  public Operator attachCursor(PlanNode.Scan scan, Operator operator) {
    ((ScanOperator) operator)
        .setCursor(
            cursor,
            scans.stream()
                .takeWhile(earlier -> earlier.id() != scan.id())
                .mapToInt(earlier -> sources.getSplits(earlier).size())
                .sum());
    return operator;
  }

  @Override
  public InputCoverage getCoverage() {
    return cursor.getCoverage();
  }
}
