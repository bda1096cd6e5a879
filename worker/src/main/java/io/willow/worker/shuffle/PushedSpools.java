package io.willow.worker.shuffle;

import io.willow.rpc.control.WorkerCommand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The spools that one merge has received. They are published only when every source has delivered
 * one complete push. Thread-safe.
 */
final class PushedSpools {
  /** Bounds the time for which a push waits for spools to be combined. */
  private static final long MAX_SHORT_SPOOL_BYTES = 1 << 20;

  private final WorkerCommand.StartMerge command;
  private final long shortSpoolBytes;
  private final Consumer<List<ShuffleSpool>> publisher;
  private final Consumer<RuntimeException> failureListener;
  private final BitSet receivedSources = new BitSet();
  private final List<ShuffleSpool> shortSpools = new ArrayList<>();
  private final List<ShuffleSpool> longSpools = new ArrayList<>();
  private int finishedSourceCount;
  private boolean isCancelled;

  /** {@code publisher} takes ownership of the spools. */
  PushedSpools(
      WorkerCommand.StartMerge command,
      int pageBytes,
      Consumer<List<ShuffleSpool>> publisher,
      Consumer<RuntimeException> failureListener) {
    this.command = command;
    this.publisher = publisher;
    this.failureListener = failureListener;
    shortSpoolBytes =
        Math.min(MAX_SHORT_SPOOL_BYTES, (long) command.partitionCount() * pageBytes / 4);
  }

  int getPartitionCount() {
    return command.partitionCount();
  }

  /** Like {@link #addSpool}, but ignores a repeated push, whose acknowledgement was lost. */
  synchronized List<ShuffleSpool> addPush(int sourceIndex, ShuffleSpool spool) {
    if (sourceIndex < 0
        || sourceIndex >= command.sourceCount()
        || receivedSources.get(sourceIndex)) {
      spool.free();
      return List.of();
    }
    receivedSources.set(sourceIndex);
    return addSpool(spool);
  }

  /**
   * Takes ownership of {@code spool}. Returns an empty list, which ends the caller's push, or a
   * group of spools with short segments, which the caller must combine into one and add again.
   */
  synchronized List<ShuffleSpool> addSpool(ShuffleSpool spool) {
    if (isCancelled) {
      spool.free();
      return List.of();
    }
    (spool.getDataBytes() < shortSpoolBytes ? shortSpools : longSpools).add(spool);
    if (shortSpools.size() == SpoolMerge.FAN_IN) {
      return takeSpools(shortSpools);
    }
    if (++finishedSourceCount == command.sourceCount()) {
      longSpools.addAll(takeSpools(shortSpools));
      publisher.accept(takeSpools(longSpools));
    }
    return List.of();
  }

  private static List<ShuffleSpool> takeSpools(List<ShuffleSpool> spools) {
    List<ShuffleSpool> taken = List.copyOf(spools);
    spools.clear();
    return taken;
  }

  /** Ends a merge that has lost received spools, which no repeated push would replace. */
  void fail(RuntimeException cause) {
    cancel();
    failureListener.accept(cause);
  }

  /** Frees the unpublished spools, and those that are added later. */
  synchronized void cancel() {
    isCancelled = true;
    takeSpools(shortSpools).forEach(ShuffleSpool::free);
    takeSpools(longSpools).forEach(ShuffleSpool::free);
  }
}
