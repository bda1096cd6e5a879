package io.willow.worker.store;

import io.willow.rpc.WorkerAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The workers that were recently too slow for a replica, so later blocks skip them. Thread-safe.
 */
final class LaggingPeers {
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<WorkerAddress, Long> lagNanosByPeer = new ConcurrentHashMap<>();

  void addPeer(WorkerAddress peer) {
    lagNanosByPeer.put(peer, System.nanoTime());
  }

  /** Returns the first {@code count} candidates that have not lagged, or of all if none is left. */
  List<WorkerAddress> chooseTargets(List<WorkerAddress> candidates, int count) {
    long nowNanos = System.nanoTime();
    lagNanosByPeer.values().removeIf(lagNanos -> nowNanos - lagNanos > AVOIDANCE_NANOS);
    List<WorkerAddress> timely =
        candidates.stream().filter(candidate -> !lagNanosByPeer.containsKey(candidate)).toList();
    return (timely.isEmpty() ? candidates : timely).stream().limit(count).toList();
  }
}
