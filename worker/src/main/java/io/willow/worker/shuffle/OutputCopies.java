package io.willow.worker.shuffle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.memory.PageLostException;
import io.willow.memory.SpillDiskFullException;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.OutputHeader;
import io.willow.rpc.transport.Connection;
import io.willow.worker.shuffle.chunk.DictionaryTransfer;
import io.willow.worker.shuffle.chunk.StageKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies whole outputs between workers, byte for byte, so that any holder can serve any reader. The
 * dictionary of an output's writer is copied along, and stored as an output of its own.
 * Thread-safe.
 */
public final class OutputCopies {
  /** An output that this worker has received but does not serve yet. */
  public record Copy(TaskOutput output, byte[] description) {}

  private record DictionaryKey(StageKey stage, int dictionaryId) {}

  private final ShuffleStore store;
  private final ReceiveBuffers buffers;
  private final PagePinner pinner;

  /** A dictionary only grows. Readers may still use a shorter copy, so all stay. */
  @GuardedBy("this")
  private final Map<DictionaryKey, NavigableSet<Integer>> dictionarySizes = new HashMap<>();

  OutputCopies(ShuffleStore store, ReceiveBuffers buffers, PagePinner pinner) {
    this.store = store;
    this.buffers = buffers;
    this.pinner = pinner;
  }

  /** Throws, and so closes the connection, if the output is missing or is freed meanwhile. */
  public void serveCopy(TaskAttemptId id, byte @Nullable [] description, Connection connection)
      throws IOException {
    if (description == null) {
      throw new IOException("Attempt " + id + " has no output on " + store.getWorkerId());
    }
    try {
      TaskOutput output = store.getOutput(id);
      BitSet freed = output.getFreedPartitions();
      List<int[]> ranges = listRemainingRanges(freed, output.partitionCount());
      connection.writeMessage(
          OutputHeader.CODEC,
          new OutputHeader(
              description,
              output.partitionCount(),
              freed.toLongArray(),
              output.getDecodedBytes(),
              ranges.size() * output.runs().size(),
              output.getDictionaryId(),
              output.getDictionaryBytes()));
      for (ShuffleRun run : output.runs()) {
        for (int[] range : ranges) {
          sendRun(
              id,
              new TaskOutput(List.of(run), output.partitionCount(), 0, null),
              range,
              connection);
        }
      }
    } catch (InputLostException
        | IllegalStateException
        | PageLostException
        | SpillDiskFullException e) {
      throw new IOException(e);
    }
  }

  private static List<int[]> listRemainingRanges(BitSet freed, int partitionCount) {
    List<int[]> ranges = new ArrayList<>();
    for (int first = freed.nextClearBit(0), end;
        first < partitionCount;
        first = freed.nextClearBit(end)) {
      end =
          freed.nextSetBit(first) < 0
              ? partitionCount
              : Math.min(partitionCount, freed.nextSetBit(first));
      ranges.add(new int[] {first, end});
    }
    return ranges;
  }

  private void sendRun(TaskAttemptId id, TaskOutput run, int[] range, Connection connection)
      throws IOException {
    connection.writeMessage(
        OutputHeader.RunIndex.CODEC,
        new OutputHeader.RunIndex(
            range[0], store.readRelativeOffsets(run, range[0], range[1] - range[0])));
    // A cursor discards the outputs that it cannot read, but here a partition may just have been
    // freed. So the request names an attempt that does not exist.
    DataRequest.FetchShuffle request =
        createFetch(new TaskAttemptId(id.jobId(), id.stageId(), -1, 0), range[0], range[1], 0);
    SliceSender sender = new SliceSender(connection);
    sender.appendStream(
        new SliceCursor(store, request, List.of(run), pinner, CompletableFuture::join));
    sender.finishStreams();
  }

  private static DataRequest.FetchShuffle createFetch(
      TaskAttemptId id, int firstPartition, int endPartition, long skipBytes) {
    return new DataRequest.FetchShuffle(
        id.jobId(),
        id.stageId(),
        firstPartition,
        endPartition,
        new int[] {id.taskIndex()},
        new long[] {id.attempt()},
        /* hasAllMaps= */ false,
        skipBytes);
  }

