package io.willow.bench.pressure;

import io.willow.columnar.sort.SortColumn;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.StageResources;
import io.willow.exec.TaskSources;
import io.willow.exec.stage.OperatorFactory;
import io.willow.filesystem.InputFile;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskSpec;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.MemoryMinimums;
import java.util.List;

/** Plans of production operators that hold their whole input and emit it unchanged. */
enum Workload {
  SORT(1),
  AGGREGATE(1),
  JOIN(2),
  /** Three stacked self-joins. */
  JOINS(6);

  private static final PlanNode INPUT = new PlanNode.Exchange(0, 0, RowSource.TYPES, false);
  private static final PlanNode BUILD_INPUT = new PlanNode.Exchange(1, 1, RowSource.TYPES, false);

  /** The sum of all operators' inputs, as a multiple of the source's size. */
  private final int inputFactor;

  Workload(int inputFactor) {
    this.inputFactor = inputFactor;
  }

  TaskSpec createSpec(MemoryManager manager, long rank) {
    MemoryMinimums minimums =
        new MemoryMinimums(manager.pageBytes(), MemoryMinimums.DEFAULT_MAX_ROW_BYTES);
    return new TaskSpec(name(), rank, minimums.getTreeBytes(createPlan(), _ -> List.of()), 0, 0);
  }

  /** Runs the plan, checks its output, and returns the operators' input bytes. */
  long runAndVerify(RowSource source) {
    return runAndVerify(source, source);
  }

  /** Reads the build sides of joins from {@code build}, which has one pass of the same rows. */
  long runAndVerify(RowSource source, RowSource build) {
    OutputVerifier verifier =
        new OutputVerifier(source, this == SORT, this == AGGREGATE ? 1 : source.passCount());
    new OperatorFactory(new OperatorContext(source.task()), new GeneratedSources(source, build))
        .createOperator(createPlan())
        .produce(verifier);
    verifier.verifyComplete();
    return inputFactor * source.rowCount() * RowSource.ROW_BYTES;
  }

  private PlanNode createPlan() {
    return switch (this) {
      case SORT -> new PlanNode.Sort(INPUT, List.of(SortColumn.ascending(0)));
      case AGGREGATE ->
          new PlanNode.Aggregate(
              INPUT, List.of(0, 1, 2, 3), List.of(), PlanNode.Aggregate.Step.SINGLE);
      case JOIN -> joinInput(JoinType.INNER, INPUT);
      case JOINS ->
          joinInput(
              JoinType.FULL_OUTER,
              joinInput(JoinType.PROBE_OUTER, joinInput(JoinType.INNER, INPUT)));
    };
  }

  /** Takes two columns from each side, so a wrong match gives a row that fails verification. */
  private static PlanNode joinInput(JoinType type, PlanNode probe) {
    return new PlanNode.Join(
        type,
        probe,
        BUILD_INPUT,
        List.of(0),
        List.of(0),
        List.of(false),
        null,
        List.of(0, 1, 6, 7));
  }

  private record GeneratedSources(RowSource source, RowSource build) implements TaskSources {
    @Override
    public Operator createExchangeReader(OperatorContext context, PlanNode.Exchange exchange) {
      return exchange.equals(BUILD_INPUT) ? build : source;
    }

    @Override
    public boolean isBroadcast(PlanNode.Exchange exchange) {
      return false;
    }

    @Override
    public List<ScanSplit> getSplits(PlanNode.Scan scan) {
      return List.of();
    }

    @Override
    public InputFile open(DataFile file) {
      throw new UnsupportedOperationException("The workloads scan no files");
    }

    @Override
    public StageResources stageResources() {
      throw new UnsupportedOperationException("The workloads have no broadcast joins");
    }
  }
}
