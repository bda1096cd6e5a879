package io.willow.worker.shuffle;

import io.willow.memory.GatherPage;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.SpillDiskFullException;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailure;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Holds and serves the outputs of a worker's finished attempts. Thread-safe. */
public final class ShuffleStore implements AutoCloseable {
  /** Below this size a segment costs more to locate and send than to copy in a merge. */
  private static final int MIN_RESIDENT_SEGMENT_BYTES = 2 << 10;

  /** Below this size a segment's disk request costs more than writing and reading it again. */
  private static final int MIN_SPILLED_SEGMENT_BYTES = 3 << 10;

  private final String workerId;
  private final MemoryManager memory;
  private final long poolBytes;
  private final Reservation reservation;
  private final PagePinner pinner;
  private final Semaphore indexBudget;
  private final DictionaryRegistry dictionaries;
  private final MergedRuns mergedRuns;
  private final PushMerger pushMerger;
  private final Map<TaskAttemptId, TaskOutput> outputs = new ConcurrentHashMap<>();

  /**
   * @param servingPageCount how many pages are reserved for serving other workers
   * @param indexHeapBytes the heap that cached run indexes may use
   */
  public ShuffleStore(
      String workerId, MemoryManager memory, int servingPageCount, int indexHeapBytes) {
    this.workerId = workerId;
    this.memory = memory;
    this.poolBytes = memory.getStatistics().grants().poolBytes();
    this.reservation =
        memory.newReservation("shuffle service", (long) servingPageCount * memory.pageBytes());
    this.pinner = new PagePinner(reservation, servingPageCount);
    // Merged runs are read the most and created last, so they have a share of their own.
    int indexEntryCount = indexHeapBytes / Integer.BYTES;
    this.indexBudget = new Semaphore(indexEntryCount - indexEntryCount / 4);
    this.mergedRuns = new MergedRuns(memory, new Semaphore(indexEntryCount / 4));
    this.dictionaries = new DictionaryRegistry(memory);
    this.pushMerger = new PushMerger(this, memory);
  }

  public PushMerger pushMerger() {
    return pushMerger;
  }

  /** Makes the stage's writers use no dictionary, until the returned action is run. */
  public Runnable disableDictionary(long jobId, int stageId) {
    StageDictionary dictionary =
        dictionaries.retainOrCreate(new StageDictionary.Key(jobId, stageId));
    dictionary.disable();
    return dictionary::release;
  }

  MergedRuns getMergedRuns() {
    return mergedRuns;
  }

  DictionaryRegistry getDictionaries() {
    return dictionaries;
  }

  String getWorkerId() {
    return workerId;
  }

  Semaphore indexBudget() {
    return indexBudget;
  }

  /**
   * Returns the mean segment size below which runs are merged: more if they are likely to spill.
   */
  int getMinSegmentBytes(Run run) {
    if (memory.getStatistics().spill().usedBytes() == 0) {
      return MIN_RESIDENT_SEGMENT_BYTES;
    }
    return run.hasCachedIndex() ? MIN_SPILLED_SEGMENT_BYTES : memory.pageBytes() / 2;
  }

  /** Returns whether pages are on disk or fill half of the pool. */
  boolean isSpillLikely() {
    MemoryStatistics statistics = memory.getStatistics();
    return statistics.spill().usedBytes() > 0
        || statistics.pages().pinnedBytes() + statistics.pages().unpinnedBytes() > poolBytes / 2;
  }

  long getPoolBytes() {
    return poolBytes;
  }

  GatherPage newGatherPage() {
    return memory.newGatherPage();
  }

  /** Takes ownership of {@code output}. */
  public void addOutput(TaskAttemptId attemptId, TaskOutput output) {
    outputs.put(attemptId, output);
  }

  /** Frees the output of {@code attemptId}, if it exists. */
  public void removeOutput(TaskAttemptId attemptId) {
    TaskOutput output = outputs.remove(attemptId);
    if (output != null) {
      output.free();
      output.runs().forEach(mergedRuns::removeGroups);
    }
  }

  /** Returns the size of each partition of an output, or throws {@link InputLostException}. */
  public long[] readPartitionBytes(TaskAttemptId attemptId) {
    try {
      return getOutput(attemptId).readPartitionBytes(pinner);
    } catch (PageLostException | IllegalStateException e) {
      throw discardOutputs(List.of(attemptId), e);
    }
  }

  TaskOutput getOutput(TaskAttemptId attemptId) {
    TaskOutput output = outputs.get(attemptId);
    if (output == null) {
      throw new InputLostException(
          workerId, List.of(attemptId), false, "the output does not exist");
    }
    return output;
  }

  /** Throws one exception for all missing outputs, so that the driver reruns them together. */
  List<TaskOutput> getOutputs(DataRequest.FetchShuffle request) {
    List<TaskOutput> found = new ArrayList<>(request.getOutputCount());
    List<TaskAttemptId> missing = new ArrayList<>();
    for (int index = 0; index < request.getOutputCount(); index++) {
      TaskOutput output = outputs.get(request.getAttemptId(index));
      if (output == null || request.endPartition() > output.partitionCount()) {
        missing.add(request.getAttemptId(index));
      } else {
        found.add(output);
      }
    }
    if (!missing.isEmpty()) {
      throw new InputLostException(workerId, missing, false, "the output does not exist");
    }
    return found;
  }

  /** Frees unreadable outputs, and returns the exception that reports them. */
  InputLostException discardOutputs(List<TaskAttemptId> attempts, RuntimeException cause) {
    attempts.forEach(this::removeOutput);
    return new InputLostException(workerId, attempts, false, cause.toString());
  }

  public void serveDictionary(DataRequest.FetchDictionary request, Connection connection)
      throws IOException {
    dictionaries.serveFetch(request, connection);
  }

  public void serveResult(TaskAttemptId id, Connection connection) throws IOException {
    serveFetch(
        new DataRequest.FetchShuffle(
            id.jobId(),
            id.stageId(),
            0,
            1,
            new int[] {id.taskIndex()},
            new long[] {id.attempt()},
            false,
            0),
        connection);
  }

  SliceCursor openCursor(DataRequest.FetchShuffle request) {
    return new SliceCursor(this, request, pinner, CompletableFuture::join);
  }

  public void serveFetch(DataRequest.FetchShuffle request, Connection connection)
      throws IOException {
    SliceCursor cursor;
    try {
      cursor = openCursor(request);
    } catch (InputLostException e) {
      ChunkStream.writeFailure(
          connection,
          new RemoteFailure("The task output does not exist", e.getFailure().attempts()));
      return;
    }
    try {
      SliceSender sender = new SliceSender(connection);
      sender.appendStream(cursor);
      sender.finishStreams();
    } catch (InputLostException | SpillDiskFullException e) {
      // A chunk cannot be abandoned. The reader resumes on a new connection, and learns the cause.
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    outputs.keySet().forEach(this::removeOutput);
    pushMerger.close();
    mergedRuns.close();
    dictionaries.close();
    reservation.close();
  }
}
