package io.willow.coordinator.simulation;

import io.willow.plan.InputCoverage;
import io.willow.plan.InputRange;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** Ends the tasks of the model workers at random rows. A position is an index into the rows. */
final class ModelContinuations {
  private final SimulatedCluster cluster;
  boolean isEnabled;
  int earlyEndCount;
  int dividedCount;

  ModelContinuations(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Also puts {@code rows} in the order of their positions. */
  InputCoverage chooseCoverage(TaskAssignment task, List<Long> rows) {
    InputRange range = task.range();
    boolean isScan = task.inputs().values().stream().anyMatch(TaskInput.Scan.class::isInstance);
    boolean isUnordered = !isScan && range.equals(InputRange.ALL);
    long orderHash = 0;
    if (!isScan && !isUnordered) {
      // The reverse order stands for an input that was recomputed with other partial aggregates.
      rows.sort(cluster.drawFault(0.05) ? Comparator.reverseOrder() : Comparator.naturalOrder());
      orderHash = cluster.bug == ProtocolBug.IGNORE_ROW_ORDER ? 0 : rows.hashCode();
    }
    long endRow = Math.min(range.end(), rows.size());
    if (!isEnabled
        || !task.mayEndEarly()
        || endRow - range.start() < 2
        || cluster.random.nextBoolean()) {
      return new InputCoverage(range, 1, orderHash, List.of(), 0);
    }
    earlyEndCount += isUnordered ? 0 : 1;
    dividedCount += isUnordered ? 1 : 0;
    long end = isUnordered ? 0 : cluster.random.nextLong(range.start() + 1, endRow);
    return new InputCoverage(
        new InputRange(range.start(), end),
        (double) (end - range.start()) / rows.size(),
        orderHash,
        LongStream.range(end + 1, endRow).boxed().toList(),
        0);
  }

  List<Long> selectRows(TaskAssignment task, InputCoverage coverage, List<Long> rows) {
    long end = coverage.range().end();
    if (end < task.range().end() && cluster.bug == ProtocolBug.CONTINUATION_REPEATS_ROW) {
      end++;
    } else if (end < task.range().end() && cluster.bug == ProtocolBug.CONTINUATION_DROPS_ROW) {
      end--;
    }
    return rows.subList((int) coverage.range().start(), (int) Math.min(end, rows.size()));
  }
}
