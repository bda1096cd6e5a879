package io.willow.coordinator.driver.preparation;

import static io.willow.spi.CommitLog.EXCLUSION_MILLIS;
import static java.util.Objects.requireNonNull;

import io.willow.api.BackupRequest;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.access.LocationClaim;
import io.willow.coordinator.dependency.AccessSet;
import io.willow.coordinator.dependency.AccessSet.Conflict;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.TableVersion;
import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous form of {@link io.willow.spi.CommitLog}, callable from any thread. A result
 * fails with a {@link CancellationException} once the job has another driver or has ended.
 */
public final class DriverLog {
  /**
   * The key of an intent with the last job that the commit waits for, which must not wait in turn.
   */
  private static final String LAST_READER_ID = "last-reader-id";

  /** A commit whose storage fails must not block queries forever. */
  private static final long EXCLUSIVE_COMMIT_MILLIS = 30_000;

  private static final long READER_POLL_MILLIS = 100;

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Job job;
  private final long epoch;

  public DriverLog(EventLoop loop, ClusterState state, Proposer proposer, Job job) {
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

  public CompletableFuture<Map<String, String>> readIntent() {
    return CompletableFuture.supplyAsync(
        () -> findPendingCommit() instanceof PendingCommit commit ? commit.intent() : Map.of(),
        loop);
  }

  public CompletableFuture<Boolean> clearAttempt() {
    return propose(
        new Command.SetPendingCommit(job.id(), epoch, null),
        () -> {
          if (findCancellation() instanceof String reason) {
            loop.execute(() -> proposer.propose(new Command.CancelJob(job.id(), reason)));
          }
          return true;
        });
  }

  public CompletableFuture<Boolean> isCancelled() {
    return CompletableFuture.supplyAsync(() -> findCancellation() != null, loop);
  }

  /**
   * Returns the reason of a cancellation that met the pending commit. Confined to the event loop.
   */
  public @Nullable String findCancellation() {
    return state.getCatalog().findDeferredCancellation(job.id());
  }

  public CompletableFuture<Optional<TableRecord>> readRecord() {
    return propose(
        new Command.Barrier(),
        () -> Optional.ofNullable(job.spec().target()).map(state.getCatalog()::findRecord));
  }

  /** See {@link JobPreparer.LocationClaimer}. */
  CompletableFuture<List<LocationClaim>> claimLocations(List<String> locations) {
    return CompletableFuture.supplyAsync(() -> createClaimCommand(locations), loop)
        .thenCompose(
            command ->
                propose(
                    command,
                    () ->
                        state.getJobs().listRunningJobs().stream()
                            .filter(other -> other.id() != job.id())
                            .flatMap(LocationClaim::streamClaims)
                            .toList()));
  }

  /** Keeps what an earlier driver has logged, except for its listings, which may be too large. */
  private Command createClaimCommand(List<String> locations) {
    if (isCurrentDriver()) {
      ExternalUse logged =
          requireNonNull(state.getJobs().getJob(job.id()).execution()).externalUse();
      ExternalUse use = LocationClaim.addClaims(logged, locations);
      if (!use.equals(logged)) {
        return new Command.SetExternalUse(job.id(), epoch, use.withListings(""));
      }
    }
    return new Command.Barrier();
  }

  public CompletableFuture<List<Job>> listCommittingJobs() {
    return CompletableFuture.supplyAsync(
        () ->
            state.getJobs().listRunningJobs().stream()
                .filter(other -> state.getCatalog().findPendingCommit(other.id()) != null)
                .toList(),
        loop);
  }

  public CompletableFuture<Boolean> hasUnconfirmedRestore() {
    return propose(
        new Command.Barrier(),
        () -> state.getMembers().getRestoreEpochs().findUnconfirmedRestoreId() != 0);
  }

  public CompletableFuture<List<TableRecord>> listOtherRecords() {
    return propose(
        new Command.Barrier(),
        () ->
            listRecords(
                state.getCatalog().listTables().stream()
                    .filter(table -> !table.name().equals(job.spec().target()))));
  }

  public CompletableFuture<CommitLog.Backups> describeBackups() {
    return propose(
        new Command.Barrier(),
        () ->
            new CommitLog.Backups(
                state.getBackups().listOperations().stream()
                    .filter(operation -> operation.request().kind() != BackupRequest.Kind.EXPIRY)
                    // A mistyped location, which may never answer, has given no backup an id.
                    .filter(operation -> operation.progress().backupId() != 0)
                    .map(operation -> operation.request().location())
                    .distinct()
                    .toList(),
                listRecords(
                    state.getBackups().getRetainedVersionIds().stream()
                        .map(state.getCatalog()::getVersion))));
  }

  public CompletableFuture<List<TableRecord>> listPinnedRecords() {
    return propose(
        new Command.Barrier(),
        () ->
            listRecords(
                state.getJobs().listRunningJobs().stream()
                    .filter(other -> other.id() != job.id())
                    .flatMap(this::listPinnedVersions)));
  }

  private Stream<TableVersion> listPinnedVersions(Job running) {
    return requireNonNull(running.execution()).snapshot().values().stream()
        .map(state.getCatalog()::getVersion);
  }

  private static List<TableRecord> listRecords(Stream<TableVersion> versions) {
    return versions
        .flatMap(version -> Stream.ofNullable(version.definition().findRecord()))
        .toList();
  }

  public CompletableFuture<Boolean> trySwapRecord(
      @Nullable TableRecord expected, @Nullable TableRecord replacement) {
    return propose(
        new Command.SwapRecord(job.id(), epoch, expected, replacement),
        () -> findPendingCommit() instanceof PendingCommit commit && commit.isApplied());
  }

  /**
   * Completes once the other jobs that are running now and use the target have ended. A later job
   * that writes is exempt: it runs only if it reads none of the rows that this one changes, and its
   * commit may be waiting for this one. A cancellation of this job ends the wait too.
   */
  public CompletableFuture<Boolean> awaitReaders() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    return propose(
            new Command.Barrier(),
            () -> {
              pollReaders(this::usesTarget, this::needsNoWait, () -> result.complete(true));
              return true;
            })
        .thenCompose(_ -> result);
  }

