package io.willow.scheduler;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A set of workers that is updated and sampled in constant time. */
final class WorkerSet extends AbstractList<WorkerSlots> {
  /** Bounds the search for a sample where few workers are eligible. */
  private static final int MAX_DRAW_COUNT = 64;

  private final List<WorkerSlots> workers = new ArrayList<>();
  private final IdentityHashMap<WorkerSlots, Integer> indexes = new IdentityHashMap<>();

  @Override
  public WorkerSlots get(int index) {
    return workers.get(index);
  }

  @Override
  public int size() {
    return workers.size();
  }

  void setMember(WorkerSlots worker, boolean isMember) {
    Integer index = indexes.get(worker);
    if (isMember && index == null) {
      indexes.put(worker, workers.size());
      workers.add(worker);
    } else if (!isMember && index != null) {
      swapWorkers(index, workers.size() - 1);
      indexes.remove(workers.removeLast());
    }
  }

  /** Returns up to {@code count} distinct random workers that are {@code eligible}. */
  List<WorkerSlots> drawSample(RandomGenerator random, int count, Predicate<WorkerSlots> eligible) {
    List<WorkerSlots> sample = new ArrayList<>(count);
    // A partial Fisher-Yates shuffle samples without replacement.
    int drawLimit = Math.min(MAX_DRAW_COUNT, workers.size());
    for (int index = 0; index < drawLimit && sample.size() < count; index++) {
      swapWorkers(index, random.nextInt(index, workers.size()));
      if (eligible.test(workers.get(index))) {
        sample.add(workers.get(index));
      }
    }
    return sample;
  }

  private void swapWorkers(int left, int right) {
    Collections.swap(workers, left, right);
    indexes.put(workers.get(left), left);
    indexes.put(workers.get(right), right);
  }
}
