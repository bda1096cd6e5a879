package io.willow.coordinator.driver.preparation;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.access.LocationClaim;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.TableVersion;
import io.willow.rpc.control.WorkerInfo;
import io.willow.sql.StatementSummary;
import io.willow.sql.access.Securable;
import io.willow.sql.script.BranchMarkers;
import io.willow.sql.session.Securables;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plans one job off the event loop, and decides whether planning is retried or the job refused. */
public final class PreparationAttempts {
  private static final long RETRY_MILLIS = 500;

  /** With growing delays, planning outlasts I/O errors of external storage for half a minute. */
  private static final int MAX_READ_FAILURES = 12;

  public record Retry(String waitReason, long delayMillis) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final JobPreparer preparer;
  private final Job job;
  private final DriverLog log;
  private int readFailureCount;
  private @Nullable CompletableFuture<PreparedJob> attempt;

  public PreparationAttempts(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      JobPreparer preparer,
      Job job,
      DriverLog log) {
    this.log = log;
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.preparer = preparer;
    this.job = job;
  }

  /** Calls one of the consumers on the event loop. */
  public void startAttempt(Consumer<PreparedJob> onSuccess, Consumer<Throwable> onFailure) {
    boolean listsCatalog = job.spec().inputs().contains(StatementSummary.CATALOG_LISTING);
    Catalog catalog = state.getCatalog();
    Map<String, TableVersion> tables =
        catalog.resolveSnapshot(
            requireNonNull(job.execution()).snapshot(),
            listsCatalog ? catalog.listTables() : List.of());
    Run run = state.getJobs().getRun(job);
    Members members = state.getMembers();
    long minPoolBytes =
        members.getWorkers().stream().mapToLong(worker -> worker.poolBytes()).min().orElse(0);
    // Frees the planner's thread if the driver ends before the log has applied the claims.
    CompletableFuture<List<LocationClaim>> ended = new CompletableFuture<>();
    attempt =
        preparer.prepareJob(
            new JobPreparer.Request(
                job,
                run.spec(),
                tables,
                members.getActiveWorkerCount(),
                minPoolBytes,
                findStatementStartMillis(),
                state.getJobs().getFormerSchemas().getSchemas(),
                listsCatalog ? state.getCatalog().listDatabases() : Map.of(),
                state.getAccessState(),
                isSecurableUnknown(),
                locations -> log.claimLocations(locations).applyToEither(ended, claims -> claims)));
    var _ =
        attempt.whenComplete(
            (result, failure) -> {
              ended.cancel(/* mayInterruptIfRunning= */ false);
              if (failure == null) {
                loop.execute(() -> onSuccess.accept(result));
              } else {
                loop.execute(() -> onFailure.accept(unwrapFailure(failure)));
              }
            });
  }

  public void cancelAttempt() {
    if (attempt != null) {
      attempt.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  /**
   * A REVOKE waits for no creation, so its snapshot lacks its table. Without ordering names, a
   * later drop may have overtaken it.
   */
  private boolean isSecurableUnknown() {
    return job.spec().locks().ordering() != null
        && job.spec().target() instanceof String target
        && Securables.parseTarget(target) instanceof Securable table
        && table.kind() == Securable.Kind.TABLE
        && state.getCatalog().findTable(table.name()) == null
        && state.getJobs().listUnfinishedWriters(table.name()).isEmpty();
  }

  /** The preceding branches of a multi-insert stay in the state while their run is unfinished. */
  private long findStatementStartMillis() {
    String sql = job.spec().describeStatement();
    Job first = job;
    for (long index = BranchMarkers.findIndex(sql);
        index > 0 && state.getJobs().findJob(first.getPredecessorId()) instanceof Job predecessor;
        index--) {
      first = predecessor;
    }
    // A client can write a marker too, so it never moves the time forward.
    return Math.min(
        first.startedAtMillis(), BranchMarkers.findStartMillis(sql).orElse(Long.MAX_VALUE));
  }

  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
  }

  /** Returns null if {@code failure} ends the job. */
  public @Nullable Retry chooseRetry(Throwable failure) {
    if (failure instanceof JobPreparer.InputUnavailableException) {
      return new Retry(requireNonNull(failure.getMessage()), RETRY_MILLIS);
    }
    if (failure instanceof UncheckedIOException && ++readFailureCount < MAX_READ_FAILURES) {
      return new Retry(describeReadFailure(failure), RETRY_MILLIS * readFailureCount);
    }
    return null;
  }

  public static String describeReadFailure(Throwable failure) {
    return "Cannot read the input files: " + failure.getMessage();
  }

  /** Returns why the job may not start, or null if it may. */
  public @Nullable String findRefusal(PreparedJob prepared) {
    // An earlier driver may have started the job.
    if (requireNonNull(job.execution()).epoch() == 1
        && job.spec().target() instanceof String target
        && new CatalogLimit(state.getCatalog(), preparer::isExternalName)
                .findRefusal(target, prepared)
            instanceof String refusal) {
      return refusal;
    }
    return findRefusal(prepared.stages());
  }

  /** Returns why no worker can run the job, or null if one can. */
  public @Nullable String findRefusal(List<PreparedStage> stages) {
    // Usually any worker fits, which saves listing them all.
    if (workers.getTopology().getRing().stream()
        .limit(1)
        .anyMatch(
            worker -> stages.stream().allMatch(stage -> stage.fitsWorker(worker.getInfo())))) {
      return null;
    }
    // A job that may have started waits for a drained worker, which may only be restarting.
    boolean isFirstDriver = requireNonNull(job.execution()).epoch() == 1;
    return findRefusal(
        isFirstDriver ? workers.listUnremovedWorkers() : state.getMembers().getWorkers(), stages);
  }

  public static @Nullable String findRefusal(
      Collection<WorkerInfo> workers, List<PreparedStage> stages) {
    for (PreparedStage stage : stages) {
      if (!workers.isEmpty() && workers.stream().noneMatch(stage::fitsWorker)) {
        WorkerInfo largest =
            Collections.max(workers, Comparator.comparingLong(WorkerInfo::maxMinimumBytes));
        return ("A task of stage %d needs a minimum reservation of %,d bytes, but the largest"
                + " worker (%s) admits at most %,d. Increase --worker-memory, or use fewer"
                + " columns or operators in one statement")
            .formatted(
                stage.id(),
                stage.minimumBytes().applyAsLong(largest.pageBytes()),
                largest.id(),
                largest.maxMinimumBytes());
      }
    }
    return null;
  }
}