  /** Returns whether {@link #awaitReaders} would wait, according to the local state. */
  public CompletableFuture<Boolean> hasReaders() {
    return CompletableFuture.supplyAsync(
        () ->
            state.getJobs().listRunningJobs().stream()
                .anyMatch(other -> usesTarget(other) && !needsNoWait(other)),
        loop);
  }

  /** After a failover, a job whose pending commit has not taken effect runs again. */
  private boolean needsNoWait(Job reader) {
    return findCancellation() != null
        || !usesTarget(state.getJobs().getJob(reader.id()))
        || (state.getCatalog().findPendingCommit(reader.id()) instanceof PendingCommit commit
            && commit.isApplied());
  }

  /**
   * Logs that new queries of the target must wait for the pending commit, and waits for the running
   * readers. If they outlast {@code timeoutMillis}, admits queries again and returns false.
   */
  public CompletableFuture<Boolean> tryExcludeReaders(long timeoutMillis) {
    return beginExclusion(timeoutMillis)
        .thenCompose(
            isExclusive ->
                isExclusive
                    ? CompletableFuture.completedFuture(true)
                    : setExclusion(Map.of()).thenApply(_ -> false));
  }

  /** As above, but new queries keep waiting after the timeout. */
  private CompletableFuture<Boolean> beginExclusion(long timeoutMillis) {
    CompletableFuture<Boolean> isExclusive = new CompletableFuture<>();
    String millis = Long.toString(timeoutMillis + EXCLUSIVE_COMMIT_MILLIS);
    return setExclusion(Map.of(EXCLUSION_MILLIS, millis))
        .thenCompose(
            readers ->
                readers.isEmpty()
                    ? CompletableFuture.completedFuture(readers)
                    : setExclusion(
                            Map.of(
                                EXCLUSION_MILLIS,
                                millis,
                                LAST_READER_ID,
                                Long.toString(
                                    readers.stream().mapToLong(Job::id).max().orElseThrow())))
                        .thenApply(_ -> readers))
        .thenComposeAsync(
            readers -> {
              pollReaders(
                  readers,
                  reader -> isExclusive.isDone() || needsNoWait(reader),
                  () -> isExclusive.complete(true));
              loop.schedule(timeoutMillis, () -> isExclusive.complete(false));
              return isExclusive;
            },
            loop);
  }

