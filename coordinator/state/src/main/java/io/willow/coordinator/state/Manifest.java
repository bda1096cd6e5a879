package io.willow.coordinator.state;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #MAX_FILE_COUNT} stored files of one job in row order, packed into arrays. The file
 * list is immutable and may be read by any thread. Replicas and reference counts are confined to
 * the event loop.
 */
public final class Manifest {
  /** Bounds a log entry, and a step of any walk over files on the event loop. */
  public static final int MAX_FILE_COUNT = 4096;

  /** What reading or keeping a manifest costs besides its files, as a number of files. */
  private static final int BASE_COST = 32;

  private static final int WORDS_PER_FILE = 4;
  private static final int INITIAL_REPLICA_SLOTS = 3;
  private static final int NO_WORKER = -1;

  /**
   * The files. Snapshots had them in this form before feature level 8.
   *
   * @param words for each file: task and file index, attempt, size in bytes, row count
   * @param replicas equally many slots for each file: worker indexes, then {@link #NO_WORKER}
   */
  record Snapshot(long id, long jobId, int stageId, long[] words, int[] replicas) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Snapshot snapshot
          && id == snapshot.id
          && jobId == snapshot.jobId
          && stageId == snapshot.stageId
          && Arrays.equals(words, snapshot.words)
          && Arrays.equals(replicas, snapshot.replicas);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  /** The form in the {@link CatalogStore}. */
  record Stored(Snapshot files, int[] referenceCounts) {}

  public final long id;
  private final long jobId;
  private final int stageId;
  private final long[] words;

  /** File indexes in the order of their block ids, once a block has been looked up. */
  private char @Nullable [] lookupOrder;

  /** For each file, the references of pages that the {@link PageCatalog} has written. */
  private final int[] referenceCounts;

  private int referencedCount;
  private int[] replicas;

  Manifest(Snapshot snapshot) {
    this(new Stored(snapshot, new int[snapshot.words().length / WORDS_PER_FILE]));
  }

  Manifest(Stored stored) {
    Snapshot snapshot = stored.files();
    id = snapshot.id();
    jobId = snapshot.jobId();
    stageId = snapshot.stageId();
    words = snapshot.words();
    replicas = snapshot.replicas();
    referenceCounts = stored.referenceCounts();
    for (int count : referenceCounts) {
      referencedCount += count > 0 ? 1 : 0;
    }
  }

  private char[] getLookupOrder() {
    if (lookupOrder == null) {
      Integer[] indexes = new Integer[getFileCount()];
      Arrays.setAll(indexes, index -> index);
      Arrays.sort(indexes, (left, right) -> compareKey(left, getWord(right, 0), getWord(right, 1)));
      lookupOrder = new char[indexes.length];
      for (int position = 0; position < indexes.length; position++) {
        lookupOrder[position] = (char) indexes[position].intValue();
      }
    }
    return lookupOrder;
  }

  /** {@code blocks} come from one stage of one job. */
  static Manifest create(long id, List<WrittenBlock> blocks, ToIntFunction<String> workerIndexes) {
    long[] words = new long[WORDS_PER_FILE * blocks.size()];
    int position = 0;
    for (WrittenBlock block : blocks) {
      words[position++] = getKey(block.blockId());
      words[position++] = block.blockId().writer().attempt();
      words[position++] = block.sizeBytes();
      words[position++] = block.rowCount();
    }
    int[] replicas = new int[INITIAL_REPLICA_SLOTS * blocks.size()];
    Arrays.fill(replicas, NO_WORKER);
    TaskAttemptId writer = blocks.getFirst().blockId().writer();
    Manifest manifest =
        new Manifest(new Snapshot(id, writer.jobId(), writer.stageId(), words, replicas));
    for (int index = 0; index < blocks.size(); index++) {
      for (String workerId : blocks.get(index).workerIds()) {
        manifest.updateReplica(index, workerIndexes.applyAsInt(workerId), true);
      }
    }
    return manifest;
  }

  private static long getKey(BlockId blockId) {
    return (long) blockId.writer().taskIndex() << Integer.SIZE | blockId.fileIndex();
  }

  private long getWord(int index, int word) {
    return words[WORDS_PER_FILE * index + word];
  }

  private int compareKey(int index, long key, long attempt) {
    int order = Long.compare(getWord(index, 0), key);
    return order != 0 ? order : Long.compare(getWord(index, 1), attempt);
  }

  BlockCatalog.Key getKey() {
    return new BlockCatalog.Key(jobId, id);
  }

  public long getJobId() {
    return jobId;
  }

