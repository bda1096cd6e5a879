package io.willow.worker.store;

import io.willow.rpc.BlockDigests;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.disk.DataDisk;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The background work on a worker's blocks: repair, deletion, listing and scrubbing. */
public final class BlockMaintenance implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(BlockMaintenance.class.getName());

  /** Throttles repair, so that it leaves disk and network bandwidth to tasks. */
  private static final int MAX_CONCURRENT_COPIES = 2;

  private static final int LIST_PAGE_SIZE = 2048;
  public static final Duration DEFAULT_SCRUB_INTERVAL = Duration.ofHours(24);

  private final BlockStore store;
  private final Semaphore copyPermits = new Semaphore(MAX_CONCURRENT_COPIES, true);
  private final BlockScrubber scrubber;

  private final Set<DiskId> moveSources = ConcurrentHashMap.newKeySet();

  public BlockMaintenance(BlockStore store, Duration scrubInterval) {
    this.store = store;
    scrubber = new BlockScrubber(store, scrubInterval);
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
      directory.getDeletions().addBlocks(blockIds);
      directory
          .getMaintenanceExecutor()
          .execute(() -> directory.getDeletions().deleteBlocks(directory));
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
  public void startListing(WorkerCommand.ListBlocks request, Consumer<WorkerEvent> reply) {
    long[] expected = request.expectedDigests();
    if (expected.length == 0) {
      startPages(request.requestId(), new BitSet(), reply);
      return;
    }
    List<BlockDigests> diskDigests = new CopyOnWriteArrayList<>();
    visitEachDisk(
        directory -> {
          BlockDigests digests = new BlockDigests(expected.length);
          directory.restoreIntactBlocks();
          List<BlockId> quarantinedIds =
              directory.listQuarantinedBlocks().stream().limit(LIST_PAGE_SIZE).toList();
          if (!quarantinedIds.isEmpty()) {
            reply.accept(new WorkerEvent.QuarantinedBlocks(request.requestId(), quarantinedIds));
          }
          directory.visitBlocks(digests::addIfInRange);
          diskDigests.add(digests);
        },
        () -> {
          BlockDigests total = new BlockDigests(expected.length);
          diskDigests.forEach(total::addAll);
          startPages(request.requestId(), total.findEqualRanges(expected), reply);
        });
  }

  private void startPages(long requestId, BitSet omittedRanges, Consumer<WorkerEvent> reply) {
    visitEachDisk(
        directory -> sendPages(directory, requestId, omittedRanges, reply),
        () ->
            reply.accept(
                new WorkerEvent.BlockList(
                    requestId, null, List.of(), /* isLast= */ true, omittedRanges.toLongArray())));
  }

  private interface DiskVisitor {
    void visitDisk(BlockDirectory directory) throws IOException;
  }

  /** Runs {@code onComplete} once each disk has been visited, or is out of use. */
  private void visitEachDisk(DiskVisitor visitor, Runnable onComplete) {
    Map<DataDisk, CompletableFuture<?>> visits = new HashMap<>();
    for (BlockDirectory directory : store.getDirectory().listUsable()) {
      visits.put(
          directory.getDisk(),
          BlockingIo.startOperation(
              directory.getMaintenanceExecutor(), () -> visitor.visitDisk(directory)));
    }
    Thread.startVirtualThread(
        () -> {
          visits.forEach(BlockMaintenance::awaitWhileUsable);
          onComplete.run();
        });
  }

  static void sendPages(
      BlockDirectory directory, long requestId, BitSet omittedRanges, Consumer<WorkerEvent> reply)
      throws IOException {
    DiskId disk = directory.getDisk().getId();
    directory.restoreIntactBlocks();
    List<BlockId> page = new ArrayList<>();
    directory.visitBlocks(
        blockId -> {
          if (!omittedRanges.get(BlockDigests.getRange(blockId))) {
            page.add(blockId);
          }
          if (page.size() == LIST_PAGE_SIZE) {
            reply.accept(new WorkerEvent.BlockList(requestId, disk, List.copyOf(page), false));
            page.clear();
            // The leader answers each page with its garbage, which must not wait for the last one.
            directory.getDeletions().deleteBlocks(directory);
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
    scrubber.startScrub();
  }

  @Override
  public void close() {
    scrubber.close();
  }
}