  /**
   * The query's side of {@link #tryExcludeReaders}; locks order the jobs that write. Confined to
   * the event loop.
   */
  public void awaitExcludingWriters(Runnable action, Consumer<Throwable> onFailure) {
    if (job.spec().target() != null) {
      action.run();
      return;
    }
    pollExcludingWriters(loop.getElapsedMillis(), action, onFailure);
  }

  private void pollExcludingWriters(
      long startMillis, Runnable action, Consumer<Throwable> onFailure) {
    if (!isCurrentDriver()) {
      return;
    }
    long waitMillis = loop.getElapsedMillis() - startMillis;
    boolean isExcluded = false;
    for (Job writer : state.getJobs().listRunningJobs()) {
      if (state.getCatalog().findPendingCommit(writer.id()) instanceof PendingCommit commit
          && commit.intent().get(EXCLUSION_MILLIS) instanceof String maxMillis
          && Long.parseLong(commit.intent().getOrDefault(LAST_READER_ID, "0")) < job.id()
          && new DriverLog(loop, state, proposer, writer).excludesJob(job)) {
        boolean hasVisibleSteps = commit.intent().containsKey(CommitLog.VISIBLE_STEPS);
        if (waitMillis < Long.parseLong(maxMillis)) {
          isExcluded |= hasVisibleSteps || writer.id() < job.id();
        } else if (hasVisibleSteps && readsWrittenRows(job, writer)) {
          onFailure.accept(
              new WillowException(
                  ErrorCode.FILE_CHANGED,
                  "The commit of job %s to table %s is still incomplete after %d s, so the query could see a part of it"
                      .formatted(writer.spec().name(), writer.spec().target(), waitMillis / 1000)));
          return;
        }
      }
    }
    if (isExcluded) {
      loop.schedule(READER_POLL_MILLIS, () -> pollExcludingWriters(startMillis, action, onFailure));
    } else {
      action.run();
    }
  }

  /** Both sides of an exclusion use this, so a commit delays only the jobs that it would await. */
  private boolean excludesJob(Job other) {
    boolean keepsFiles =
        findPendingCommit() instanceof PendingCommit commit
            && commit.intent().containsKey(CommitLog.KEEPS_FILES);
    return usesTarget(other) && (!keepsFiles || readsWrittenRows(other, job));
  }

  private static boolean readsWrittenRows(Job reader, Job writer) {
    return reader
        .spec()
        .getAccessSet()
        .conflictsWith(writer.spec().getAccessSet(), Conflict.READS_ROWS, Conflict.READS_LOCATION);
  }

  /**
   * Like {@link #beginExclusion}, and then restarts the queries that could still list the files of
   * the pending commit without its later steps.
   */
  public CompletableFuture<Boolean> delayQueries(long timeoutMillis) {
    return beginExclusion(timeoutMillis)
        .thenComposeAsync(
            _ -> {
              if (!(findPendingCommit() instanceof PendingCommit commit
                  && commit.intent().get(LAST_READER_ID) instanceof String id)) {
                return CompletableFuture.completedFuture(true);
              }
              long lastReaderId = Long.parseLong(id);
              new UnplannedQueries(loop, state, proposer, job)
                  .restartCatalogQueries(
                      query -> query.id() <= lastReaderId && readsWrittenRows(query, job));
              return propose(new Command.Barrier(), () -> true);
            },
            loop);
  }

  /** Returns the readers that are running once {@code entries} are in the intent. */
  private CompletableFuture<List<Job>> setExclusion(Map<String, String> entries) {
    return CompletableFuture.supplyAsync(() -> Optional.ofNullable(findPendingCommit()), loop)
        .thenCompose(
            pending -> {
              PendingCommit commit = pending.orElseThrow(CancellationException::new);
              Map<String, String> intent = new TreeMap<>(commit.intent());
              intent.keySet().removeAll(List.of(EXCLUSION_MILLIS, LAST_READER_ID));
              intent.putAll(entries);
              return propose(
                  new Command.SetPendingCommit(
                      job.id(), epoch, new PendingCommit(commit.connector(), intent, false)),
                  () ->
                      state.getJobs().listRunningJobs().stream()
                          .filter(this::excludesJob)
                          .toList());
            });
  }

