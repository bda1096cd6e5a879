package io.willow.coordinator.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the under-replicated files for the status. While a worker is down, that reads the whole
 * catalog, which can take minutes. So requests share one count of a large catalog, and get the
 * previous result meanwhile.
 */
final class CensusRunner {
  private static final Duration MAX_RESULT_AGE = Duration.ofMinutes(10);

  /** The pause after a census, in multiples of its duration, so that probes leave the loop idle. */
  private static final int PAUSE_FACTOR = 4;

  /** What must not have changed since a census began, if it serves a later request. */
  record Conditions(long memberChangeCount, Set<WorkerSession> availableWorkers) {}

  /**
   * @param idleDrainingIds a census may miss a drain or a commit during it, so only the workers
   *     that were idle before it can be reported as drained
   */
  record Census(
      Conditions conditions,
      Set<String> idleDrainingIds,
      UnderReplicatedFiles files,
      long endNanos) {}

  private final Supplier<Census> counter;
  private final Duration maxWait;

  @GuardedBy("this")
  private CompletableFuture<@Nullable Census> running = CompletableFuture.completedFuture(null);

  private volatile @Nullable Census latest;
  private volatile long pauseEndNanos = System.nanoTime();

  CensusRunner(Supplier<Census> counter, Duration maxWait) {
    this.counter = counter;
    this.maxWait = maxWait;
  }

  static Census takeCensus(EventLoopClient access, ClusterState state, WorkerRegistry workers) {
    Conditions conditions = access.callOnLoop(() -> getConditions(state, workers));
    // Without a leader, the local catalog may lack files.
    Set<String> idleDrainingIds =
        access.callOnLoop(
            () ->
                workers.listAvailable().stream()
                    .filter(
                        worker -> access.findLeaderId() != null && !worker.holdsUnfinishedWork())
                    .map(WorkerSession::getId)
                    .filter(state.getMembers()::isDraining)
                    .collect(Collectors.toSet()));
    UnderReplicatedFiles files = UnderReplicatedFiles.collect(access, state, workers);
    return new Census(conditions, idleDrainingIds, files, System.nanoTime());
  }

  static Conditions getConditions(ClusterState state, WorkerRegistry workers) {
    return new Conditions(state.getMembers().getChangeCount(), Set.copyOf(workers.listAvailable()));
  }

  /**
   * Starts a census unless one runs or has just ended, and returns the newest one under {@code
   * conditions}.
   */
  Optional<Census> findRecentCensus(Conditions conditions) {
    if (System.nanoTime() - pauseEndNanos >= 0 || findLatest(conditions).isEmpty()) {
      startIfIdle()
          .copy()
          .completeOnTimeout(null, maxWait.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return findLatest(conditions);
  }

  private Optional<Census> findLatest(Conditions conditions) {
    return Optional.ofNullable(latest)
        .filter(census -> census.conditions().equals(conditions))
        .filter(census -> System.nanoTime() - census.endNanos() < MAX_RESULT_AGE.toNanos());
  }

  private synchronized CompletableFuture<@Nullable Census> startIfIdle() {
    if (running.isDone()) {
      running =
          CompletableFuture.supplyAsync(
              () -> {
                long startNanos = System.nanoTime();
                latest = counter.get();
                long endNanos = System.nanoTime();
                pauseEndNanos =
                    endNanos
                        + Math.min(
                            PAUSE_FACTOR * (endNanos - startNanos), MAX_RESULT_AGE.toNanos() / 2);
                return latest;
              },
              Thread::startVirtualThread);
    }
    return running;
  }
}
