package io.willow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.format.InputCursor;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskDemand;
import io.willow.plan.file.RangeTable;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.TaskResources;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.shuffle.ShuffleStore;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Under the {@code kill} baseline, the worker restarts an attempt without telling its driver. */
class KilledAttemptTest {
  private static final int GROUP_COUNT = 2_000_000;
  private static final long RESERVED_BYTES = 12 << 20;
  private static final RangeTable TABLE = new RangeTable(GROUP_COUNT);

  private static WorkerEvent runAggregation(TaskService service) {
    CompletableFuture<WorkerEvent> outcome = new CompletableFuture<>();
    EventSink driver =
        (EventSink)
            Proxy.newProxyInstance(
                EventSink.class.getClassLoader(),
                new Class<?>[] {EventSink.class},
                (_, _, arguments) ->
                    arguments == null || outcome.complete((WorkerEvent) arguments[0]));
    PlanNode scan =
        new PlanNode.Scan(
            0, TABLE.getName(), List.of(RangeTable.ID), 1, List.of(), false, ReadSettings.DEFAULT);
    Stage stage =
        new Stage(
            0,
            new PlanNode.Aggregate(scan, List.of(0), List.of(), PlanNode.Aggregate.Step.SINGLE),
            new StageOutput.Single());
    service.handleCommand(
        new WorkerCommand.DefineStage(
            1, 1, 0, RecordCodec.of(Stage.class).encode(stage), 1, false, false, new byte[0], 1),
        driver);
    TaskAssignment assignment =
        new TaskAssignment(
            new TaskAttemptId(1, 0, 0, 0),
            Map.of(0, new TaskInput.Scan(TABLE.streamSplits().toList(), Map.of())),
            InputRange.ALL,
            null,
            false,
            Map.of(),
            new TaskResources(0, 0, new TaskDemand(0, RESERVED_BYTES), false),
            List.of(),
            0);
    service.handleCommand(new WorkerCommand.StartTasks(1, 1, List.of(assignment)), driver);
    return outcome.join();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eachKillDoublesTheReservationAndNoRowIsRepeated(@TempDir Path directory) throws Exception {
    MemoryConfig config =
        MemoryConfig.builder(512 << 20, directory).cores(1).policy(MemoryPolicy.KILL).build();
    try (MemoryManager memory = MemoryManager.create(config)) {
      TaskEnvironment environment =
          new TaskEnvironment(
              memory,
              new ShuffleStore("worker", memory, 1, 1024, false),
              null,
              null,
              null,
              InputCursor.Policy.NEVER);

      WorkerEvent event =
          runAggregation(new TaskService(environment, new CrashRecorder(directory, 1)));

      MemoryStatistics.Tasks tasks = memory.getStatistics().tasks();
      assertThat(tasks.killCount()).isGreaterThan(1);
      assertThat(tasks.admissionCount()).isEqualTo(tasks.killCount() + 1);
      assertThat(event)
          .isInstanceOfSatisfying(
              WorkerEvent.TaskSucceeded.class,
              success -> {
                assertThat(success.rowCount()).isEqualTo(GROUP_COUNT);
                assertThat(success.statistics().minimumBytes())
                    .isEqualTo(RESERVED_BYTES << tasks.killCount());
              });
    }
  }
}
