package io.willow.bench.shuffle;

import io.willow.bench.EventColumns;
import io.willow.exec.OperatorContext;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskSpec;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.network.ConnectionPool;
import io.willow.worker.shuffle.HashPartitioner;
import io.willow.worker.shuffle.Partitioner;
import io.willow.worker.shuffle.ShuffleReader;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.ShuffleWriter;
import io.willow.worker.shuffle.TaskOutput;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Nanoseconds per row of writing a shuffle, and of reading it locally and over loopback TCP. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@OperationsPerInvocation(ShuffleBenchmark.ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public class ShuffleBenchmark {
  static final int ROW_COUNT = 2_000_000;

  private static final TaskAttemptId STORED_ID = new TaskAttemptId(1, 0, 0, 0);
  private static final String HOST = "127.0.0.1";

  @Param({"false", "true"})
  public boolean withStrings;

  @Param({"false", "true"})
  public boolean skewed;

  @Param({"16", "256"})
  public int partitionCount;

  private Arena arena;
  private Path spillDirectory;
  private EventColumns events;
  private MemoryManager memory;
  private ShuffleStore sourceStore;
  private ShuffleStore otherStore;
  private Transport transport;
  private RpcServer server;
  private ConnectionPool connections;

  @Setup
  @SuppressWarnings("MustBeClosedChecker") // The teardown method closes the arena.
  public void setUp() throws IOException {
    arena = Arena.ofShared();
    events = new EventColumns(arena, ROW_COUNT, skewed, withStrings);
    spillDirectory = Files.createTempDirectory("willow-bench");
    memory = MemoryManager.create(MemoryConfig.builder(2L << 30, spillDirectory).cores(1).build());
    sourceStore = new ShuffleStore("source", memory, 4, 1 << 24);
    otherStore = new ShuffleStore("other", memory, 4, 0);
    transport = new Transport("benchmark", null);
    connections = new ConnectionPool(transport, 0);
    server =
        transport.listen(
            HOST,
            0,
            connection -> {
              while (true) {
                sourceStore.serveFetch(
                    (DataRequest.FetchShuffle) connection.readMessage(DataRequest.CODEC),
                    connection);
              }
            });
    sourceStore.addOutput(STORED_ID, runTask(this::writeOutput));
  }

  @TearDown
  public void tearDown() throws IOException {
    server.close();
    transport.close();
    memory.close();
    arena.close();
    Files.delete(spillDirectory);
  }

  @Benchmark
  public void writeRows() {
    runTask(this::writeOutput).free();
  }

  @Benchmark
  public long readLocally() {
    return runTask(context -> readOutput(context, sourceStore));
  }

  @Benchmark
  public long readRemotely() {
    return runTask(context -> readOutput(context, otherStore));
  }

  private <T> T runTask(Function<OperatorContext, T> body) {
    return memory
        .submit(TaskSpec.of("benchmark", 4 << 20), task -> body.apply(new OperatorContext(task)))
        .result()
        .join();
  }

  private TaskOutput writeOutput(OperatorContext context) {
    Partitioner partitioner = new HashPartitioner(new int[] {0}, partitionCount, context.scratch());
    try (ShuffleWriter writer =
        new ShuffleWriter(
            context, events.getTypes(), STORED_ID, partitioner, partitionCount, sourceStore)) {
      events.createSource(context.task()).produce(writer);
      return writer.finish();
    }
  }

  private long readOutput(OperatorContext context, ShuffleStore readerStore) {
    MapLocations locations =
        new MapLocations(
            List.of(new WorkerAddress("source", HOST, server.port())), new int[1], new long[1]);
    TaskInput.Shuffle input = new TaskInput.Shuffle(0, 0, partitionCount, 0, 1, false);
    long[] rowCount = {0};
    new ShuffleReader(
            context, events.getTypes(), STORED_ID, input, locations, readerStore, connections)
        .produce(batch -> rowCount[0] += batch.rowCount());
    return rowCount[0];
  }
}
