package io.willow.worker.store;

import io.willow.rpc.BlockId;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.disk.DataDisk;
import io.willow.worker.disk.DataDisks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Gives a worker's disks to a restored catalog, before any coordinator has accepted the worker.
 * Each step runs on the thread of its channel, and a failure closes that channel, so a disk is
 * adopted only after all its unknown blocks were listed and preserved. Thread-safe; its methods
 * block.
 */
public final class DiskReattachment {
  private final BlockStore store;
  private final DataDisks disks;

  /** The fault count of each disk at the start of its complete listing. */
  private final Map<DataDisk, Integer> listedDisks = new HashMap<>();

  public DiskReattachment(BlockStore store, DataDisks disks) {
    this.store = store;
    this.disks = disks;
  }

  public void listBlocks(long requestId, Consumer<WorkerEvent> reply) {
    runStep(
        () -> {
          for (BlockDirectory directory : store.getDirectory().listUsable()) {
            int faultCount = directory.getDisk().getFaultCount();
            BlockMaintenance.sendPages(directory, requestId, new BitSet(), reply);
            listedDisks.put(directory.getDisk(), faultCount);
          }
          reply.accept(new WorkerEvent.BlockList(requestId, null, List.of(), true));
        });
  }

  public void preserveBlocks(List<BlockId> blockIds) {
    runStep(
        () -> {
          for (BlockId blockId : blockIds) {
            store.getDirectory().preserveBlock(blockId);
          }
        });
  }

  public void adoptDisks(CatalogHistory history) {
    runStep(
        () -> {
          for (BlockDirectory directory : store.getDirectory().listUsable()) {
            DataDisk disk = directory.getDisk();
            // Otherwise the next start tries again.
            if (!directory.hasHiddenBlocks()
                && Objects.equals(listedDisks.get(disk), disk.getFaultCount())) {
              disk.adoptHistory(history);
            }
          }
          disks.setHistory(history);
        });
  }

  /** The late steps of a former leader must not touch the blocks of new jobs. */
  private synchronized void runStep(BlockingIo.Operation step) {
    try {
      if (!disks.hasHistory()) {
        step.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
