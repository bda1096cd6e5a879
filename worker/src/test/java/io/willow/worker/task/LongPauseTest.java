package io.willow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.format.InputCursor;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskDemand;
import io.willow.memory.TaskHandle;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.RangeTable;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.TaskResources;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.shuffle.ShuffleStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An attempt that has been paused for long gives its slot and its minimum back. */
class LongPauseTest {
  private static final RangeTable TABLE = new RangeTable(1L << 50);

  private final BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();

  @TempDir private Path directory;

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns a manager whose tasks claim, once they have run, to have been paused for a day. */
  private static MemoryManager reportPauses(MemoryManager memory) {
    return createProxy(
        MemoryManager.class,
        (_, method, arguments) -> {
          Object result = method.invoke(memory, arguments);
          return result instanceof TaskHandle<?> handle ? reportPause(handle) : result;
        });
  }

  private static Object reportPause(TaskHandle<?> handle) {
    return createProxy(
        TaskHandle.class,
        (_, method, arguments) ->
            method.getName().equals("getCurrentPauseNanos")
                ? TimeUnit.DAYS.toNanos(hasStarted(handle) ? 1 : 0)
                : method.invoke(handle, arguments));
  }

  private static boolean hasStarted(TaskHandle<?> handle) {
    return handle.getStatistics().cpuNanos() > TimeUnit.MILLISECONDS.toNanos(500);
  }

  /** Runs a task that counts the endless {@code rows}, and returns how its pause ends it. */
  private WorkerEvent endPausedTask(PlanNode rows, Map<Integer, TaskInput> inputs)
      throws Exception {
    try (MemoryManager memory =
        MemoryManager.create(MemoryConfig.builder(128 << 20, directory).cores(1).build())) {
      TaskService service =
          new TaskService(
              new TaskEnvironment(
                  reportPauses(memory),
                  new ShuffleStore("worker", memory, 1, 1024, false),
                  null,
                  null,
                  null,
                  new InputCursor.Policy(TimeUnit.DAYS.toNanos(1_000), false)),
              new CrashRecorder(directory, 1));
      EventSink driver =
          createProxy(
              EventSink.class,
              (_, _, arguments) -> arguments == null || events.add((WorkerEvent) arguments[0]));
      Stage stage =
          new Stage(
              0,
              new PlanNode.Aggregate(rows, List.of(), List.of(), PlanNode.Aggregate.Step.PARTIAL),
              new StageOutput.Single());
      long idleBytes = memory.getStatistics().grants().grantedBytes();
      service.handleCommand(
          new WorkerCommand.DefineStage(
              1, 1, 0, RecordCodec.of(Stage.class).encode(stage), 1, false, false, new byte[0], 1),
          driver);
      TaskAssignment assignment =
          new TaskAssignment(
              new TaskAttemptId(1, 0, 0, 0),
              inputs,
              InputRange.ALL,
              null,
              true,
              Map.of(),
              new TaskResources(0, 0, new TaskDemand(0, 0), false),
              List.of(),
              0);
      service.handleCommand(new WorkerCommand.StartTasks(1, 1, List.of(assignment)), driver);
      WorkerEvent event;
      while ((event = events.poll(50, TimeUnit.MILLISECONDS)) == null) {
        service.endLongPauses();
      }
      assertThat(memory.getStatistics().tasks().admittedCount()).isZero();
      assertThat(memory.getStatistics().grants().grantedBytes()).isEqualTo(idleBytes);
      return event;
    }
  }

  @Test
  @Timeout(60)
  void scanKeepsItsOutputAndReturnsAContinuation() throws Exception {
    PlanNode scan =
        new PlanNode.Scan(
            0, TABLE.getName(), List.of(RangeTable.ID), 1, List.of(), false, ReadSettings.DEFAULT);

    WorkerEvent event =
        endPausedTask(
            scan,
            Map.of(0, new TaskInput.Scan(TABLE.streamSplits().limit(100).toList(), Map.of())));

    assertThat(((WorkerEvent.TaskSucceeded) event).coverage().range().end())
        .isStrictlyBetween(0L, Long.MAX_VALUE);
  }

  @Test
  @Timeout(60)
  void taskWithoutPositionsIsHandedBack() throws Exception {
    Expression.Literal value = new Expression.Literal(1, DataType.INTEGER);
    PlanNode rows = new PlanNode.Values(List.of(DataType.INTEGER), List.of(List.of(value)));
    for (int level = 0; level < 5; level++) {
      rows = new PlanNode.Expand(rows, Collections.nCopies(1000, List.of(value)));
    }

    assertThat(((WorkerEvent.TaskFailed) endPausedTask(rows, Map.of())).failure())
        .isEqualTo(new TaskFailure.Abandoned(TaskFailure.Abandoned.Reason.DISPLACED));
  }
}
