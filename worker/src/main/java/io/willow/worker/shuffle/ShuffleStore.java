package io.willow.worker.shuffle;

import io.willow.memory.GatherPage;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.SpillDiskFullException;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailure;
import io.willow.rpc.transport.Connection;
import io.willow.worker.shuffle.chunk.DictionaryRegistry;
import io.willow.worker.shuffle.chunk.DictionaryTransfer;
import io.willow.worker.shuffle.chunk.StageDictionary;
import io.willow.worker.shuffle.chunk.StageKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Holds and serves the outputs of a worker's finished attempts. Thread-safe. */
public final class ShuffleStore implements AutoCloseable {
  /** Below this size a segment costs more to locate and send than to copy in a merge. */
  private static final int MIN_RESIDENT_SEGMENT_BYTES = 2 << 10;

  /** Below this size a segment's disk request costs more than writing and reading it again. */
  private static final int MIN_SPILLED_SEGMENT_BYTES = 3 << 10;

  /** With read-ahead, a segment needs no disk request of its own, whereas a merge needs many. */
  private static final int MIN_READ_AHEAD_SEGMENT_BYTES = 128;

  private static final long SPILL_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final String workerId;
  private final MemoryManager memory;
  private final long poolBytes;
  private volatile long spillLikelyUntilNanos = System.nanoTime();
  private final boolean spansHosts;
  private volatile boolean isLevel9Active;
  private final DictionaryCache dictionaryCache = new DictionaryCache();
  private final Reservation reservation;
  private final PagePinner pinner;
  private final Semaphore indexBudget;
  private final DictionaryRegistry dictionaries;
  private final MergedRuns mergedRuns;
  private final RunReadAhead readAhead;
  private final ReceiveBuffers receiveBuffers;
  private final PushMerger pushMerger;
  private final Set<StageKey> largeStages = ConcurrentHashMap.newKeySet();
  private final Map<StageKey, Integer> readerHostCounts = new ConcurrentHashMap<>();
  private final ForwardedCopies forwardedCopies;
  private final OutputCopies outputCopies;
  private final Map<TaskAttemptId, TaskOutput> outputs = new ConcurrentHashMap<>();

  /**
   * @param servingPageCount how many pages are reserved for serving other workers
   * @param indexHeapBytes the heap that cached run indexes may use
   * @param spansHosts whether the cluster has workers on other hosts
   */
  public ShuffleStore(
      String workerId,
      MemoryManager memory,
      int servingPageCount,
      int indexHeapBytes,
      boolean spansHosts) {
    this.spansHosts = spansHosts;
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
    this.readAhead = new RunReadAhead(memory, poolBytes);
    this.dictionaries = new DictionaryRegistry(memory);
    this.receiveBuffers = new ReceiveBuffers(memory, poolBytes, indexBudget);
    this.pushMerger = new PushMerger(this, memory, receiveBuffers);
    this.forwardedCopies = new ForwardedCopies(this, receiveBuffers);
    this.outputCopies = new OutputCopies(this, receiveBuffers, pinner);
  }

  public PushMerger pushMerger() {
    return pushMerger;
  }

  /** Applies {@code definition} to its stage's writers, until the returned action is run. */
  public Runnable defineStage(WorkerCommand.DefineStage definition) {
    StageKey key = new StageKey(definition.jobId(), definition.stageId());
    Runnable dictionaryRelease =
        definition.mayBePushed() ? embedDictionary(key.jobId(), key.stageId()) : () -> {};
    if (definition.isOutputLarge()) {
      largeStages.add(key);
    }
    readerHostCounts.put(key, definition.readerHostCount());
    if (definition.readerHostCount() > 0) {
      isLevel9Active = true;
    }
    return () -> {
      largeStages.remove(key);
      readerHostCounts.remove(key);
      dictionaryRelease.run();
    };
  }

  /** Makes the stage's chunks self-contained, until the returned action is run. */
  public Runnable embedDictionary(long jobId, int stageId) {
    StageDictionary dictionary = dictionaries.retainOrCreate(new StageKey(jobId, stageId));
    dictionary.embedInChunks();
    return dictionary::release;
  }

  /** Returns about how many other hosts will read the output of {@code stage}. */
  public int countRemoteReaderHosts(StageKey stage) {
    return Math.max(0, readerHostCounts.getOrDefault(stage, 0) - 1);
  }

  /** Returns whether a fetch gains from including the dictionary, and every worker can send it. */
  public boolean shouldFetchWithDictionary() {
    return spansHosts && isLevel9Active;
  }

  public OutputCopies getOutputCopies() {
    return outputCopies;
  }

  public ForwardedCopies getForwardedCopies() {
    return forwardedCopies;
  }

  RunReadAhead getReadAhead() {
    return readAhead;
  }

  MergedRuns getMergedRuns() {
    return mergedRuns;
  }

  public DictionaryRegistry getDictionaries() {
    return dictionaries;
  }

  public String getWorkerId() {
    return workerId;
  }

  public Semaphore indexBudget() {
    return indexBudget;
  }

  /**
   * Returns the mean segment size below which runs are merged: more if they are likely to spill.
   */
  public int getMinSegmentBytes(ShuffleRun run) {
    if (memory.getSpillStatistics().usedBytes() == 0) {
      return MIN_RESIDENT_SEGMENT_BYTES;
    }
    if (memory.getReadAheadBudgetBytes() > 0) {
      return MIN_READ_AHEAD_SEGMENT_BYTES;
    }
    return run.hasCachedIndex() ? MIN_SPILLED_SEGMENT_BYTES : memory.pageBytes() / 2;
  }