  /** Returns what reading or keeping this manifest costs, as a number of files. */
  public int getCost() {
    return BASE_COST + getFileCount();
  }

  public int getFileCount() {
    return words.length / WORDS_PER_FILE;
  }

  public BlockId getBlockId(int index) {
    long key = getWord(index, 0);
    return new BlockId(
        new TaskAttemptId(jobId, stageId, (int) (key >> Integer.SIZE), getWord(index, 1)),
        (int) key);
  }

  public long getSizeBytes(int index) {
    return getWord(index, 2);
  }

  public long getRowCount(int index) {
    return getWord(index, 3);
  }

  /** Returns the index of a block of this manifest's job, or -1. */
  int findFile(BlockId blockId) {
    long key = getKey(blockId);
    int low = 0;
    char[] lookupOrder = getLookupOrder();
    int high = lookupOrder.length - 1;
    if (blockId.writer().stageId() != stageId
        || key < getWord(lookupOrder[low], 0)
        || key > getWord(lookupOrder[high], 0)) {
      return -1;
    }
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareKey(lookupOrder[middle], key, blockId.writer().attempt());
      if (order == 0) {
        return lookupOrder[middle];
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** Returns whether a retained table version has the file. */
  public boolean isReferenced(int index) {
    return referenceCounts[index] > 0;
  }

  boolean hasReferencedFile() {
    return referencedCount > 0;
  }

  /** Returns the files that have got their first reference. */
  BitSet retainFiles(int start, int end) {
    BitSet retained = new BitSet();
    for (int index = start; index < end; index++) {
      if (referenceCounts[index]++ == 0) {
        retained.set(index);
      }
    }
    referencedCount += retained.cardinality();
    return retained;
  }

  /** Returns the files that have lost their last reference. */
  BitSet releaseFiles(int start, int end) {
    BitSet released = new BitSet();
    for (int index = start; index < end; index++) {
      if (--referenceCounts[index] == 0) {
        released.set(index);
      }
    }
    referencedCount -= released.cardinality();
    return released;
  }

  private int getSlotCount() {
    return replicas.length / getFileCount();
  }

  public int getReplicaCount(int index) {
    int slotCount = getSlotCount();
    int count = 0;
    while (count < slotCount && replicas[index * slotCount + count] != NO_WORKER) {
      count++;
    }
    return count;
  }

  /** Returns an index for {@link BlockCatalog#getWorkerId}. */
  public int getReplica(int index, int slot) {
    return replicas[index * getSlotCount() + slot];
  }

  /** Returns the referenced files of which the worker has a copy. */
  public BitSet findFilesOnWorker(int workerIndex) {
    BitSet files = new BitSet();
    int slotCount = getSlotCount();
    for (int position = 0; position < replicas.length; position++) {
      if (replicas[position] == workerIndex && isReferenced(position / slotCount)) {
        files.set(position / slotCount);
      }
    }
    return files;
  }

  /** Returns whether the file's replicas have changed. */
  boolean updateReplica(int index, int workerIndex, boolean isPresent) {
    int count = getReplicaCount(index);
    int slot = 0;
    while (slot < count && getReplica(index, slot) != workerIndex) {
      slot++;
    }
    if (isPresent == (slot < count)) {
      return false;
    }
    if (slot == getSlotCount()) {
      copyReplicas(slot + 1);
    }
    int start = index * getSlotCount();
    if (isPresent) {
      replicas[start + slot] = workerIndex;
    } else {
      System.arraycopy(replicas, start + slot + 1, replicas, start + slot, count - slot - 1);
      replicas[start + count - 1] = NO_WORKER;
    }
    return true;
  }

  private void copyReplicas(int newSlotCount) {
    int slotCount = getSlotCount();
    int[] copy = new int[newSlotCount * getFileCount()];
    Arrays.fill(copy, NO_WORKER);
    for (int index = 0; index < getFileCount(); index++) {
      System.arraycopy(replicas, index * slotCount, copy, index * newSlotCount, slotCount);
    }
    replicas = copy;
  }

  Snapshot copyWithoutReplicas() {
    int[] noReplicas = new int[INITIAL_REPLICA_SLOTS * getFileCount()];
    Arrays.fill(noReplicas, NO_WORKER);
    return new Snapshot(id, jobId, stageId, words, noReplicas);
  }

  /** The result shares the arrays, so it must be encoded before the next change. */
  Stored getStoredForm() {
    return new Stored(new Snapshot(id, jobId, stageId, words, replicas), referenceCounts);
  }
}
