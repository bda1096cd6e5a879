package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputRange;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputCursorTest {
  @Test
  void startOfAProcessIsNotTakenForTimePerRow() {
    long setupNanos = TimeUnit.HOURS.toNanos(1);
    AttemptMonitor monitor = AttemptMonitor.createIdle();
    InputCursor cursor =
        new InputCursor(InputRange.ALL, new long[] {2_000}, InputCursor.Policy.NEVER, monitor);
    assertThat(cursor.enterSegment(0, 0)).isTrue();
    monitor.addSetupNanos(setupNanos);
    cursor.finishStep(1_000, System.nanoTime() - setupNanos);
    assertThat(cursor.tryEndAt(1_000)).isTrue();

    assertThat(cursor.getCoverage().remainingNanos()).isLessThan(setupNanos / 10);
  }

  /** A run reaches a checkpoint after half of its rows and an hour. */
  @ParameterizedTest
  @CsvSource({"0, 0, 511, 511", "0, 3599700, 511, 511", "3599700, 0, 2, 5", "3599990, 0, 0, 0"})
  void waitingForFilesDoesNotAddParts(
      long diskWaitMillis, long inputWaitMillis, int minCutCount, int maxCutCount) {
    long activeNanos = TimeUnit.HOURS.toNanos(1);
    long diskNanos = TimeUnit.MILLISECONDS.toNanos(diskWaitMillis);
    long inputNanos = TimeUnit.MILLISECONDS.toNanos(inputWaitMillis);
    long cpuNanos = activeNanos - diskNanos - inputNanos;
    TaskStatistics statistics =
        new TaskStatistics(
            "scan",
            TaskState.RUNNING,
            0,
            0,
            0,
            MemoryCurve.ZERO,
            cpuNanos,
            0,
            diskNanos,
            inputNanos,
            0,
            0,
            0,
            0);
    InputCursor cursor =
        new InputCursor(
            InputRange.ALL,
            new long[] {1_000_000},
            new InputCursor.Policy(TimeUnit.SECONDS.toNanos(30), false),
            new AttemptMonitor(() -> statistics));
    assertThat(cursor.enterSegment(0, 0)).isTrue();
    cursor.finishStep(500_000, System.nanoTime() - activeNanos);

    assertThat(cursor.claimRows(500_000)).isZero();
    assertThat(cursor.getCoverage().cutPositions()).hasSizeBetween(minCutCount, maxCutCount);
  }
}
