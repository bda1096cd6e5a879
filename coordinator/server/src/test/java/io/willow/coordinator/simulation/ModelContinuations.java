package io.willow.coordinator.simulation;

import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Ends the tasks of the model workers at random rows. A position is an index into the rows. An
 * intermediate phase copies its rows in a random order, which then defines the next one's
 * positions.
 */
final class ModelContinuations {
  static final List<List<Integer>> PHASE_INPUTS = List.of(List.of(), List.of(0), List.of(1));

  private final SimulatedCluster cluster;

  boolean isEnabled;
  int earlyEndCount;
  int dividedCount;
  int copyCount;

  ModelContinuations(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  private boolean shouldEndEarly(TaskAssignment task) {
    return isEnabled && task.mayEndEarly() && cluster.random.nextBoolean();
  }

  private static boolean hasPositions(TaskAssignment task) {
    return task.phaseOutputs() != null
        || task.inputs().values().stream().anyMatch(TaskInput.Scan.class::isInstance);
  }

  /** Returns null if the attempt is not abandoned. */
  TaskFailure chooseAbandonment(TaskAssignment task) {
    if (task.phaseOutputs() != null && cluster.drawFault(0.005)) {
      return new TaskFailure.Abandoned(TaskFailure.Abandoned.Reason.WIDE_ROW);
    }
    if (hasPositions(task) || !shouldEndEarly(task)) {
      return null;
    }
    dividedCount++;
    return new TaskFailure.Abandoned(
        cluster.drawFault(0.2)
            ? TaskFailure.Abandoned.Reason.DISPLACED
            : TaskFailure.Abandoned.Reason.LONG_TASK);
  }

  /** Also puts the {@code rows} of a first phase in an order that no recomputation changes. */
  InputCoverage chooseCoverage(TaskAssignment task, List<Long> rows) {
    InputRange range = task.range();
    if (Map.of().equals(task.phaseOutputs())) {
      rows.sort(null);
    }
    long fingerprint = cluster.bug == ProtocolBug.IGNORE_ROW_ORDER ? 0 : task.computeFingerprint();
    long rowsEnd = Math.min(range.end(), getBasePosition(range) + rows.size());
    if (!hasPositions(task) || rowsEnd - range.start() < 2 || !shouldEndEarly(task)) {
      return new InputCoverage(range, 1, fingerprint, List.of(), 0);
    }
    earlyEndCount++;
    long end = cluster.random.nextLong(range.start() + 1, rowsEnd);
    return new InputCoverage(
        new InputRange(range.start(), end),
        (double) (end - range.start()) / rows.size(),
        fingerprint,
        LongStream.range(end + 1, rowsEnd).boxed().toList(),
        0);
  }

  double drawIntervalCount() {
    return isEnabled ? cluster.random.nextDouble(0.7) : 0;
  }

  private static long getBasePosition(InputRange range) {
    return InputRange.ofPhase(range.getPhaseNumber()).start();
  }

  List<Long> selectRows(TaskAssignment task, InputCoverage coverage, List<Long> rows) {
    long end = coverage.range().end();
    if (end < task.range().end() && cluster.bug == ProtocolBug.CONTINUATION_REPEATS_ROW) {
      end++;
    } else if (end < task.range().end() && cluster.bug == ProtocolBug.CONTINUATION_DROPS_ROW) {
      end--;
    }
    long base = getBasePosition(task.range());
    List<Long> selected =
        new ArrayList<>(
            rows.subList(
                (int) Math.min(coverage.range().start() - base, rows.size()),
                (int) Math.min(end - base, rows.size())));
    if (task.range().isIntermediate()) {
      Collections.shuffle(selected, cluster.random);
    }
    return selected;
  }
}
