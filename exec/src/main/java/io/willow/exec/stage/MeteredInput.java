package io.willow.exec.stage;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RowDemand;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.TaskSources;
import io.willow.exec.join.BuildSideChooser;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.format.StepTimer;
import io.willow.memory.Reservation;
import io.willow.plan.node.ExchangeSize;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * The first run of a task that reads shuffles. Its rows have no positions and its operators keep
 * their state, so it pays only for timing its batches. As soon as that shows the task to be long,
 * it throws {@link DivisionRequiredException}.
 */
public final class MeteredInput implements StageInput {
  /**
   * A run is measured for this fraction of the checkpoint interval before it is discarded. No rate
   * is slow enough to shorten that: a cold JVM can spend 250 ms on a step of nine rows.
   */
  private static final int MEASURED_INTERVAL_DIVISOR = 15;

  /** A task that is predicted to take longer is divided whatever that costs. */
  private static final int MAX_UNDIVIDED_INTERVAL_COUNT = 6;

  /** What a row costs in a stateful operator whose input is large. */
  private static final long STATE_NANOS_PER_ROW = 200;

  /** What storing and reading it again adds to a row's cost. */
  private static final long PHASE_NANOS_PER_ROW = 200;

  /** Phases store each row several times, so idle cores repay them only if rows cost more. */
  private static final long MIN_DIVIDED_NANOS_PER_ROW = 600;

  /** A discarded run is expensive, so it needs a longer measurement than a cursor's. */
  private static final long MIN_MEASURED_NANOS = 200_000_000;

  /** Lets the first step of a stateful operator's output have 64 rows. */
  private static final long ASSUMED_OUTPUT_ROW_COUNT = 64 << 10;

  private final Stage stage;
  private final TaskSources sources;
  private final Map<Integer, ExchangeSize> exchangeSizes;
  private final InputCursor.Policy policy;
  private final AttemptMonitor monitor;
  private final long startNanos = System.nanoTime();

  /** {@code exchangeSizes} has estimates by node ID. */
  public MeteredInput(
      Stage stage,
      TaskSources sources,
      Map<Integer, ExchangeSize> exchangeSizes,
      InputCursor.Policy policy,
      AttemptMonitor monitor) {
    this.stage = stage;
    this.sources = sources;
    this.exchangeSizes = exchangeSizes;
    this.policy = policy;
    this.monitor = monitor;
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    OperatorFactory factory = new OperatorFactory(context, sources);
    PlanNode root =
        new BuildSideChooser(
                exchange ->
                    sources.isBroadcast(exchange) ? ExchangeSize.UNKNOWN : getSize(exchange),
                context.maxRowBytes())
            .chooseBuildSides(stage);
    if (!policy.equals(InputCursor.Policy.NEVER)) {
      attachMeters(factory, root, 0);
    }
    return factory.createOperator(root);
  }

  private ExchangeSize getSize(PlanNode.Exchange exchange) {
    return exchangeSizes.getOrDefault(exchange.id(), ExchangeSize.UNKNOWN);
  }

  /** Meters each node that starts a pipeline: an exchange or a stateful operator. */
  private void attachMeters(OperatorFactory factory, PlanNode node, int laterStateCount) {
    if (node instanceof PlanNode.Limit) {
      return; // Phases do not divide its input.
    }
    boolean isStateful = isStateful(node);
    List<PlanNode> inputs = node.inputs();
    for (int index = 0; index < inputs.size(); index++) {
      if (index == 0
          || !(inputs.get(index) instanceof PlanNode.Exchange side && sources.isBroadcast(side))) {
        attachMeters(
            factory,
            inputs.get(index),
            laterStateCount + (isStateful || node instanceof PlanNode.Join ? 1 : 0));
      }
    }
    if (isStateful) {
      Counter input = new Counter(factory.createOperator(inputs.getFirst()));
      factory.replaceNode(inputs.getFirst(), input);
      factory.replaceNode(
          node,
          new Meter(
              factory.createOperator(node),
              () -> input.rowCount,
              ASSUMED_OUTPUT_ROW_COUNT,
              laterStateCount));
    } else if (node instanceof PlanNode.Exchange || node instanceof PlanNode.Values) {
      long rowCount =
          node instanceof PlanNode.Exchange exchange
              ? getSize(exchange).rowCount()
              : ((PlanNode.Values) node).rows().size();
      factory.replaceNode(
          node, new Meter(factory.createOperator(node), () -> rowCount, rowCount, laterStateCount));
    }
  }

  private static boolean isStateful(PlanNode node) {
    return switch (node) {
      case PlanNode.Sort _, PlanNode.TopN _, PlanNode.Window _, PlanNode.SortedAggregate _ -> true;
      case PlanNode.Aggregate aggregate -> aggregate.step() != PlanNode.Aggregate.Step.PARTIAL;
      case PlanNode.PartitionTopN top -> !top.partial();
      default -> false;
    };
  }

