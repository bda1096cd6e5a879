package io.willow.scheduler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses task and partition counts. A stage gets one task per core unless that makes tasks so
 * small that their fixed cost dominates, or so large that they spill or become stragglers.
 */
public final class StageSizing {
  /**
   * A shuffle's segments are as many as maps times partitions. So beyond this many tasks, a stage's
   * growth is shared equally between their number and their size.
   */
  private static final int WIDE_TASK_COUNT = 4_096;

  /** Wide stages keep this many tasks for each core, so that the last ones even out. */
  private static final int MIN_WIDE_TASKS_PER_CORE = 2;

  /** A writer's heap grows with the partition count, and a worker's heap with its pool. */
  private static final long POOL_BYTES_PER_PARTITION = 32 << 10;

  /** Each partition shortens the blocks that a map task encodes from its buffer. */
  private static final int MAX_SPARE_PARTITION_COUNT = 512;

  private static final int MAX_SCAN_TASK_COUNT = 20_000;
  private static final int MAX_SCAN_TASKS_PER_CORE = 8;

  /**
   * An output's entry has about 400 bytes, so one job's scans take at most a quarter of the heap.
   */
  private static final int HEAP_BYTES_PER_SCAN_TASK = 1600;

  private static final long MIN_TASK_BYTES = 4L << 20;
  private static final long MAX_SCAN_TASK_BYTES = 128L << 20;

  /** A file is about a quarter of its decoded size, and a scan has a task for each large file. */
  private static final long MAX_WRITING_TASK_BYTES = 512L << 20;

  private static final int MIN_WRITING_TASKS_PER_CORE = 6;
  private static final long MAX_SHUFFLE_TASK_BYTES = 64L << 20;

  /** Encoded, about 500 KB, which take several times as long to transfer as a request does. */
  private static final long MIN_FETCH_BYTES = 2L << 20;

  private static final long MAX_FETCHING_TASK_BYTES = 512L << 20;

  /** A worker admits four tasks for each core, and all of them may wait for their fetches. */
  private static final int FETCHING_TASKS_PER_CORE = 4;

  /** A join table addresses its rows, with their headers, by 32-bit offsets. */
  private static final long MAX_SHARED_TABLE_BYTES = 2L << 30;

  /** Streamed input still needs memory, for a partial aggregation and for the task's output. */
  private static final double MIN_HELD_FRACTION = 0.25;

  private interface SliceFactory {
    TaskSlice create(int first, int end, long inputBytes);
  }

  private final ClusterCapacity capacity;
  private final int coreCount;
  private final long minTaskBytes;
  private final long taskBytesLimit;
  private final long maxShuffleTaskBytes;
  private final long maxScanTaskBytes;
  private final boolean writesTable;

  public StageSizing(ClusterCapacity capacity) {
    this(capacity, Long.MAX_VALUE);
  }

  /** {@code taskBytesLimit} caps each task's input, even below the size that is efficient. */
  public StageSizing(ClusterCapacity capacity, long taskBytesLimit) {
    this(capacity, taskBytesLimit, 0, 1, Long.MAX_VALUE, false);
  }

  private StageSizing(
      ClusterCapacity capacity,
      long taskBytesLimit,
      long minTaskBytes,
      double heldFraction,
      long maxScanTaskBytes,
      boolean writesTable) {
    this.maxScanTaskBytes = maxScanTaskBytes;
    this.writesTable = writesTable;
    this.capacity = capacity;
    this.minTaskBytes = minTaskBytes;
    this.taskBytesLimit = Math.max(1, taskBytesLimit);
    coreCount = Math.max(1, capacity.coreCount());
    // Operator state is about twice its input, and one task per core holds state at a time.
    maxShuffleTaskBytes =
        Math.max((long) (capacity.poolBytes() / heldFraction) / coreCount / 2, MIN_TASK_BYTES);
  }

  /**
   * Returns the sizing of a stage whose largest broadcast input has {@code broadcastBytes}. If the
   * planner underestimated it and it is too large to share, every task joins all of it by itself.
   * Tasks then get as much input of their own, so that the total work is linear and not quadratic.
   */
  public StageSizing withBroadcastBytes(long broadcastBytes) {
    long workerPoolBytes = capacity.poolBytes() / Math.max(1, capacity.workerCount());
    return broadcastBytes <= Math.min(workerPoolBytes / 3, MAX_SHARED_TABLE_BYTES)
        ? this
        : new StageSizing(
            capacity, taskBytesLimit, broadcastBytes, 1, maxScanTaskBytes, writesTable);
  }

  /**
   * Returns the sizing of tasks that hold {@code heldFraction} of their input, and stream the rest.
   */
  StageSizing withHeldFraction(double heldFraction) {
    return new StageSizing(
        capacity,
        taskBytesLimit,
        minTaskBytes,
        Math.max(heldFraction, MIN_HELD_FRACTION),
        maxScanTaskBytes,
        writesTable);
  }

  /** Returns the sizing of a stage whose scans are predicted to be costly or to write much. */
  public StageSizing withMaxScanTaskBytes(long bytes) {
    return new StageSizing(
        capacity, taskBytesLimit, minTaskBytes, 1, Math.max(bytes, MIN_TASK_BYTES), writesTable);
  }

  /**
   * Returns the sizing of a stage whose job scans {@code jobScanBytes} in all of its stages. Each
   * task's output has an entry on its worker's heap until the job ends, which bounds their number.
   */
  public StageSizing withJobScanBytes(long jobScanBytes) {
    return withOutputLimit(jobScanBytes);
  }

