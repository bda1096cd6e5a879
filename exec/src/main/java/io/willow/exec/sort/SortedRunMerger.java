package io.willow.exec.sort;

import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowCursor;
import io.willow.columnar.sort.KeyPrefixEncoder;
import io.willow.columnar.sort.RowOrder;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.List;

/**
 * Merges sorted runs with a loser tree over key prefixes. Rows are compared only on equal prefixes.
 * Closing the merger leaves each run at its first unread row, so a merge can stop at any time.
 */
final class SortedRunMerger implements RowCursor {
  private static final int PREFIX_BITS = 62;
  private static final long EXHAUSTED = 1L << PREFIX_BITS;

  /** Each run has a batch of this many row addresses, followed by as many prefixes. */
  private static final int BATCH_ROWS = 128;

  private static final int PREFIXES_OFFSET = BATCH_ROWS * Long.BYTES;
  private static final int BATCH_BYTES = 2 * PREFIXES_OFFSET;

  /** Each run reads at least one page ahead, unless its pages exceed this size. */
  private static final int MAX_PREFETCHED_PAGE_BYTES = 2 << 20;

  private final RowOrder order;
  private final KeyPrefixEncoder encoder;
  private final long prefixEndPosition;
  private final Reservation reservation;
  private final Scratch scratch;
  private final RowBufferReader[] readers;
  private final Page batches;

  /** For each run, the addresses of its batch's next unread element and of its end. */
  private final long[] heads;

  private final long[] limits;

  /** For each tree node, the losing run and its prefix. Node 0 holds the winner. */
  private final int[] nodeRuns;

  private final long[] nodePrefixes;
  private boolean started;

  /** Creates a merger of rows that {@code encoder} has observed. */
  SortedRunMerger(
      List<SortedRun> runs,
      RowOrder order,
      KeyPrefixEncoder encoder,
      Reservation reservation,
      TaskContext task) {
    this.order = order;
    this.encoder = encoder;
    this.prefixEndPosition = encoder.getEndPosition(PREFIX_BITS);
    this.reservation = reservation;
    this.scratch = task.scratch();
    this.readers = runs.stream().map(SortedRun::reader).toArray(RowBufferReader[]::new);
    this.batches = reservation.allocate(getBatchPageBytes(runs.size()));
    this.heads = new long[runs.size()];
    this.limits = new long[runs.size()];
    this.nodeRuns = new int[runs.size()];
    this.nodePrefixes = new long[runs.size()];
    int prefetchBytes = RowBufferReader.choosePrefetchBytes(task, runs.size());
    for (SortedRun run : runs) {
      int pageBytes = Math.min(run.buffer().getMaxPageBytes(), MAX_PREFETCHED_PAGE_BYTES);
      run.reader().setPrefetchBytes(Math.max(pageBytes, prefetchBytes));
    }
  }

  /** Returns the memory that a merger needs besides one page of each run. */
  static long getBatchPageBytes(int runCount) {
    return Page.roundUpSize((long) BATCH_BYTES * runCount);
  }

  @Override
  public int read(long rows, int maxRows) {
    // The winner of the previous call advances only now, because advancing may unpin its row.
    if (started) {
      advanceWinner();
    } else {
      started = true;
      nodeRuns[0] = buildTree(1);
    }
    int count = 0;
    while (heads[nodeRuns[0]] != limits[nodeRuns[0]]) {
      int run = nodeRuns[0];
      LongArrays.set(rows, count++, NativeMemory.getLong(heads[run]));
      heads[run] += Long.BYTES;
      if (count == maxRows || (heads[run] == limits[run] && readers[run].isAtPageEnd())) {
        break;
      }
      advanceWinner();
    }
    return count;
  }

  /** Marks every run as completely read. */
  void skipRemainingRows() {
    for (int run = 0; run < readers.length; run++) {
      readers[run].setPosition(readers[run].getPosition() + readers[run].getRemainingRowCount());
      heads[run] = limits[run];
    }
  }

  @Override
  public void close() {
    for (int run = 0; run < readers.length; run++) {
      readers[run].setPosition(
          readers[run].getPosition() - (limits[run] - heads[run]) / Long.BYTES);
      readers[run].close();
      limits[run] = heads[run];
    }
    reservation.free(batches);
  }

  /** Fills the subtree of {@code node} and returns its winner. Leaves follow the inner nodes. */
  private int buildTree(int node) {
    if (node >= readers.length) {
      loadBatch(node - readers.length);
      return node - readers.length;
    }
    int left = buildTree(2 * node);
    int right = buildTree(2 * node + 1);
    long prefix = getPrefix(left);
    boolean leftWins =
        prefix == getPrefix(right) ? winsTie(left, right, prefix) : prefix < getPrefix(right);
    nodeRuns[node] = leftWins ? right : left;
    nodePrefixes[node] = getPrefix(nodeRuns[node]);
    return leftWins ? left : right;
  }

  /** Replays the matches of the winning run, whose head has moved to its next row. */
  private void advanceWinner() {
    int run = nodeRuns[0];
    if (heads[run] == limits[run]) {
      loadBatch(run);
    }
    long prefix = getPrefix(run);
    for (int node = (readers.length + run) >>> 1; node > 0; node >>>= 1) {
      int otherRun = nodeRuns[node];
      long otherPrefix = nodePrefixes[node];
      // The outcome is unpredictable, so the swap uses a mask instead of a branch.
      long swapMask = (otherPrefix - prefix) >> 63;
      if (otherPrefix == prefix && winsTie(otherRun, run, prefix)) {
        swapMask = -1;
      }
      long prefixChange = (prefix ^ otherPrefix) & swapMask;
      int runChange = (run ^ otherRun) & (int) swapMask;
      nodePrefixes[node] = otherPrefix ^ prefixChange;
      nodeRuns[node] = otherRun ^ runChange;
      prefix ^= prefixChange;
      run ^= runChange;
    }
    nodeRuns[0] = run;
  }

  private boolean winsTie(int run, int otherRun, long prefix) {
    return prefix != EXHAUSTED
        && order.compareFrom(
                prefixEndPosition,
                NativeMemory.getLong(heads[run]),
                NativeMemory.getLong(heads[otherRun]))
            < 0;
  }

  private long getPrefix(int run) {
    return NativeMemory.getLong(heads[run] + PREFIXES_OFFSET);
  }

  private void loadBatch(int run) {
    long batch = batches.address() + (long) BATCH_BYTES * run;
    int count = readers[run].read(batch, BATCH_ROWS);
    heads[run] = batch;
    limits[run] = LongArrays.slice(batch, count);
    if (count == 0) {
      NativeMemory.putLong(batch + PREFIXES_OFFSET, EXHAUSTED);
    } else {
      encoder.encode(batch, count, PREFIX_BITS, batch + PREFIXES_OFFSET, scratch);
    }
  }
}
