package io.willow.coordinator.simulation;

import io.willow.coordinator.driver.preparation.Committer;
import io.willow.coordinator.driver.preparation.DriverLog;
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
 *
 * <p>A job with an odd id writes a directory instead. The register is then its next commit record,
 * after which any driver must still move the files into place, one request each.
 */
final class SimulatedCatalog {
  private static final String CONNECTOR = "model";

  private final SimulatedCluster cluster;
  private final Map<Long, List<WrittenBlock>> commits = new HashMap<>();
  private final Map<Long, Integer> movedFileCounts = new HashMap<>();
  private long version;
  int recoveryCount;

  /** If positive, a commit excludes queries as an overwrite does, and then takes this long. */
  long exclusiveCommitMillis;

  boolean hasExcludedQueries;

  SimulatedCatalog(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the files that the job committed, or null. */
  List<WrittenBlock> findCommit(long jobId) {
    InvariantChecker.check(
        !hasStagedFiles(jobId), "a job ended before its files were in place", jobId);
    return commits.get(jobId);
  }

  private static boolean writesDirectory(long jobId) {
    return jobId % 2 == 1;
  }

  private boolean hasStagedFiles(long jobId) {
    return writesDirectory(jobId)
        && movedFileCounts.getOrDefault(jobId, 0) < commits.getOrDefault(jobId, List.of()).size();
  }

  private CompletableFuture<Boolean> moveFiles(SimulatedProcess process, long jobId) {
    return hasStagedFiles(jobId)
        ? call(process, () -> movedFileCounts.merge(jobId, 1, Integer::sum))
            .thenCompose(_ -> moveFiles(process, jobId))
        : CompletableFuture.completedFuture(true);
  }

  Committer createCommitter(SimulatedProcess process, long jobId) {
    return new Committer() {
      @Override
      public CompletableFuture<?> commitFiles(List<WrittenBlock> files, DriverLog log) {
        return call(process, () -> version)
            .thenCompose(base -> log.beginAttempt(CONNECTOR, Map.of()).thenApply(_ -> base))
            .thenCompose(base -> awaitReaders(jobId, log).thenApply(_ -> base))
            .thenCompose(base -> call(process, () -> applyCommit(base, jobId, files)))
            .thenCompose(_ -> moveFiles(process, jobId));
      }

      @Override
      public void deleteWrittenFiles() {
        InvariantChecker.check(!commits.containsKey(jobId), "committed files were deleted", jobId);
      }
    };
  }

  private CompletableFuture<Boolean> awaitReaders(long jobId, DriverLog log) {
    if (exclusiveCommitMillis == 0) {
      return writesDirectory(jobId) ? log.awaitReaders() : CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    return log.tryExcludeReaders(2_000)
        .thenCompose(
            isExclusive -> {
              hasExcludedQueries = isExclusive;
              cluster.time.schedule(exclusiveCommitMillis, () -> delay.complete(true));
              return delay;
            });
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
                state.getValue() && cluster.bug != ProtocolBug.SKIP_STAGED_FILES
                    ? moveFiles(process, jobId)
                    : state.getValue() || cluster.bug == ProtocolBug.SKIP_EXTERNAL_FENCE
                        ? CompletableFuture.completedFuture(state.getValue())
                        : call(process, () -> advanceVersion(state.getKey()))
                            .thenApply(_ -> false));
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
