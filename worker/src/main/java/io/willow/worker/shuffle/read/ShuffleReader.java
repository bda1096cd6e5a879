package io.willow.worker.shuffle.read;

import io.willow.columnar.DataType;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Page;
import io.willow.memory.RangeChecksum;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.ShuffleMinimums;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.data.ConnectionPool;
import io.willow.worker.shuffle.ForwardedCopies;
import io.willow.worker.shuffle.ShuffleSource;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.chunk.DictionaryVectors;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a task's part of a stage's output, one source worker after another. */
public final class ShuffleReader implements Operator {
  /** The current source and the ones whose responses are already filling their socket buffers. */
  private static final int MAX_OPEN_SOURCES = 3;

  private final OperatorContext context;
  private final List<DataType> types;
  private final TaskAttemptId readerId;
  private final TaskInput.Shuffle input;
  private final MapLocations locations;
  private final ShuffleStore store;
  private final ConnectionPool connections;
  private final RangeChecksum checksum = new RangeChecksum();
  private final SourceOrder sourceOrder;

  /** The sources that had forwarded pieces at the first read. A repeated read keeps its order. */
  private final Map<String, ForwardedCopies.Division> divisions = new HashMap<>();

  private boolean isRepeated;

  public ShuffleReader(
      OperatorContext context,
      List<DataType> types,
      TaskAttemptId readerId,
      TaskInput.Shuffle input,
      MapLocations locations,
      ShuffleStore store,
      ConnectionPool connections) {
    this.context = context;
    this.types = types;
    this.readerId = readerId;
    this.input = input;
    this.locations = locations;
    this.store = store;
    this.connections = connections;
    sourceOrder =
        new SourceOrder(locations.workers().size(), readerId.taskIndex(), this::countTransfers);
  }

  private int countTransfers(int workerIndex) {
    String workerId = locations.workers().get(workerIndex).id();
    return workerId.equals(store.getWorkerId())
        ? SourceOrder.LOCAL
        : connections.getLeaseCount(workerId);
  }

  /** May be called again, and then fetches the same rows again. */
  @Override
  public void produce(BatchSink sink) {
    long bufferBytes =
        ShuffleMinimums.getReadBufferBytes(
            types.size(), context.getPageBytes(), context.maxRowBytes());
    SourceIndex sources = new SourceIndex(readerId.jobId(), input, locations);
    ArrayDeque<SourceStream> streams = new ArrayDeque<>();
    try (Reservation reservation =
        context
            .task()
            .newReservation(
                "shuffle reader",
                ShuffleMinimums.getReaderBytes(
                    types, context.getPageBytes(), context.maxRowBytes()))) {

      Page buffer = reservation.allocate(bufferBytes);
      try {
        int workerCount = locations.workers().size();
        for (int step = 0; step < workerCount || !streams.isEmpty(); ) {
          for (; step < workerCount && needsAnotherSource(streams); step++) {
            ShuffleSource source = sources.findSource(sourceOrder.chooseWorkerIndex(step));
            if (source != null) {
              openStreams(source, reservation, streams);
            }
          }
          if (!streams.isEmpty()) {
            // One page of the reservation is for pinning local output.
            try (DictionaryVectors dictionary =
                new DictionaryVectors(types, reservation, context.getPageBytes())) {
              new StreamDecoder(context, types, streams.getFirst(), dictionary, checksum, sink)
                  .readChunks(buffer);
            }
            streams.remove().close();
          }
        }
      } finally {
        isRepeated = true;
        streams.forEach(SourceStream::close);
        reservation.free(buffer);
      }
    }
  }

  private static boolean needsAnotherSource(Collection<SourceStream> streams) {
    return streams.size() < 2 * MAX_OPEN_SOURCES
        && streams.stream().filter(stream -> !(stream instanceof CopiedStream)).count()
            < MAX_OPEN_SOURCES;
  }

  private void openStreams(
      ShuffleSource source, Reservation reservation, Collection<SourceStream> streams) {
    TaskContext task = context.task();
    // A source's streams are read one after the other, so they can share it.
    RemoteDictionary dictionary =
        new RemoteDictionary(source, connections, store.getDictionaryCache(), task, reservation);
    if (source.worker().id().equals(store.getWorkerId())) {
      streams.add(new LocalStream(source, dictionary, store, task, reservation));
      return;
    }
    ForwardedCopies.Division division =
        isRepeated
            ? divisions.getOrDefault(
                source.worker().id(), new ForwardedCopies.Division(null, source))
            : store.getForwardedCopies().divideSource(source);
    if (division.copied() != null) {
      divisions.put(source.worker().id(), division);
      streams.add(
          new CopiedStream(
              new ShuffleSource(source.worker(), division.copied()),
              dictionary,
              store,
              task,
              reservation));
    }
    if (division.remaining() != null) {
      boolean requestsDictionary =
          store.shouldFetchWithDictionary() && division.copied() == null && !dictionary.isCached();
      streams.add(
          new RemoteStream(
              division.remaining(), dictionary, requestsDictionary, connections, task));
    }
  }
}