  @Override
  public InputCoverage getCoverage() {
    return InputCoverage.ALL;
  }

  private static class Counter implements Operator {
    final Operator input;
    long rowCount;

    Counter(Operator input) {
      this.input = input;
    }

    @Override
    public void produce(BatchSink sink) {
      input.produce(
          batch -> {
            rowCount += batch.rowCount();
            sink.push(batch);
          });
    }

    @Override
    public void addRuntimeFilter(RuntimeFilter filter) {
      input.addRuntimeFilter(filter);
    }

    @Override
    public void offerRowMemory(Reservation reservation) {
      input.offerRowMemory(reservation);
    }

    @Override
    public long estimateRowCount() {
      return input.estimateRowCount();
    }
  }

  private final class Meter extends Counter implements RowDemand {
    private final LongSupplier expectedRowCount;
    private final int laterStateCount;
    private final StepTimer timer;
    private long stepStartNanos;

    Meter(
        Operator input, LongSupplier expectedRowCount, long assumedRowCount, int laterStateCount) {
      super(input);
      this.expectedRowCount = expectedRowCount;
      this.laterStateCount = laterStateCount;
      timer = new StepTimer(assumedRowCount);
    }

    @Override
    public void produce(BatchSink sink) {
      input.offerRowDemand(this);
      input.produce(batch -> passRows(batch, sink));
    }

    private void passRows(Batch batch, BatchSink sink) {
      if (rowCount == 0) {
        stepStartNanos = System.nanoTime();
      }
      for (int offset = 0, count; offset < batch.rowCount(); offset += count) {
        count = Math.min(timer.getStepRowCount(), batch.rowCount() - offset);
        sink.push(count == batch.rowCount() ? batch : batch.slice(offset, count));
        long nowNanos = System.nanoTime();
        timer.addStep(count, nowNanos - stepStartNanos);
        stepStartNanos = nowNanos;
        rowCount += count;
        if (shouldDivide(count, nowNanos - startNanos)) {
          throw new DivisionRequiredException();
        }
      }
    }

    private boolean shouldDivide(int stepRowCount, long elapsedNanos) {
      long expectedRows = expectedRowCount.getAsLong();
      long remainingRows =
          rowCount > 2 * expectedRows ? rowCount : Math.max(0, expectedRows - rowCount);
      if (policy.endsAtRandom()) {
        return ThreadLocalRandom.current().nextLong(remainingRows + 2L * stepRowCount)
            < stepRowCount;
      }
      // The wall clock, by which steps are timed, also runs while the task waits.
      return isLong(remainingRows, timer.getTotalNanos(), elapsedNanos)
          && isLong(
              remainingRows,
              Math.min(timer.getTotalNanos(), monitor.getCpuNanos()),
              monitor.getCpuNanos());
    }

    /** The rows so far took {@code stepNanos} of the run's {@code runNanos}. */
    private boolean isLong(long remainingRows, long stepNanos, long runNanos) {
      double nanosPerRow = timer.predictNanosPerRow(stepNanos, rowCount);
      double remainingNanos = remainingRows * nanosPerRow;
      double stateNanos =
          (double) expectedRowCount.getAsLong() * laterStateCount * STATE_NANOS_PER_ROW;
      if (stepNanos > policy.checkpointNanos() / MEASURED_INTERVAL_DIVISOR
          && needsCheckpoints(remainingNanos + stateNanos, runNanos)) {
        return true;
      }
      if (stepNanos < MIN_MEASURED_NANOS || nanosPerRow < MIN_DIVIDED_NANOS_PER_ROW) {
        return false;
      }
      if (monitor.isUnconditional()) {
        return remainingNanos > 2.0 * runNanos;
      }
      return monitor.appliesTo(timer)
          && remainingNanos > monitor.getMinRemainingNanos() + 4.0 * runNanos - 2.0 * stepNanos;
    }

    /** Phases can add half to the time of cheap rows, so such a task has to be longer. */
    private boolean needsCheckpoints(double remainingNanos, long runNanos) {
      double phaseNanos = (double) expectedRowCount.getAsLong() * PHASE_NANOS_PER_ROW;
      double minTotalNanos =
          Math.clamp(
              MEASURED_INTERVAL_DIVISOR * phaseNanos,
              (double) policy.getOverdueNanos(),
              (double) MAX_UNDIVIDED_INTERVAL_COUNT * policy.checkpointNanos());
      return runNanos + remainingNanos > minTotalNanos && remainingNanos > 2.0 * runNanos;
    }

    @Override
    public long estimateRowCount() {
      return expectedRowCount.getAsLong();
    }

    @Override
    public long getSkippedRowCount() {
      return 0;
    }

    @Override
    public int getStepRowCount() {
      return timer.getStepRowCount();
    }
  }
}
