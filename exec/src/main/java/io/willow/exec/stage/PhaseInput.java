package io.willow.exec.stage;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.aggregate.HashAggregateOperator;
import io.willow.exec.stream.UnionOperator;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.memory.Reservation;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.Phase;
import io.willow.plan.node.PhasePlan;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of one {@link Phase}, segment after segment. */
public final class PhaseInput implements StageInput {
  /** A phase's stored input has at least this many segments, which isolates a hot key. */
  private static final int MIN_SEGMENT_COUNT = 16;

  /** A segment's state fits a task's memory, and takes about a second to build. */
  private static final long MAX_SEGMENT_BYTES = 16 << 20;

  /** About what it costs to read a stored row and pass it through a window, only to skip it. */
  private static final long SKIP_NANOS_PER_ROW = 25;

  /** The maps or partitions {@code [first, end)}. Without a cursor node it counts as one row. */
  private record Segment(int first, int end, long rowCount) {}

  private final PhasePlan plan;
  private final Phase phase;
  private final boolean isIntermediate;
  private final PhaseSources sources;
  private final List<Segment> segments;
  private final InputCursor cursor;

  public PhaseInput(
      PhasePlan plan,
      PhaseSources sources,
      InputRange range,
      InputCursor.Policy policy,
      AttemptMonitor monitor) {
    this.plan = plan;
    this.sources = sources;
    phase = plan.getPhase(range.getPhaseNumber());
    isIntermediate = range.isIntermediate();
    segments = listSegments();
    long[] rowCounts =
        segments.stream()
            .mapToLong(segment -> phase.cursorNode() == null ? 1 : segment.rowCount)
            .toArray();
    cursor = new InputCursor(range, rowCounts, policy, monitor);
  }

  private List<Segment> listSegments() {
    if (phase.segmentedInputs().isEmpty()) {
      return List.of(
          new Segment(
              0,
              1,
              phase.cursorNode() instanceof PlanNode.Values values ? values.rows().size() : 1));
    }
    PlanNode.Exchange input = phase.segmentedInputs().getFirst();
    if (!plan.listProducers(input).isEmpty()) {
      return groupPartitions();
    }
    // A map is on one worker, so a segment whose source is gone fails before its first row.
    int mapCount = sources.getMapCount(input);
    int count = Math.clamp(mapCount, 1, InputCursor.MAX_PHASE_SEGMENT_COUNT);
    return LongStream.range(0, count)
        .mapToObj(
            index ->
                new Segment(
                    (int) (index * mapCount / count), (int) ((index + 1) * mapCount / count), 1))
        .toList();
  }

  private List<Segment> groupPartitions() {
    List<Integer> countedProducers = plan.listProducers(phase.segmentedInputs().getFirst());
    int partitionCount = sources.getPartitionBytes(countedProducers.getFirst()).length;
    long[] bytes = new long[partitionCount];
    double[] rowCounts = new double[partitionCount];
    for (PlanNode.Exchange input : phase.segmentedInputs()) {
      for (int producer : plan.listProducers(input)) {
        long[] producedBytes = sources.getPartitionBytes(producer);
        double rowsPerByte =
            countedProducers.contains(producer)
                ? (double) sources.getRowCount(producer)
                    / Math.max(1, Arrays.stream(producedBytes).sum())
                : 0;
        for (int partition = 0; partition < partitionCount; partition++) {
          bytes[partition] += producedBytes[partition];
          rowCounts[partition] += producedBytes[partition] * rowsPerByte;
        }
      }
    }
    long maxBytes = Math.min(Arrays.stream(bytes).sum() / MIN_SEGMENT_COUNT, MAX_SEGMENT_BYTES);
    List<Segment> groups = new ArrayList<>();
    for (int first = 0, end; first < partitionCount; first = end) {
      long groupBytes = bytes[first];
      for (end = first + 1;
          end < partitionCount
              && (bytes[end] == 0 || groupBytes == 0 || groupBytes + bytes[end] <= maxBytes);
          end++) {
        groupBytes += bytes[end];
      }
      groups.add(new Segment(first, end, Math.round(Arrays.stream(rowCounts, first, end).sum())));
    }
    return groups;
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    OperatorFactory factory = createFactory(context);
    factory.replaceNode(phase.segmentRoot(), new SegmentSequence(context));
    Operator root = factory.createOperator(phase.stage().root());
    // It stands for a single step, whose input may be far too large to store.
    if (isIntermediate && root instanceof HashAggregateOperator aggregation) {
      aggregation.keepAllGroups();
    }
    return root;
  }

