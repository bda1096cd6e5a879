package io.willow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.memory.MemoryConfig;
import io.willow.memory.TaskDemand;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.rpc.NodeConfig;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.TaskResources;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.DataClient;
import io.willow.rpc.transport.MessageChannel;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.disk.DataDisks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives a real worker through its control channels, playing two coordinators. */
class WorkerTest {
  private static final long JOB_ID = 5;
  private static final String HOST = "127.0.0.1";
  private static final Stage RESULT_STAGE =
      new Stage(
          1,
          new PlanNode.Exchange(0, 0, List.of(DataType.VARCHAR), false),
          new StageOutput.Result());

  @TempDir Path directory;
  private final Transport transport = new Transport("test-token", null);
  private FakeCoordinator first;
  private FakeCoordinator second;
  private Worker worker;
  private WorkerAddress address;

  private final class FakeCoordinator {
    final BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    final BlockingQueue<WorkerEvent.Heartbeat> heartbeats = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> processorCounts = new LinkedBlockingQueue<>();
    final RpcServer server;
    volatile MessageChannel<WorkerEvent, WorkerCommand> channel;

    FakeCoordinator() throws IOException {
      server =
          transport.listen(
              HOST,
              0,
              connection -> {
                channel = new MessageChannel<>(connection, WorkerEvent.class, WorkerCommand.class);
                channel.receiveUntilClosed(
                    event -> {
                      switch (event) {
                        case WorkerEvent.Heartbeat heartbeat -> heartbeats.add(heartbeat);
                        case WorkerEvent.HostProcessors(int count) -> processorCounts.add(count);
                        case WorkerEvent.OrphanedJobs _ -> {}
                        default -> events.add(event);
                      }
                    });
              });
    }

    <T extends WorkerEvent> T takeEvent(Class<T> type) throws InterruptedException {
      WorkerEvent event = events.poll(1, TimeUnit.MINUTES);
      assertThat(event).isInstanceOf(type);
      return type.cast(event);
    }

    TaskAttemptId startTask(long epoch, Stage stage, long attempt, Map<Integer, TaskInput> inputs) {
      TaskAttemptId id = new TaskAttemptId(JOB_ID, stage.id(), 0, attempt);
      channel.send(
          new WorkerCommand.DefineStage(
              JOB_ID,
              epoch,
              stage.id(),
              RecordCodec.of(Stage.class).encode(stage),
              1,
              false,
              false,
              new byte[] {42},
              1));
      channel.send(
          new WorkerCommand.StartTasks(
              JOB_ID,
              epoch,
              List.of(
                  new TaskAssignment(
                      id,
                      inputs,
                      InputRange.ALL,
                      null,
                      true,
                      Map.of(),
                      new TaskResources(0, 0, new TaskDemand(0, 0), false),
                      List.of(),
                      0))));
      return id;
    }

    TaskAttemptId startResultTask(long epoch, long attempt, TaskAttemptId map) {
      channel.send(
          new WorkerCommand.SetMapLocations(
              JOB_ID,
              epoch,
              0,
              new MapLocations(List.of(address), new int[1], new long[] {map.attempt()}).encode()));
      return startTask(
          epoch, RESULT_STAGE, attempt, Map.of(0, new TaskInput.Shuffle(0, 0, 1, 0, 1, false)));
    }

    /** Returns the live page count from a heartbeat that was created after this call began. */
    long getLivePageCount() throws InterruptedException {
      heartbeats.clear();
      heartbeats.take();
      return heartbeats.take().memory().pages().liveCount();
    }
  }

  @BeforeEach
  void startWorker() throws Exception {
    first = new FakeCoordinator();
    second = new FakeCoordinator();
    NodeConfig config =
        NodeConfig.parse(
            Map.of(
                "node.id",
                "worker-0",
                "node.host",
                HOST,
                "data.dir",
                directory.toString(),
                "token.file",
                Files.writeString(directory.resolve("token"), "test-token\n").toString(),
                "rpc.port",
                "0",
                "worker.memory.bytes",
                "268435456",
                "coordinators",
                "a@%s:%d:0:0,b@%s:%d:0:0"
                    .formatted(HOST, first.server.getPort(), HOST, second.server.getPort())));
    worker =
        new Worker(
            config,
            new DataDisks(List.of(directory)),
            MemoryConfig.builder(107 << 20, directory.resolve("spill")).cores(4).build());
    address = first.takeEvent(WorkerEvent.Register.class).worker().address();
    second.takeEvent(WorkerEvent.Register.class);
  }

  @AfterEach
  void stopWorker() throws IOException {
    worker.close();
    first.server.close();
    second.server.close();
    transport.close();
  }

