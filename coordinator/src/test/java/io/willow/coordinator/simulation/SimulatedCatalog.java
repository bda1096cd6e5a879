package io.willow.coordinator.simulation;

import io.willow.coordinator.driver.Committer;
import io.willow.coordinator.driver.DriverLog;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A catalog outside the cluster with one compare-and-set register, and its connector. Requests may
 * arrive long after their sender has given up or died, and replies may be lost.
 */
final class SimulatedCatalog {
  private static final String CONNECTOR = "model";

  private final SimulatedCluster cluster;
  private final Map<Long, List<WrittenBlock>> commits = new HashMap<>();
  private long version;
  int recoveryCount;

  SimulatedCatalog(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the files that the job committed, or null. */
  List<WrittenBlock> findCommit(long jobId) {
    return commits.get(jobId);
  }

  Committer createCommitter(SimulatedProcess process, long jobId) {
    return new Committer() {
      @Override
      public CompletableFuture<?> commitFiles(List<WrittenBlock> files, DriverLog log) {
        return call(process, () -> version)
            .thenCompose(base -> log.beginAttempt(CONNECTOR, Map.of()).thenApply(_ -> base))
            .thenCompose(base -> call(process, () -> applyCommit(base, jobId, files)));
      }

      @Override
      public void deleteWrittenFiles() {
        InvariantChecker.check(!commits.containsKey(jobId), "committed files were deleted", jobId);
      }
    };
  }

  private long applyCommit(long base, long jobId, List<WrittenBlock> files) {
    advanceVersion(base);
    InvariantChecker.check(
        commits.put(jobId, files) == null && !cluster.checker.state.getJobs().hasEnded(jobId),
        "an outside commit was repeated or came after its job's end",
        jobId);
    return version;
  }

  private long advanceVersion(long base) {
    if (version != base) {
      throw new UncheckedIOException(new IOException("Conflict"));
    }
    return ++version;
  }

  CompletableFuture<Boolean> recoverCommit(SimulatedProcess process, long jobId) {
    recoveryCount++;
    return call(process, () -> Map.entry(version, commits.containsKey(jobId)))
        .thenCompose(
            state ->
                state.getValue() || cluster.bug == ProtocolBug.SKIP_OUTSIDE_FENCE
                    ? CompletableFuture.completedFuture(state.getValue())
                    : call(process, () -> advanceVersion(state.getKey())).thenApply(_ -> false));
  }

  private <T> CompletableFuture<T> call(SimulatedProcess process, Supplier<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    process.schedule(
        1_000,
        () -> result.completeExceptionally(new UncheckedIOException(new IOException("Timeout"))));
    cluster.time.schedule(
        cluster.drawFault(0.25) ? cluster.random.nextLong(8_000) : cluster.drawDelayMillis(),
        () -> {
          try {
            T value = operation.get();
            if (!cluster.drawFault(0.2)) {
              process.schedule(cluster.drawDelayMillis(), () -> result.complete(value));
            }
          } catch (UncheckedIOException e) {
            process.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }
}
