package io.willow.scheduler;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits the jobs of several queues. A queue may always fill its weighted part of the cluster's job
 * limit, even while others exceed theirs, and beyond that it may use what they leave.
 */
public final class WeightedAdmission {
  private final Map<String, AdmissionQueue> queues = new TreeMap<>();
  private final ToIntFunction<String> weights;

  public WeightedAdmission(ToIntFunction<String> weights) {
    this.weights = weights;
  }

  public void updateQueue(String name, Consumer<AdmissionQueue> change) {
    AdmissionQueue queue = queues.computeIfAbsent(name, _ -> new AdmissionQueue());
    change.accept(queue);
    if (queue.isEmpty()) {
      queues.remove(name);
    }
  }

  /** Counts the jobs that wait only for their admission. */
  public int countQueuedJobs() {
    return queues.values().stream().mapToInt(AdmissionQueue::getQueuedCount).sum();
  }

  /** Removes and returns the next job to admit, which counts as running from now on. */
  public AdmissionQueue.@Nullable Candidate admitNext(ClusterCapacity capacity) {
    int jobLimit = AdmissionQueue.getJobLimit(capacity);
    int freeCount =
        jobLimit - queues.values().stream().mapToInt(AdmissionQueue::getRunningCount).sum();
    int totalWeight = queues.keySet().stream().mapToInt(weights).sum();
    for (var entry :
        queues.entrySet().stream()
            .sorted(
                Comparator.comparingDouble(
                    queue ->
                        (double) queue.getValue().getRunningCount()
                            / weights.applyAsInt(queue.getKey())))
            .toList()) {
      int shareCount = Math.ceilDiv(jobLimit * weights.applyAsInt(entry.getKey()), totalWeight);
      AdmissionQueue.Candidate next =
          entry
              .getValue()
              .admitNext(
                  capacity, Math.max(shareCount, entry.getValue().getRunningCount() + freeCount));
      if (next != null) {
        return next;
      }
    }
    return null;
  }
}
