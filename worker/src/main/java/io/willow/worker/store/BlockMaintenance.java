package io.willow.worker.store;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.disk.DataDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The background work on a worker's blocks: repair, deletion, listing and scrubbing. */
public final class BlockMaintenance implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(BlockMaintenance.class.getName());

  /** Throttles repair, so that it leaves disk and network bandwidth to tasks. */
  private static final int MAX_CONCURRENT_COPIES = 2;

  private static final int LIST_PAGE_SIZE = 2048;
  private static final Duration QUARANTINE_RETENTION = Duration.ofDays(7);
  public static final Duration DEFAULT_SCRUB_INTERVAL = Duration.ofHours(24);
  private static final long SCRUB_BYTES_PER_SECOND = 32 << 20;

  private final BlockStore store;
  private final Semaphore copyPermits = new Semaphore(MAX_CONCURRENT_COPIES, true);
  private final Semaphore scrubRequests = new Semaphore(0);
  private final Thread scrubber;

  private final Set<DiskId> moveSources = ConcurrentHashMap.newKeySet();

  public BlockMaintenance(BlockStore store, Duration scrubInterval) {
    this.store = store;
    this.scrubber =
        Thread.ofVirtual().name("block-scrubber").start(() -> scrubPeriodically(scrubInterval));
  }

  public void startCopy(BlockId blockId, WorkerAddress target, Consumer<WorkerEvent> reply) {
    Thread.startVirtualThread(
        () -> {
          String error = null;
          copyPermits.acquireUninterruptibly();
          try {
            store.copyBlock(blockId, target);
          } catch (IOException e) {
            error = e.toString();
          } finally {
            copyPermits.release();
          }
          reply.accept(new WorkerEvent.BlockReplicated(blockId, target.id(), error));
        });
  }

  public void startDeletion(List<BlockId> blockIds) {
    for (BlockDirectory directory : store.getDirectory().listUsable()) {
      directory.getMaintenanceExecutor().execute(() -> deleteBlocks(directory, blockIds));
    }
  }

  public void startDeletionByWriter(Predicate<TaskAttemptId> writers) {
    for (BlockDirectory directory : store.getDirectory().listUsable()) {
      directory.getMaintenanceExecutor().execute(() -> deleteBlocksByWriter(directory, writers));
    }
  }

  private static void deleteBlocksByWriter(
      BlockDirectory directory, Predicate<TaskAttemptId> writers) {
    try {
      directory.visitBlocks(
          blockId -> {
            if (writers.test(blockId.writer())) {
              directory.deleteBlock(blockId);
            }
          });
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Cannot delete blocks", e);
    }
  }

  private static void deleteBlocks(BlockDirectory directory, List<BlockId> blockIds) {
    IOException failure = null;
    for (BlockId blockId : blockIds) {
      try {
        directory.deleteBlock(blockId);
      } catch (IOException e) {
        failure = e; // One damaged inode must not keep the other blocks.
      }
    }
    if (failure != null) {
      LOGGER.log(Level.WARNING, "Cannot delete blocks", failure);
    }
  }

  /**
   * Does nothing during earlier moves from {@code source}, since the leader repeats its request.
   */
  public void startMoves(DiskId source, List<BlockId> blockIds) {
    if (moveSources.add(source)) {
      Thread.startVirtualThread(
          () -> {
            try {
              blockIds.forEach(blockId -> moveBlock(blockId, source));
            } finally {
              moveSources.remove(source);
            }
          });
    }
  }

  private void moveBlock(BlockId blockId, DiskId source) {
    try {
      store.moveBlock(blockId, source);
    } catch (NoSuchFileException _) {
      // The block was deleted after it was listed.
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Cannot move block " + blockId + ": " + e);
    }
  }

  /** Copies that cannot be listed count as lost, or a dead disk would never be repaired. */
  public void startListing(long requestId, Consumer<WorkerEvent> reply) {
    Map<DataDisk, CompletableFuture<?>> listings = new HashMap<>();
    for (BlockDirectory directory : store.getDirectory().listUsable()) {
      listings.put(
          directory.getDisk(),
          BlockingIo.startOperation(
              directory.getMaintenanceExecutor(), () -> sendPages(directory, requestId, reply)));
    }
    Thread.startVirtualThread(
        () -> {
          listings.forEach(BlockMaintenance::awaitWhileUsable);
          reply.accept(new WorkerEvent.BlockList(requestId, null, List.of(), true));
        });
  }

  static void sendPages(BlockDirectory directory, long requestId, Consumer<WorkerEvent> reply)
      throws IOException {
    DiskId disk = directory.getDisk().getId();
    directory.restoreIntactBlocks();
    List<BlockId> page = new ArrayList<>();
    directory.visitBlocks(
        blockId -> {
          page.add(blockId);
          if (page.size() == LIST_PAGE_SIZE) {
            reply.accept(new WorkerEvent.BlockList(requestId, disk, List.copyOf(page), false));
            page.clear();
          }
        });
    if (!page.isEmpty()) {
      reply.accept(new WorkerEvent.BlockList(requestId, disk, page, false));
    }
  }

  /** A slow listing is not an empty one, so only a fault of the disk ends the wait. */
  private static void awaitWhileUsable(DataDisk disk, CompletableFuture<?> listing) {
    try {
      BlockingIo.awaitWhileUsable(disk, listing);
    } catch (IOException | CompletionException e) {
      LOGGER.log(Level.WARNING, "Cannot list blocks", e);
    }
  }

  public void startScrub() {
    scrubRequests.release();
  }

  private void scrubPeriodically(Duration interval) {
    // The random first delay spreads the workers' scrubs, and covers workers that restart often.
    long delayMillis = ThreadLocalRandom.current().nextLong(interval.toMillis());
    while (true) {
      try {
        if (scrubRequests.tryAcquire(delayMillis, TimeUnit.MILLISECONDS)) {
          scrubRequests.drainPermits();
        }
        delayMillis = interval.toMillis();
        store.getDirectory().deleteQuarantinedBefore(Instant.now().minus(QUARANTINE_RETENTION));
        store.getDirectory().visitBlocks(this::scrubBlock);
      } catch (InterruptedException | InterruptedIOException _) {
        return;
      } catch (IOException e) {
        LOGGER.log(Level.WARNING, "Cannot list blocks for scrubbing", e);
      }
    }
  }

  private void scrubBlock(BlockId blockId) throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("The scrubber was stopped");
    }
    try {
      store.verifyBlock(
          blockId, bytes -> LockSupport.parkNanos(bytes * 1_000_000_000L / SCRUB_BYTES_PER_SECOND));
    } catch (NoSuchFileException _) {
      // The block was deleted after it was listed.
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Scrubbing block " + blockId + " failed", e);
    }
  }

  @Override
  public void close() {
    scrubber.interrupt();
  }
}