  /** Returns a stage that emits {@code count} times "x" as one value, {@code 1000^depth} times. */
  private static Stage createMapStage(int count, int depth) {
    PlanNode node =
        new PlanNode.Values(
            List.of(DataType.INTEGER),
            List.of(List.of(new Expression.Literal(count, DataType.INTEGER))));
    Expression column = new Expression.ColumnReference(0, DataType.INTEGER);
    for (int level = 0; level < depth; level++) {
      node = new PlanNode.Expand(node, Collections.nCopies(1000, List.of(column)));
    }
    Expression text =
        new Expression.Call(
            ScalarFunction.REPEAT,
            List.of(new Expression.Literal("x", DataType.VARCHAR), column),
            DataType.VARCHAR);
    return new Stage(0, new PlanNode.Project(node, List.of(text)), new StageOutput.Single());
  }

  private String readResult(TaskAttemptId id) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    new DataClient(transport).readResult(address, id, lines);
    return lines.toString(StandardCharsets.UTF_8);
  }

  @Test
  void readmitsTasksUntilAnEightMegabyteValueFits() throws Exception {
    TaskAttemptId map = first.startTask(1, createMapStage(8 << 20, 0), 0, Map.of());
    assertThat(first.takeEvent(WorkerEvent.TaskSucceeded.class).maxRowBytes())
        .isGreaterThan(8 << 20);
    TaskAttemptId result = first.startResultTask(1, 0, map);
    first.takeEvent(WorkerEvent.TaskSucceeded.class);
    assertThat(readResult(result)).isEqualTo("x".repeat(8 << 20) + "\n");
  }

  @Test
  void adoptionKeepsOutputsAndFencesTheOldDriver() throws Exception {
    TaskAttemptId map = first.startTask(1, createMapStage(3, 1), 0, Map.of());
    WorkerEvent.TaskSucceeded original = first.takeEvent(WorkerEvent.TaskSucceeded.class);

    second.channel.send(new WorkerCommand.AdoptJob(JOB_ID, 2));
    assertThat(second.takeEvent(WorkerEvent.StageHeld.class).driverState()).containsExactly(42);
    assertThat(second.takeEvent(WorkerEvent.TaskSucceeded.class))
        .usingRecursiveComparison()
        .isEqualTo(original);
    assertThat(second.takeEvent(WorkerEvent.JobAdopted.class).unfinishedAttempts()).isEmpty();

    first.channel.send(new WorkerCommand.EndJob(JOB_ID, 1));
    first.startResultTask(1, 0, map);
    first.channel.send(new WorkerCommand.ListTasks(1));
    assertThat(first.takeEvent(WorkerEvent.TaskList.class).tasks()).isEmpty();

    TaskAttemptId result = second.startResultTask(2, 1, map);
    assertThat(second.takeEvent(WorkerEvent.TaskSucceeded.class).attemptId()).isEqualTo(result);
    assertThat(readResult(result)).isEqualTo("xxx\n".repeat(1000));

    second.channel.close();
    assertThat(second.takeEvent(WorkerEvent.Register.class).jobEpochs())
        .isEqualTo(Map.of(JOB_ID, 2L));
  }

  @Test
  void reportsTheProcessorsOfItsHost() throws InterruptedException {
    assertThat(second.processorCounts.poll(1, TimeUnit.MINUTES))
        .isGreaterThanOrEqualTo(Runtime.getRuntime().availableProcessors());
  }

  @Test
  void neverSubstitutesAnotherAttemptOfAMapTask() throws Exception {
    first.startTask(1, createMapStage(1, 0), 0, Map.of());
    first.takeEvent(WorkerEvent.TaskSucceeded.class);
    TaskAttemptId otherAttempt = new TaskAttemptId(JOB_ID, 0, 0, 1);
    first.startResultTask(1, 0, otherAttempt);
    assertThat(first.takeEvent(WorkerEvent.TaskFailed.class).failure())
        .isInstanceOfSatisfying(
            TaskFailure.InputLost.class,
            lost -> assertThat(lost.attempts()).containsExactly(otherAttempt));
  }

  @Test
  void endingAJobStopsItsTasksAndFreesEveryPage() throws Exception {
    long idlePageCount = first.heartbeats.take().memory().pages().liveCount();
    for (int attempt = 0; attempt < 8; attempt++) {
      first.startTask(1, createMapStage(100, 5), attempt, Map.of());
    }
    while (first.heartbeats.take().memory().pages().unpinnedBytes() == 0) {
      assertThat(first.events).isEmpty();
    }
    first.channel.send(new WorkerCommand.EndJob(JOB_ID, 1));
    do {
      first.channel.send(new WorkerCommand.ListTasks(1));
    } while (!first.takeEvent(WorkerEvent.TaskList.class).tasks().isEmpty());
    assertThat(first.getLivePageCount()).isEqualTo(idlePageCount);
  }
}
