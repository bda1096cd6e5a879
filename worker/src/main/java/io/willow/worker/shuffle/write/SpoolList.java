package io.willow.worker.shuffle.write;

import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.ShuffleMinimums;
import io.willow.worker.shuffle.PagePinner;
import io.willow.worker.shuffle.PageSlice;
import io.willow.worker.shuffle.ShuffleSpool;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.SpoolMerge;
import io.willow.worker.shuffle.SpoolWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The spools of one unfinished task. Spools with short segments are merged by concatenating each
 * partition's segments, because each spilled segment costs one disk request.
 */
final class SpoolList implements AutoCloseable {
  private final TaskContext task;
  private final int partitionCount;
  private final ShuffleStore store;
  private final Reservation reservation;
  private final PagePinner pinner;
  private final List<ShuffleSpool> spools = new ArrayList<>();

  /** How often the data of each spool has been merged. */
  private final List<Integer> levels = new ArrayList<>();

  SpoolList(TaskContext task, int partitionCount, ShuffleStore store) {
    this.task = task;
    this.partitionCount = partitionCount;
    this.store = store;
    this.reservation =
        task.newReservation("task output", ShuffleMinimums.getSpoolWriterBytes(task.pageBytes()));
    this.pinner = new PagePinner(reservation, 1);
  }

  SpoolWriter newSpoolWriter(long expectedBytes) {
    return new SpoolWriter(
        reservation, task.pageBytes(), partitionCount, expectedBytes, store.indexBudget());
  }

  void addSpool(ShuffleSpool spool) {
    spools.add(spool);
    levels.add(0);
  }

  /**
   * Merges full groups of spools of one level, so each byte is copied a logarithmic number of
   * times.
   */
  void mergeFullLevels() {
    int first = spools.size() - SpoolMerge.FAN_IN;
    while (first >= 0 && levels.get(first).equals(levels.getLast()) && tryMergeFrom(first)) {
      first = spools.size() - SpoolMerge.FAN_IN;
    }
  }

  /** Merges the longest suffix of spools that needs it, and transfers all spools to the result. */
  List<ShuffleSpool> finish() {
    int first = Math.max(0, spools.size() - 2 * SpoolMerge.FAN_IN);
    while (first < spools.size() - 1 && !tryMergeFrom(first)) {
      first++;
    }
    List<ShuffleSpool> output = List.copyOf(spools);
    spools.clear();
    return output;
  }

  private boolean tryMergeFrom(int first) {
    List<ShuffleSpool> sources = spools.subList(first, spools.size());
    long totalBytes = sources.stream().mapToLong(ShuffleSpool::getDataBytes).sum();
    if (totalBytes > ShuffleSpool.MAX_BYTES
        || totalBytes / sources.size() / partitionCount
            >= store.getMinSegmentBytes(sources.getLast())) {
      return false;
    }
    ShuffleSpool merged = mergeSpools(sources, totalBytes);
    sources.forEach(ShuffleSpool::free);
    sources.clear();
    spools.add(merged);
    levels.subList(first + 1, levels.size()).clear();
    levels.set(first, levels.get(first) + 1);
    return true;
  }

  private ShuffleSpool mergeSpools(List<ShuffleSpool> sources, long totalBytes) {
    try (SpoolWriter writer = newSpoolWriter(totalBytes)) {
      return new SpoolMerge(pinner, writer, this::freeCopiedPage)
          .mergeSpools(sources, partitionCount);
    }
  }

  private void freeCopiedPage(PageSlice slice) {
    if (slice.offset() + slice.length() == task.pageBytes()) {
      slice.page().free();
    }
    task.safePoint();
  }

  @Override
  public void close() {
    spools.forEach(ShuffleSpool::free);
    spools.clear();
    reservation.close();
  }
}