  /**
   * Returns whether pages fill half of the pool, or have been on disk lately. A packed job starts
   * on an empty pool, and its first maps must already compress.
   */
  public boolean isSpillLikely() {
    MemoryStatistics.Pages pages = memory.getPageStatistics();
    long nowNanos = System.nanoTime();
    if (memory.getSpillStatistics().usedBytes() > 0) {
      spillLikelyUntilNanos = nowNanos + SPILL_MEMORY_NANOS;
    }
    return spillLikelyUntilNanos - nowNanos > 0
        || pages.pinnedBytes() + pages.unpinnedBytes() > poolBytes / 2;
  }

  /**
   * Returns whether strings should get symbol tables. An encrypted link costs more CPU time per
   * byte than they do, however fast it is, and so does a slow disk. See
   * journal/shuffle-compression.md.
   */
  public boolean shouldCompress(StageKey stage) {
    long retainedBytes =
        memory.getPageStatistics().unpinnedBytes() + memory.getSpillStatistics().usedBytes();
    return (spansHosts && readerHostCounts.getOrDefault(stage, 0) != 1)
        || largeStages.contains(stage)
        || (retainedBytes > poolBytes / 5 * 2 && !memory.hasFastDisks());
  }

  /** Returns whether so much spills to disks with slow seeks that long runs repay any eviction. */
  public boolean needsLongRuns() {
    return memory.getReadAheadBudgetBytes() > 0
        && memory.getSpillStatistics().usedBytes() > poolBytes / 8;
  }

  /** Returns whether pages leave enough of the pool for the state of tasks. */
  boolean hasSpareMemory() {
    MemoryStatistics.Pages pages = memory.getPageStatistics();
    return pages.pinnedBytes() + pages.unpinnedBytes() < poolBytes / 3 * 2;
  }

  public DictionaryCache getDictionaryCache() {
    return dictionaryCache;
  }

  /** Frees the cached data that no task has used for a while. */
  public void freeIdleCaches() {
    dictionaryCache.freeIdleCopies();
  }

  long getPoolBytes() {
    return poolBytes;
  }

  GatherPage newGatherPage() {
    return memory.newGatherPage();
  }

  /** Takes ownership of {@code output}. */
  public void addOutput(TaskAttemptId attemptId, TaskOutput output) {
    output.runs().forEach(ShuffleRun::evictFirst);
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

  /** Frees the pages of the outputs that hold only {@code partitions}. */
  public void freePartitions(List<TaskAttemptId> attemptIds, BitSet partitions) {
    for (TaskAttemptId attemptId : attemptIds) {
      if (outputs.get(attemptId) instanceof TaskOutput output) {
        output.freePartitions(partitions);
      }
    }
  }

  /** Returns the size of each partition of an output, or throws {@link InputLostException}. */
  public PartitionSizes readPartitionSizes(TaskAttemptId attemptId) {
    try {
      return PartitionSizes.summarize(
          getOutput(attemptId).readPartitionBytes(pinner), attemptId.taskIndex());
    } catch (PageLostException | IllegalStateException e) {
      throw discardOutputs(List.of(attemptId), e);
    }
  }

  /**
   * Returns, run after run, where each of {@code count} partitions ends after {@code first} starts.
   */
  public int[] readRelativeOffsets(TaskOutput output, int first, int count) {
    IntStream.Builder offsets = IntStream.builder();
    for (ShuffleRun run : output.runs()) {
      int start = run.readStartOffset(first, pinner);
      Arrays.stream(run.readEndOffsets(first, count, pinner))
          .forEach(end -> offsets.add(end - start));
    }
    return offsets.build().toArray();
  }

  public boolean hasOutput(TaskAttemptId attemptId) {
    return outputs.containsKey(attemptId);
  }

  public TaskOutput getOutput(TaskAttemptId attemptId) {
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
      if (output == null
          || !output.hasPartitions(request.firstPartition(), request.endPartition())) {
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

  /** Prefers this worker's own dictionary, which may have grown since a copy of it came back. */
  public void serveDictionary(DataRequest.FetchDictionary request, Connection connection)
      throws IOException {
    if (dictionaries.tryServeFetch(request, connection)) {
      return;
    }
    if (outputCopies.findDictionary(request) instanceof DataRequest.FetchShuffle copy) {
      serveFetch(copy, connection);
    } else {
      ChunkStream.writeFailure(
          connection, new RemoteFailure(request + " names no dictionary", List.of()));
    }
  }

  public void serveForward(DataRequest.ForwardOutput request, Connection connection)
      throws IOException {
    forwardedCopies.serveForward(request, connection);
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

  public SliceCursor openCursor(DataRequest.FetchShuffle request) {
    return new SliceCursor(this, request, pinner, CompletableFuture::join);
  }

  public void serveFetch(DataRequest.FetchShuffle request, Connection connection)
      throws IOException {
    sendResponse(request, List.of(), connection);
  }

  public void serveFetch(DataRequest.FetchShuffleWithDictionary request, Connection connection)
      throws IOException {
    DataRequest.FetchShuffle fetch = request.fetch();
    StageDictionary dictionary =
        dictionaries.retainOrCreate(new StageKey(fetch.jobId(), fetch.stageId()));
    try {
      List<ByteBuffer> preamble = DictionaryTransfer.createPreamble(dictionary);
      long skipBytes = DictionaryTransfer.skipBytes(preamble, fetch.skipBytes());
      sendResponse(fetch.withSkipBytes(skipBytes), preamble, connection);
    } finally {
      dictionary.release();
    }
  }

  private void sendResponse(
      DataRequest.FetchShuffle request, List<ByteBuffer> preamble, Connection connection)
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
      sender.appendChunk(preamble);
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
    dictionaryCache.freeAllCopies();
    pushMerger.close();
    receiveBuffers.close();
    mergedRuns.close();
    dictionaries.close();
    reservation.close();
  }
}
