package io.willow.exec.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.exec.OperatorContext;
import io.willow.exec.TaskSources;
import io.willow.exec.stream.ValuesOperator;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.Expression;
import io.willow.plan.node.ExchangeSize;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The first rows of a task that expects a million take a quarter of a second of CPU time. */
class MeteredInputTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final int ROW_COUNT = 100;
  private static final Duration FIRST_STEP_TIME = Duration.ofMillis(250);

  private long receivedRowCount;

  private static TaskSources createSources() {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "createExchangeReader" ->
                  new ValuesOperator(
                      (OperatorContext) arguments[0],
                      TYPES,
                      Collections.nCopies(
                          ROW_COUNT, List.of(new Expression.Literal(1L, DataType.BIGINT))));
              case "isBroadcast" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (TaskSources)
        Proxy.newProxyInstance(
            TaskSources.class.getClassLoader(), new Class<?>[] {TaskSources.class}, handler);
  }

  private static void spinFor(Duration duration) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      Thread.onSpinWait();
    }
  }

  private void runTask(Duration checkpointInterval, boolean isDrained) {
    TaskStatistics statistics =
        new TaskStatistics(
            "task",
            TaskState.RUNNING,
            0,
            0,
            0,
            MemoryCurve.ZERO,
            FIRST_STEP_TIME.toNanos(),
            0,
            0,
            0,
            0,
            0,
            0,
            0);
    AttemptMonitor monitor = new AttemptMonitor(() -> statistics);
    if (isDrained) {
      monitor.requestEnd(0);
    }
    MeteredInput input =
        new MeteredInput(
            new Stage(1, new PlanNode.Exchange(0, 0, TYPES, false), new StageOutput.Result()),
            createSources(),
            Map.of(0, new ExchangeSize(1_000_000, 8_000_000)),
            new InputCursor.Policy(checkpointInterval.toNanos(), false),
            monitor);
    TaskHarness.ample()
        .run(
            task ->
                input
                    .createOperator(new OperatorContext(task))
                    .produce(
                        batch -> {
                          if (receivedRowCount == 0) {
                            spinFor(FIRST_STEP_TIME);
                          }
                          receivedRowCount += batch.rowCount();
                        }));
  }

  @Test
  void coldStartDiscardsNoTask() {
    runTask(Duration.ofSeconds(30), /* isDrained= */ false);

    assertThat(receivedRowCount).isEqualTo(ROW_COUNT);
  }

  @Test
  void drainDividesSlowRowsWithoutThatMeasurement() {
    assertThatThrownBy(() -> runTask(Duration.ofSeconds(30), /* isDrained= */ true))
        .isInstanceOf(DivisionRequiredException.class);
  }

  @Test
  void rateCountsAfterAFifteenthOfTheCheckpointInterval() {
    assertThatThrownBy(() -> runTask(Duration.ofSeconds(3), /* isDrained= */ false))
        .isInstanceOf(DivisionRequiredException.class);
  }
}