  /** Returns a reader of all rows of {@code exchange}, which may be the output of a phase. */
  public Operator createReader(OperatorContext context, PlanNode.Exchange exchange) {
    List<Integer> producers = plan.listProducers(exchange);
    return producers.isEmpty()
        ? sources.createExchangeReader(context, exchange)
        : createReader(
            context,
            exchange,
            new Segment(0, sources.getPartitionBytes(producers.getFirst()).length, 0));
  }

  private Operator createReader(
      OperatorContext context, PlanNode.Exchange exchange, Segment segment) {
    List<Integer> producers = plan.listProducers(exchange);
    return producers.isEmpty()
        ? sources.createMapReader(context, exchange, segment.first, segment.end)
        : new UnionOperator(
            producers.stream()
                .map(
                    producer ->
                        sources.createPhaseReader(
                            context, exchange.types(), producer, segment.first, segment.end))
                .toList());
  }

  private OperatorFactory createFactory(OperatorContext context) {
    OperatorFactory factory = new OperatorFactory(context, sources);
    phase.stage().findNodes(PlanNode.Exchange.class).stream()
        .filter(exchange -> !plan.listProducers(exchange).isEmpty())
        .forEach(exchange -> factory.replaceNode(exchange, createReader(context, exchange)));
    return factory;
  }

  @Override
  public InputCoverage getCoverage() {
    return cursor.getCoverage();
  }

  private final class SegmentSequence implements Operator {
    private final OperatorContext context;
    private @Nullable Reservation rowMemory;
    private boolean hasPushedSegment;

    SegmentSequence(OperatorContext context) {
      this.context = context;
    }

    @Override
    public void offerRowMemory(Reservation reservation) {
      rowMemory = reservation;
    }

    @Override
    public void produce(BatchSink sink) {
      for (int index = 0; index < segments.size(); index++) {
        if (cursor.enterSegment(index, phase.cursorNode() == null ? 0 : SKIP_NANOS_PER_ROW)
            && cursor.claimRows(cursor.getStartRow()) > 0) {
          long startNanos = System.nanoTime();
          produceSegment(segments.get(index), sink);
          if (phase.cursorNode() == null) {
            cursor.finishStep(1, startNanos);
          }
          cursor.finishSegment(startNanos);
        }
      }
    }

    /** If a source is gone, the run keeps the earlier segments and its continuation reports it. */
    private void produceSegment(Segment segment, BatchSink sink) {
      long mark = context.getScratch().mark();
      hasPushedSegment = false;
      try {
        createSegmentOperator(segment)
            .produce(
                batch -> {
                  hasPushedSegment = true;
                  sink.push(batch);
                });
      } catch (RuntimeException e) {
        if (hasPushedSegment || !sources.isInputLoss(e) || !cursor.tryEndAt(0)) {
          throw e;
        }
      }
      context.getScratch().release(mark);
    }

    private Operator createSegmentOperator(Segment segment) {
      OperatorFactory factory = createFactory(context);
      phase
          .segmentedInputs()
          .forEach(input -> factory.replaceNode(input, createReader(context, input, segment)));
      if (phase.cursorNode() instanceof PlanNode node) {
        factory.replaceNode(
            node,
            new CursorOperator(
                context, factory.createOperator(node), cursor, sources::isInputLoss));
      }
      Operator root = factory.createOperator(phase.segmentRoot());
      if (rowMemory != null) {
        root.offerRowMemory(rowMemory);
      }
      return root;
    }
  }
}