  /**
   * Like {@link #withJobScanBytes}, for one of a job's {@code stageCount} stages that read
   * shuffles. The later sizes are unknown, so each stage gets an equal part of half as many
   * outputs.
   */
  public StageSizing withShuffleBytes(long stageInputBytes, long stageCount) {
    return withOutputLimit(2 * stageInputBytes * stageCount);
  }

  public ClusterCapacity getCapacity() {
    return capacity;
  }

  long getMinTaskBytes() {
    return minTaskBytes;
  }

  private StageSizing withOutputLimit(long inputBytes) {
    int workerCount = Math.max(1, capacity.workerCount());
    long poolBytes = capacity.poolBytes() / workerCount;
    // A lower bound of the heap that the launcher gives a worker with this pool.
    long heapBytes = Math.min((32L << 20) + poolBytes / 16, (140L << 20) + poolBytes / 40);
    long minBytes = inputBytes / (workerCount * heapBytes / HEAP_BYTES_PER_SCAN_TASK);
    return new StageSizing(
        capacity,
        Math.max(taskBytesLimit, minBytes),
        Math.max(minTaskBytes, minBytes),
        1,
        maxScanTaskBytes,
        writesTable);
  }

  /** Returns the sizing of a stage that writes a table, whose files should be large. */
  public StageSizing withTableOutput() {
    return new StageSizing(capacity, taskBytesLimit, minTaskBytes, 1, maxScanTaskBytes, true);
  }

  /**
   * Returns the partition count for the exchanges of a job that scans {@code scanBytes}. It errs on
   * the high side, because partitions are merged once their exact sizes are known.
   */
  public int choosePartitionCount(long scanBytes) {
    long taskCount = scanBytes / chooseShuffleTaskBytes(scanBytes);
    long workerPoolBytes = capacity.poolBytes() / Math.max(1, capacity.workerCount());
    return Math.clamp(
        taskCount + Math.min(taskCount, MAX_SPARE_PARTITION_COUNT),
        Math.min(coreCount, 16),
        Math.clamp(workerPoolBytes / POOL_BYTES_PER_PARTITION, WIDE_TASK_COUNT, Integer.MAX_VALUE));
  }

  /** Groups adjacent splits into tasks of similar size. */
  public List<TaskSlice> groupSplits(long[] splitBytes) {
    long totalBytes = Arrays.stream(splitBytes).sum();
    long usualBytes =
        writesTable
            ? Math.clamp(
                totalBytes / coreCount / MIN_WRITING_TASKS_PER_CORE,
                MAX_SCAN_TASK_BYTES,
                MAX_WRITING_TASK_BYTES)
            : MAX_SCAN_TASK_BYTES;
    long taskBytes =
        Math.max(
            chooseTaskBytes(
                totalBytes, growIfWide(totalBytes, Math.min(usualBytes, maxScanTaskBytes))),
            totalBytes / Math.max(MAX_SCAN_TASK_COUNT, MAX_SCAN_TASKS_PER_CORE * coreCount));
    return groupAdjacent(splitBytes, taskBytes, TaskSlice.Splits::new);
  }

  /** Merges adjacent partitions into tasks, which preserves the order of range partitions. */
  List<TaskSlice> mergePartitions(long[] partitionBytes, int sourceCount) {
    long taskBytes = chooseShuffleTaskBytes(Arrays.stream(partitionBytes).sum(), sourceCount);
    return groupAdjacent(partitionBytes, taskBytes, TaskSlice.Partitions::new);
  }

  /**
   * Returns the input size of tasks that each fetch from {@code sourceCount} workers. With hundreds
   * of them, tasks of the usual size would spend more on requests than on bytes.
   */
  long chooseShuffleTaskBytes(long totalBytes, int sourceCount) {
    long maxBytes =
        Math.min(
            Math.min(MAX_FETCHING_TASK_BYTES, maxShuffleTaskBytes / FETCHING_TASKS_PER_CORE),
            Math.min(taskBytesLimit, totalBytes / coreCount / MIN_WIDE_TASKS_PER_CORE));
    return Math.max(
        chooseShuffleTaskBytes(totalBytes), Math.min(sourceCount * MIN_FETCH_BYTES, maxBytes));
  }

  long chooseShuffleTaskBytes(long totalBytes) {
    return chooseTaskBytes(
        totalBytes, Math.min(maxShuffleTaskBytes, growIfWide(totalBytes, MAX_SHUFFLE_TASK_BYTES)));
  }

  private long growIfWide(long totalBytes, long taskBytes) {
    long grownBytes = (long) Math.sqrt((double) totalBytes * taskBytes / WIDE_TASK_COUNT);
    return Math.max(
        taskBytes, Math.min(grownBytes, totalBytes / coreCount / MIN_WIDE_TASKS_PER_CORE));
  }

  private long chooseTaskBytes(long totalBytes, long maxTaskBytes) {
    return Math.min(
        taskBytesLimit,
        Math.max(minTaskBytes, Math.clamp(totalBytes / coreCount, MIN_TASK_BYTES, maxTaskBytes)));
  }

  private static List<TaskSlice> groupAdjacent(
      long[] sizes, long targetBytes, SliceFactory factory) {
    List<TaskSlice> slices = new ArrayList<>();
    int first = 0;
    long groupBytes = 0;
    for (int index = 0; index < sizes.length; index++) {
      if (groupBytes > 0 && sizes[index] > 0 && groupBytes + sizes[index] / 2 > targetBytes) {
        slices.add(factory.create(first, index, groupBytes));
        first = index;
        groupBytes = 0;
      }
      groupBytes += sizes[index];
    }
    if (first < sizes.length) {
      slices.add(factory.create(first, sizes.length, groupBytes));
    }
    return slices;
  }
}
