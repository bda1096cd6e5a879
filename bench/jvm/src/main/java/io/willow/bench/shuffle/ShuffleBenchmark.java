package io.willow.bench.shuffle;

import io.willow.bench.RowBenchmark;
import io.willow.exec.OperatorContext;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.TaskOutput;
import io.willow.worker.shuffle.read.ShuffleReader;
import io.willow.worker.shuffle.write.HashPartitioner;
import io.willow.worker.shuffle.write.Partitioner;
import io.willow.worker.shuffle.write.ShuffleWriter;
import java.io.IOException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Nanoseconds per row of writing a shuffle, and of reading it locally and over loopback TCP. */
@SuppressWarnings("NullAway.Init")
public class ShuffleBenchmark extends RowBenchmark {

  private static final TaskAttemptId STORED_ID = new TaskAttemptId(1, 0, 0, 0);
  private static final String HOST = "127.0.0.1";

  @Param({"16", "256", "4096"})
  public int partitionCount;

  @Param({"false", "true"})
  public boolean compressesStrings;

  private ShuffleStore sourceStore;
  private ShuffleStore otherStore;
  private Transport transport;
  private RpcServer server;
  private ConnectionPool connections;

  @Setup
  public void startServer() throws IOException {
    sourceStore = new ShuffleStore("source", memory, 4, 1 << 24, compressesStrings);
    otherStore = new ShuffleStore("other", memory, 4, 0, compressesStrings);
    transport = new Transport("benchmark", null);
    connections = new ConnectionPool(transport, false);
    server =
        transport.listen(
            HOST,
            0,
            connection -> {
              while (true) {
                DataRequest request = connection.readMessage(DataRequest.CODEC);
                if (request instanceof DataRequest.FetchShuffleWithDictionary fetch) {
                  sourceStore.serveFetch(fetch, connection);
                } else {
                  sourceStore.serveFetch((DataRequest.FetchShuffle) request, connection);
                }
              }
            });
    sourceStore.addOutput(STORED_ID, runTask(this::writeOutput));
  }

  @TearDown
  public void stopServer() throws IOException {
    server.close();
    transport.close();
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

  private TaskOutput writeOutput(OperatorContext context) {
    Partitioner partitioner =
        new HashPartitioner(new int[] {0}, partitionCount, context.getScratch());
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
            List.of(new WorkerAddress("source", HOST, server.getPort())), new int[1], new long[1]);
    TaskInput.Shuffle input = new TaskInput.Shuffle(0, 0, partitionCount, 0, 1, false);
    long[] rowCount = {0};
    new ShuffleReader(
            context, events.getTypes(), STORED_ID, input, locations, readerStore, connections)
        .produce(batch -> rowCount[0] += batch.rowCount());
    return rowCount[0];
  }
}