  /**
   * The log pins no snapshot of a directory or of a table in an outside catalog. An earlier job
   * that is planned, or planned again, after this job's commit would see the new rows. A query with
   * a client runs for as long as that client reads, so only its planning is awaited. Confined to
   * the event loop.
   */
  public void awaitEarlierReaders(Runnable action) {
    String target = job.spec().target();
    boolean isUnpinned = target != null && state.getCatalog().findTable(target) == null;
    if (!isUnpinned && job.spec().locks().locations().stream().noneMatch(LocationLock::isWrite)) {
      action.run();
      return;
    }
    AccessSet written = job.spec().getAccessSet();
    Predicate<Job> readsTarget =
        other ->
            other.spec().getAccessSet().conflictsWith(written, Conflict.READS_LOCATION)
                || (isUnpinned
                    && other.spec().inputs().contains(target)
                    && other.spec().getAccessSet().conflictsWith(written, Conflict.READS_ROWS));
    pollReaders(
        other ->
            other.id() < job.id()
                && (other.spec().target() != null
                    || !state.getJobs().getRun(other).spec().hasResultSession())
                && readsTarget.test(other),
        _ -> false,
        () -> new UnplannedQueries(loop, state, proposer, job).awaitPlans(readsTarget, action));
  }

  private boolean usesTarget(Job other) {
    String target = requireNonNull(job.spec().target());
    return (other.id() < job.id() || other.spec().target() == null)
        && !onlyWritesOtherPartitions(other, target)
        && (target.equals(other.spec().target())
            || other.spec().inputs().contains(target)
            || other
                .spec()
                .getAccessSet()
                .conflictsWith(job.spec().getAccessSet(), Conflict.READS_LOCATION)
            || hasPinnedLocation(other, target)
            || mayReadExternalTable(other, target));
  }

  /** Partitions of an outside catalog may share a directory, so this holds only in Willow's own. */
  private boolean onlyWritesOtherPartitions(Job other, String target) {
    return target.equals(other.spec().target())
        && state.getCatalog().findRecord(target) != null
        && !other.spec().locks().writeScope().mayOverlap(job.spec().locks().writeScope())
        && !other
            .spec()
            .getAccessSet()
            .conflictsWith(
                job.spec().getAccessSet(), Conflict.READS_TABLE, Conflict.READS_LOCATION);
  }

  /**
   * Like {@link #hasPinnedLocation}, for the outside catalog's table of this job's pending commit.
   */
  private boolean mayReadExternalTable(Job other, String target) {
    if (!(findPendingCommit() instanceof PendingCommit commit
        && commit.intent().get(CommitLog.TABLE_UUID) instanceof String uuid)) {
      return false;
    }
    Collection<String> versions =
        requireNonNull(other.execution()).externalUse().tableVersions().entrySet().stream()
            .filter(version -> !LocationClaim.isClaimKey(version.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    String catalogPrefix = target.substring(0, target.indexOf('.') + 1);
    // Until a job is planned, any of its names in that catalog may be a former one of the table.
    return versions.isEmpty()
        ? other.spec().inputs().stream().anyMatch(input -> input.startsWith(catalogPrefix))
        : versions.stream().anyMatch(version -> version.startsWith(uuid));
  }

  /** Finds the readers of {@code table} under its earlier names. */
  private boolean hasPinnedLocation(Job other, String table) {
    return state.getCatalog().findRecord(table) instanceof TableRecord record
        && record.properties().get(TableRecord.LOCATION) instanceof String location
        && listRecords(listPinnedVersions(other)).stream()
            .anyMatch(pinned -> location.equals(pinned.properties().get(TableRecord.LOCATION)));
  }

  private void pollReaders(Predicate<Job> isReader, Predicate<Job> isDone, Runnable action) {
    pollReaders(
        state.getJobs().listRunningJobs().stream().filter(isReader).toList(), isDone, action);
  }

  private void pollReaders(List<Job> readers, Predicate<Job> isDone, Runnable action) {
    if (readers.stream()
        .allMatch(reader -> state.getJobs().hasEnded(reader.id()) || isDone.test(reader))) {
      action.run();
    } else {
      loop.schedule(READER_POLL_MILLIS, () -> pollReaders(readers, isDone, action));
    }
  }

  /** Confined to the event loop, like {@link #isCurrentDriver}. */
  public @Nullable PendingCommit findPendingCommit() {
    return state.getCatalog().findPendingCommit(job.id());
  }

  public boolean isCurrentDriver() {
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
