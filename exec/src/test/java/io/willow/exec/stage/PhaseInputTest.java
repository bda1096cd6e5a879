package io.willow.exec.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.stream.ValuesOperator;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.Expression;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PhasePlan;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A part whose source is lost keeps the rows that it has read from the others. */
class PhaseInputTest {
  private static final int SOURCE_COUNT = 4;
  private static final int ROWS_PER_SOURCE = 100;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);

  /** The first phase stores the maps' rows, and the last one filters them. */
  private static final PhasePlan PLAN =
      PhasePlan.of(
          new Stage(
              1,
              new PlanNode.Filter(
                  new PlanNode.Exchange(0, 0, TYPES, false),
                  new Expression.Literal(true, DataType.BOOLEAN)),
              new StageOutput.Result()));

  private final List<Object> values = new ArrayList<>();
  private int lostSource;

  private Operator createReader(OperatorContext context, int firstSource, int endSource) {
    return sink -> {
      for (int source = firstSource; source < endSource; source++) {
        if (source == lostSource) {
          throw new NoSuchElementException();
        }
        List<List<Expression.Literal>> rows =
            LongStream.range((long) source * ROWS_PER_SOURCE, (source + 1L) * ROWS_PER_SOURCE)
                .mapToObj(value -> List.of(new Expression.Literal(value, DataType.BIGINT)))
                .toList();
        new ValuesOperator(context, TYPES, rows).produce(sink);
      }
    };
  }

  private PhaseSources createSources() {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getMapCount" -> SOURCE_COUNT;
              case "createMapReader" ->
                  createReader(
                      (OperatorContext) arguments[0], (int) arguments[2], (int) arguments[3]);
              case "createPhaseReader" ->
                  createReader((OperatorContext) arguments[0], 0, SOURCE_COUNT);
              case "getPartitionBytes" -> new long[] {1};
              case "getRowCount" -> (long) SOURCE_COUNT * ROWS_PER_SOURCE;
              case "isInputLoss" -> arguments[0] instanceof NoSuchElementException;
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (PhaseSources)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {PhaseSources.class}, handler);
  }

  /** Returns the range that remains. */
  private InputRange runPart(InputRange range) {
    PhaseInput input =
        new PhaseInput(
            PLAN, createSources(), range, InputCursor.Policy.NEVER, AttemptMonitor.createIdle());
    TaskHarness.ample()
        .run(
            task ->
                input
                    .createOperator(new OperatorContext(task))
                    .produce(batch -> TestBatches.toRows(batch).forEach(values::addAll)));
    return new InputRange(input.getCoverage().range().end(), range.end());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void continuationStartsAtTheLostSource(int phaseNumber) {
    lostSource = 2;
    InputRange remainder = runPart(InputRange.ofPhase(phaseNumber));
    assertThat(values).hasSize(2 * ROWS_PER_SOURCE);
    assertThatThrownBy(() -> runPart(remainder)).isInstanceOf(NoSuchElementException.class);

    lostSource = -1;
    runPart(remainder);

    assertThat(values)
        .isEqualTo(LongStream.range(0, SOURCE_COUNT * ROWS_PER_SOURCE).boxed().toList());
  }
}