  /**
   * Fetches the output of {@code id}. Blocks, and leaves the result to the caller to add or free.
   */
  public Copy fetchCopy(TaskAttemptId id, WorkerAddress source, ConnectionPool connections)
      throws IOException {
    List<ShuffleRun> runs = new ArrayList<>();
    buffers.acquire();
    try {
      OutputHeader header;
      try (ConnectionPool.Lease lease = connections.newLease(source)) {
        Connection connection = lease.sendRequest(new DataRequest.CopyOutput(id));
        header = connection.readMessage(OutputHeader.CODEC);
        for (int index = 0; index < header.runCount(); index++) {
          runs.add(receiveRun(connection, header.partitionCount()));
        }
        lease.recycle();
      }
      DictionaryKey key = new DictionaryKey(StageKey.of(id), header.dictionaryId());
      if (header.dictionaryId() != 0 && findDictionaryBytes(key) < header.dictionaryBytes()) {
        fetchDictionary(key, source, connections);
        if (findDictionaryBytes(key) < header.dictionaryBytes()) {
          throw new IOException(source.id() + " has lost the dictionary of " + id);
        }
      }
      TaskOutput output = TaskOutput.ofCopy(List.copyOf(runs), header);
      runs.clear();
      return new Copy(output, header.description());
    } finally {
      buffers.release();
      runs.forEach(ShuffleRun::free);
    }
  }

  private ShuffleRun receiveRun(Connection connection, int partitionCount) throws IOException {
    OutputHeader.RunIndex index = connection.readMessage(OutputHeader.RunIndex.CODEC);
    int[] offsets = index.endOffsets();
    int dataBytes = offsets[offsets.length - 1];
    int[] partitionEnds = new int[partitionCount];
    System.arraycopy(offsets, 0, partitionEnds, index.firstPartition(), offsets.length);
    Arrays.fill(partitionEnds, index.firstPartition() + offsets.length, partitionCount, dataBytes);
    try (RunWriter writer = buffers.newRunWriter(partitionCount, dataBytes)) {
      ChunkStreamReader reader = new ChunkStreamReader(connection);
      writer.receive(reader, dataBytes);
      if (reader.readLength() != 0) {
        throw new IOException(connection.getPeerName() + " sent more than its index lists");
      }
      writer.setPartitionEnds(partitionEnds, 0);
      return writer.finish();
    }
  }

  /** Stores the response as it is, since a reader verifies its checksum. */
  private void fetchDictionary(DictionaryKey key, WorkerAddress source, ConnectionPool connections)
      throws IOException {
    try (ConnectionPool.Lease lease = connections.newLease(source);
        RunWriter writer = buffers.newRunWriter(1, 0)) {
      ChunkStreamReader reader =
          new ChunkStreamReader(
              lease.sendRequest(
                  new DataRequest.FetchDictionary(
                      key.stage.jobId(), key.stage.stageId(), key.dictionaryId, 0)));
      for (int length; (length = reader.readLength()) > 0; ) {
        writer.receive(reader, length);
      }
      lease.recycle();
      int entryBytes = writer.sizeBytes() - DictionaryTransfer.HEADER_BYTES;
      writer.endPartition(0);
      addDictionary(key, entryBytes, new TaskOutput(List.of(writer.finish()), 1, 0, null));
    }
  }

  private synchronized void addDictionary(DictionaryKey key, int entryBytes, TaskOutput content) {
    if (dictionarySizes.computeIfAbsent(key, _ -> new TreeSet<>()).add(entryBytes)) {
      store.addOutput(getDictionaryOutputId(key, entryBytes), content);
    } else {
      content.free();
    }
  }

  /** Returns the size of the longest copy that was not discarded as unreadable, or 0. */
  private synchronized int findDictionaryBytes(DictionaryKey key) {
    if (!(dictionarySizes.get(key) instanceof NavigableSet<Integer> sizes)) {
      return 0;
    }
    sizes.removeIf(bytes -> !store.hasOutput(getDictionaryOutputId(key, bytes)));
    return sizes.isEmpty() ? 0 : sizes.last();
  }

  /** No attempt and no forwarded piece has a negative task index. */
  private static TaskAttemptId getDictionaryOutputId(DictionaryKey key, int entryBytes) {
    return new TaskAttemptId(
        key.stage.jobId(), ~key.stage.stageId(), ~entryBytes, key.dictionaryId);
  }

  /** Returns the request that reads a copied dictionary, or null if there is no such copy. */
  DataRequest.@Nullable FetchShuffle findDictionary(DataRequest.FetchDictionary request) {
    DictionaryKey key =
        new DictionaryKey(new StageKey(request.jobId(), request.stageId()), request.dictionaryId());
    int entryBytes = findDictionaryBytes(key);
    return entryBytes == 0
        ? null
        : createFetch(getDictionaryOutputId(key, entryBytes), 0, 1, request.skipBytes());
  }

  /** Frees the stage's copied dictionaries. */
  public synchronized void releaseStage(StageKey stage) {
    dictionarySizes
        .entrySet()
        .removeIf(
            entry -> {
              boolean matches = entry.getKey().stage.equals(stage);
              if (matches) {
                entry
                    .getValue()
                    .forEach(
                        bytes -> store.removeOutput(getDictionaryOutputId(entry.getKey(), bytes)));
              }
              return matches;
            });
  }
}
