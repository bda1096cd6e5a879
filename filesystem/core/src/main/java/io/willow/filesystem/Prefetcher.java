package io.willow.filesystem;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the planned ranges of a task's remote files ahead of their use, concurrently, into pool
 * pages. All of that memory is revocable: a read whose bytes are not buffered becomes a request of
 * its own, so the task needs no minimum for it.
 *
 * <p>Used by the task's thread. A page is freed only after its request's thread has ended.
 */
public final class Prefetcher implements AutoCloseable {
  private static final long MIN_WINDOW_BYTES = 2 << 20;
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  /**
   * The used window grows with the bytes read. Else the first blocks of a stage's tasks would share
   * the link with all the others.
   */
  private static final long INITIAL_WINDOW_BYTES = 16 << 20;

  /** A window has about this many blocks, which is also its number of connections. */
  private static final int BLOCKS_PER_WINDOW = 16;

  private static final int MAX_BLOCK_COUNT = 128;

  /** A parser may return to the blocks that it has just passed. */
  private static final int RETAINED_BLOCK_COUNT = 2;

  /** A longer wait means throttling or an outage, during which the task must stay responsive. */
  private static final long SAFE_POINT_INTERVAL_MILLIS = 500;

  /** A connection takes up to 100 KB of heap. */
  private static final Semaphore REQUEST_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 19, 32, 1024), true);

  /** The bytes from {@code start} to {@code end} of a file. */
  public record Range(long start, long end) {}

  /** The bytes of one request. */
  private static final class Block {
    final InputFile input;
    final Range range;

    /** Blocks of an earlier group are obsolete once one of this group is read. */
    final int group;

    /** The planned ranges, or parts of them, whose last byte has not been read. */
    final Set<Long> pendingEnds = new HashSet<>();

    @Nullable Request request;

    Block(InputFile input, Range range, int group) {
      this.input = input;
      this.range = range;
      this.group = group;
    }

    int getLength() {
      return (int) (range.end - range.start);
    }
  }

  private record Request(Page page, Thread thread, CompletableFuture<Boolean> completion) {}

  private final TaskContext task;
  private final Reservation reservation;
  private final List<PlannedFile> files = new ArrayList<>();

  /** The blocks that have a page, least recently used first. */
  private final SequencedSet<Block> buffered = new LinkedHashSet<>();

  private long windowBytes;
  private long readBytes;

  public Prefetcher(TaskContext task) {
    this.task = task;
    reservation = task.newReservation("prefetch", 0);
    reservation.setRevocable(_ -> revokeBlocks());
    windowBytes = getFairWindowBytes();
  }

  private long getFairWindowBytes() {
    return Math.clamp(task.getFairShareBytes() / 2, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  private int getBlockBytes() {
    return (int) Long.highestOneBit(Math.max(512 << 10, windowBytes / BLOCKS_PER_WINDOW));
  }

  /** Adds a file that is read after those that are open. */
  public PlannedFile openFile(InputFile input) {
    files.add(new PlannedFile(input));
    return files.getLast();
  }

  /** Returns whether planning more ranges would let more requests start. */
  public boolean hasSpareWindow() {
    return files.stream().flatMap(file -> file.blocks.stream()).mapToLong(Block::getLength).sum()
        < windowBytes;
  }

  /** Starts requests in the planned order while the window has room. */
  public void startRequests() {
    for (PlannedFile file : files) {
      int group = Integer.MAX_VALUE;
      for (Block block : file.blocks) {
        // The blocks of a group are needed together.
        boolean isDeferred =
            block.group != group
                && reservation.pinnedBytes() >= INITIAL_WINDOW_BYTES + 2 * readBytes;
        if (block.request == null
            && !block.pendingEnds.isEmpty()
            && (isDeferred || !tryStart(block, false))) {
          return;
        }
        group = block.group;
      }
    }
  }

  /** A block that {@code isNeeded} now may displace any other, and another only consumed ones. */
  private boolean tryStart(Block block, boolean isNeeded) {
    while (!buffered.isEmpty()
        && (reservation.pinnedBytes() + block.getLength() > windowBytes
            || buffered.size() >= MAX_BLOCK_COUNT)) {
      List<Block> consumed =
          buffered.stream().filter(other -> other.pendingEnds.isEmpty()).toList();
      if (consumed.size() > RETAINED_BLOCK_COUNT || (isNeeded && !consumed.isEmpty())) {
        dropBlock(consumed.getFirst());
      } else if (isNeeded && reservation.pinnedBytes() < 2 * windowBytes) {
        break;
      } else {
        return false;
      }
    }
    Page page = reservation.tryAllocate(block.getLength());
    if (page == null) {
      return false;
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    ByteBuffer target = NativeMemory.asByteBuffer(page.address(), block.getLength());
    block.request =
        new Request(
            page,
            Thread.startVirtualThread(() -> fetchBlock(block, target, completion)),
            completion);
    buffered.add(block);
    return true;
  }

  private static void fetchBlock(
      Block block, ByteBuffer target, CompletableFuture<Boolean> completion) {
    try {
      REQUEST_PERMITS.acquire();
      try {
        block.input.read(block.range.start, target);
      } finally {
        REQUEST_PERMITS.release();
      }
      completion.complete(true);
    } catch (Throwable e) {
      completion.completeExceptionally(e);
    }
  }

  private void dropBlock(Block block) {
    Request request = block.request;
    if (request == null) {
      return;
    }
    if (!request.completion.isDone()) {
      // An interrupt closes a virtual thread's socket, so the wait is short.
      request.thread.interrupt();
      task.awaitUninterruptibly(request.completion.exceptionally(_ -> false));
    }
    block.request = null;
    buffered.remove(block);
    reservation.free(request.page);
  }

  private void dropBlocks(Collection<Block> blocks) {
    List<Block> started = blocks.stream().filter(block -> block.request != null).toList();
    started.forEach(block -> requireNonNull(block.request).thread.interrupt());
    started.forEach(this::dropBlock);
  }

  private void revokeBlocks() {
    dropBlocks(buffered);
    reservation.releaseUnused();
    windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
  }

  @Override
  public void close() {
    dropBlocks(buffered);
    reservation.close();
  }

  /** A remote file whose reads are served from the planned ranges. */
  public final class PlannedFile implements InputFile {
    private final InputFile input;
    private final List<Block> blocks = new ArrayList<>();
    private int groupCount;
    private byte[] tail = new byte[0];
    private long tailStart = Long.MAX_VALUE;

    private PlannedFile(InputFile input) {
      this.input = input;
    }

    /** Plans a range that is read at any time while the file is open, such as a footer. */
    public void planMetadata(Range range) {
      Block block = new Block(input, range, Integer.MAX_VALUE);
      block.pendingEnds.add(Long.MAX_VALUE);
      blocks.add(block);
    }

    /** Serves the reads from {@code start} on from {@code bytes}, which end the file. */
    public void setTail(long start, byte[] bytes) {
      tailStart = start;
      tail = bytes;
    }

    /** Returns whether the tail or the first planned range has arrived. */
    public boolean hasMetadata() {
      return tail.length > 0
          || (blocks.getFirst().request instanceof Request request && request.completion.isDone());
    }

    /**
     * Plans ranges that are read side by side, each from its start to its end, after those that
     * were planned before. Small neighbors share a request.
     */
    public void planRanges(List<Range> ranges) {
      int blockBytes = getBlockBytes();
      Map<Block, Double> progress = new LinkedHashMap<>();
      List<Range> pieces = new ArrayList<>();
      double firstProgress = 0;
      for (Range range : ranges.stream().sorted(Comparator.comparingLong(Range::start)).toList()) {
        for (long start = range.start;
            start < range.end && !isPlanned(start, range.end);
            start += blockBytes) {
          Range piece = new Range(start, Math.min(range.end, start + blockBytes));
          double pieceProgress = (double) (start - range.start) / (range.end - range.start);
          if (!pieces.isEmpty()
              && (piece.end - pieces.getFirst().start > blockBytes
                  || piece.start - pieces.getLast().end > blockBytes / 8)) {
            progress.put(joinPieces(pieces), firstProgress);
          }
          firstProgress = pieces.isEmpty() ? pieceProgress : Math.min(firstProgress, pieceProgress);
          pieces.add(piece);
        }
      }
      if (!pieces.isEmpty()) {
        progress.put(joinPieces(pieces), firstProgress);
      }
      progress.entrySet().stream()
          .sorted(Map.Entry.comparingByValue())
          .forEachOrdered(entry -> blocks.add(entry.getKey()));
      groupCount++;
    }

    private boolean isPlanned(long start, long end) {
      return !blocks.isEmpty()
          && blocks.getFirst().range.start <= start
          && end <= blocks.getFirst().range.end;
    }

    private Block joinPieces(List<Range> pieces) {
      long end = pieces.stream().mapToLong(Range::end).max().orElseThrow();
      Block block = new Block(input, new Range(pieces.getFirst().start, end), groupCount);
      pieces.forEach(piece -> block.pendingEnds.add(piece.end));
      pieces.clear();
      return block;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (position >= tailStart) {
        target.put(tail, (int) (position - tailStart), target.remaining());
        return;
      }
      for (long next = position; target.hasRemaining(); ) {
        Block block = findBlock(next);
        if (block == null || (block.request == null && !tryStart(block, true))) {
          readDirectly(next, target);
          break;
        }
        if (block.group < Integer.MAX_VALUE) {
          dropGroupsBefore(block.group);
        }
        startRequests();
        if (awaitBlock(block) instanceof Page page) {
          int count = (int) Math.min(target.remaining(), block.range.end - next);
          target.put(NativeMemory.asByteBuffer(page.address() + next - block.range.start, count));
          markConsumed(block, next, next + count);
          readBytes += count;
          buffered.addLast(block);
          next += count;
        }
      }
      startRequests();
    }

    @Override
    public void checkComplete() throws IOException {
      task.callBlocking(
          () -> {
            input.checkComplete();
            return true;
          });
    }

    private @Nullable Block findBlock(long position) {
      Block found = null;
      for (Block block : blocks) {
        if (block.range.start <= position && position < block.range.end) {
          if (block.request != null) {
            return block;
          }
          found = requireNonNullElse(found, block);
        }
      }
      return found;
    }

    private static void markConsumed(Block block, long start, long end) {
      block.pendingEnds.removeIf(pendingEnd -> start < pendingEnd && pendingEnd <= end);
    }

    private void dropGroupsBefore(int group) {
      if (blocks.stream().anyMatch(block -> block.group < group)) {
        dropBlocks(blocks.stream().filter(block -> block.group < group).toList());
        blocks.removeIf(block -> block.group < group);
      }
    }

    private void readDirectly(long position, ByteBuffer target) throws IOException {
      long end = position + target.remaining();
      task.callBlocking(
          () -> {
            input.read(position, target);
            return target;
          });
      blocks.forEach(block -> markConsumed(block, position, end));
    }

    /** Returns null if the block was revoked meanwhile. */
    private @Nullable Page awaitBlock(Block block) {
      while (block.request instanceof Request request) {
        CompletableFuture<Boolean> completion =
            request.completion.isDone()
                ? request.completion
                : request
                    .completion
                    .copy()
                    .completeOnTimeout(false, SAFE_POINT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (task.awaitUninterruptibly(completion)) {
          return request.page;
        }
        // Revocation callbacks need most of the scratch.
        if (task.scratch().availableBytes() >= task.scratch().capacityBytes() / 4 * 3) {
          task.safePoint();
        }
      }
      return null;
    }

    @Override
    public boolean isRemote() {
      return true;
    }

    @Override
    public int getPreferredReadBytes() {
      return input.getPreferredReadBytes();
    }

    @Override
    public void close() throws IOException {
      dropBlocks(blocks);
      files.remove(this);
      windowBytes = Math.min(getFairWindowBytes(), 2 * windowBytes);
      input.close();
    }
  }
}
