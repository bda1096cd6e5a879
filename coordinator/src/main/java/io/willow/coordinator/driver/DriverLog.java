package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.WillowException;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.LocationLock;
import io.willow.coordinator.state.PendingCommit;
import io.willow.spi.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous form of {@link io.willow.spi.CommitLog}, callable from any thread. A result
 * fails with a {@link CancellationException} once the job has another driver or has ended.
 */
public final class DriverLog {
  private static final long READER_POLL_MILLIS = 100;

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Job job;
  private final long epoch;

  DriverLog(EventLoop loop, ClusterState state, Proposer proposer, Job job) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.job = job;
    epoch = requireNonNull(job.execution()).epoch();
  }

  public CompletableFuture<Boolean> beginAttempt(String connector, Map<String, String> intent) {
    return propose(
        new Command.SetPendingCommit(job.id(), epoch, new PendingCommit(connector, intent, false)),
        () -> true);
  }

  public CompletableFuture<Boolean> clearAttempt() {
    return propose(new Command.SetPendingCommit(job.id(), epoch, null), () -> true);
  }

  public CompletableFuture<Optional<TableRecord>> readRecord() {
    return propose(
        new Command.Barrier(),
        () -> Optional.ofNullable(job.spec().target()).map(state.getCatalog()::findRecord));
  }

  public CompletableFuture<Boolean> trySwapRecord(
      @Nullable TableRecord expected, @Nullable TableRecord replacement) {
    return propose(
        new Command.SwapRecord(job.id(), epoch, expected, replacement),
        () -> findPendingCommit() instanceof PendingCommit commit && commit.isApplied());
  }

  /** Completes once every other job that is running now and uses the target has ended. */
  public CompletableFuture<Boolean> awaitReaders() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    return propose(
            new Command.Barrier(),
            () -> {
              pollReaders(this::usesTarget, () -> result.complete(true));
              return true;
            })
        .thenCompose(_ -> result);
  }

  /**
   * A directory has no snapshots, so an earlier job that lists it after this job's commit would see
   * the new files. Confined to the event loop.
   */
  void awaitEarlierReaders(Runnable action) {
    if (job.spec().locks().locations().stream().anyMatch(LocationLock::isWrite)) {
      pollReaders(
          other -> other.id() < job.id() && other.spec().locks().readsFilesOf(job.spec().locks()),
          action);
    } else {
      action.run();
    }
  }

  private boolean usesTarget(Job other) {
    String target = requireNonNull(job.spec().target());
    return other.id() != job.id()
        && (target.equals(other.spec().target())
            || other.spec().inputs().contains(target)
            || other.spec().locks().readsFilesOf(job.spec().locks()));
  }

  private void pollReaders(Predicate<Job> isReader, Runnable action) {
    pollReaders(state.getJobs().listRunningJobs().stream().filter(isReader).toList(), action);
  }

  private void pollReaders(List<Job> readers, Runnable action) {
    // A job with a pending commit reads no more files, and may itself be waiting here.
    if (readers.stream()
        .allMatch(
            reader ->
                state.getJobs().hasEnded(reader.id())
                    || state.getCatalog().findPendingCommit(reader.id()) != null)) {
      action.run();
    } else {
      loop.schedule(READER_POLL_MILLIS, () -> pollReaders(readers, action));
    }
  }

  /** Confined to the event loop, like {@link #isCurrentDriver}. */
  @Nullable PendingCommit findPendingCommit() {
    return state.getCatalog().findPendingCommit(job.id());
  }

  boolean isCurrentDriver() {
    return state.getJobs().findJob(job.id()) instanceof Job current
        && current.execution() instanceof Job.Execution execution
        && execution.epoch() == epoch;
  }

  private <T> CompletableFuture<T> propose(Command command, Supplier<T> reader) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable onApplied =
        () -> {
          if (isCurrentDriver()) {
            result.complete(reader.get());
          } else {
            result.cancel(false);
          }
        };
    loop.execute(
        () -> {
          try {
            proposer.propose(command, onApplied);
          } catch (WillowException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
