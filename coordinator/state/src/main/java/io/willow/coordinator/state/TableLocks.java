package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.OrderingNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Per-table lock queues. A job waits for the earlier jobs whose {@link RowScope} may overlap its
 * own, so jobs are serializable in id order and cannot deadlock. A writer holds its lock until it
 * ends. A reader holds its locks only until it is admitted, because from then on it reads a
 * snapshot.
 *
 * <p>Jobs that reach the same files under different names conflict as if they used all rows.
 *
 * <p>DROP DATABASE conflicts with every job that names anything in its database. CREATE DATABASE is
 * idempotent, so it conflicts only with that, and with a job that has its target as an input.
 *
 * <p>A job also waits for the earlier holders of its {@link OrderingNames}, whatever their outcome.
 *
 * <p>A compaction changes no row, so only writers of the whole table wait for it: they may name
 * files by position. They also wait for every job that the compaction waits for, so it never makes
 * one job depend on another.
 */
final class TableLocks {
  /** A job overtakes at most this many jobs in one queue, which bounds the cost of a check. */
  private static final int MAX_OVERTAKEN_JOBS = 128;

  private NamedQueues readers = new NamedQueues();
  private final NamedQueues writers = new NamedQueues();

  private final NamedQueues compactions = new NamedQueues();
  private final NamedQueues databaseCreations = new NamedQueues();
  private NamedQueues nameHolders = new NamedQueues();
  private LocationQueues locationReaders = new LocationQueues();
  private LocationQueues locationWriters = new LocationQueues();

  /** The jobs to check again when a job releases a lock. Each waiting job is in one of the sets. */
  private final Map<Long, Set<Long>> waiters = new HashMap<>();

  /** The job of the same file's next statement, by the id of its predecessor. */
  private final Map<Long, Long> nextStatementIds = new HashMap<>();

  /** By table, while it has writers, once one of them has failed before those of another run. */
  private final Map<String, RelatedWriters> relatedWriters = new HashMap<>();

  private final LongFunction<JobSpec> specLoader;

  TableLocks(LongFunction<JobSpec> specLoader) {
    this.specLoader = specLoader;
  }

  /** Adds the locks by which requests find the writers of a table. */
  void enqueueTargets(Job job) {
    for (String target : job.spec().listTargets()) {
      getWriteQueues(job).addJob(target, job.id(), job.spec().locks().writeScope());
    }
  }

  /** Removes what {@link #enqueueOtherLocks} and {@link #addWaiter} have added. */
  void clearOtherLocks() {
    readers = new NamedQueues();
    nameHolders = new NamedQueues();
    locationReaders = new LocationQueues();
    locationWriters = new LocationQueues();
    waiters.clear();
    nextStatementIds.clear();
  }

  void enqueueOtherLocks(Job job) {
    if (job.getPredecessorId() != 0) {
      nextStatementIds.put(job.getPredecessorId(), job.id());
    }
    for (String input : job.spec().inputs()) {
      readers.addJob(input, job.id(), getReadScope(job, input));
    }
    for (String name : job.spec().locks().getOrdering().held()) {
      nameHolders.addJob(name, job.id(), RowScope.ALL);
    }
    job.spec().locks().locations().forEach(lock -> getIndex(lock).addJob(job.id(), lock));
  }

  private NamedQueues getWriteQueues(Job job) {
    if (DatabaseTargets.isCreateTarget(job.spec().target())) {
      return databaseCreations;
    }
    return job.spec().isConcurrentCompaction() ? compactions : writers;
  }

  boolean hasCompaction(String table) {
    return compactions.findQueue(table) != null;
  }

  private LocationQueues getIndex(LocationLock lock) {
    return lock.isWrite() ? locationWriters : locationReaders;
  }

  /** Returns the queues of the jobs that conflict with {@code lock} under another name. */
  private Stream<LockQueue> findAliasQueues(LocationLock lock) {
    return Stream.concat(
        locationWriters.findAliasQueues(lock).stream(),
        lock.isWrite() ? locationReaders.findAliasQueues(lock).stream() : Stream.empty());
  }

  private static RowScope getReadScope(Job job, String input) {
    return job.spec().locks().getReadScope(input);
  }

  SortedScopes getWriters(String table) {
    return writers.getScopes(table);
  }

  /** Returns the id of an earlier job for which {@code job} waits, or null. */
  @Nullable Long findBlocker(Job job) {
    if (findDatabaseBlocker(job) instanceof Long blocker) {
      return blocker;
    }
    for (String name : job.spec().locks().getOrdering().awaited()) {
      if (nameHolders.getScopes(name).findPreviousId(job.id()) instanceof Long holder) {
        return holder;
      }
    }
    for (String input : job.spec().inputs()) {
      if (findConflict(writers.getScopes(input), job, getReadScope(job, input))
          instanceof Long writer) {
        return writer;
      }
    }
    for (String target : job.spec().listTargets()) {
      for (var queues : List.of(writers, readers)) {
        if (findConflict(queues.getScopes(target), job, job.spec().locks().writeScope())
            instanceof Long blocker) {
          return blocker;
        }
      }
      if (job.spec().locks().writeScope().equals(RowScope.ALL)
          && compactions.getScopes(target).findPreviousId(job.id()) instanceof Long compaction) {
        return compaction;
      }
    }
    return job.spec().locks().locations().stream()
        .flatMap(this::findAliasQueues)
        .map(queue -> queue.getScopes().findPreviousId(job.id()))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(null);
  }

  Stream<Long> streamDatabaseWriters(String dropTarget) {
    return writers
        .streamDatabaseNames(dropTarget)
        .filter(name -> !name.equals(dropTarget))
        .flatMap(name -> getWriters(name).streamIds(0).boxed());
  }

  /** Returns the names in the database of {@code dropTarget} that unfinished jobs use. */
  List<String> listDatabaseNames(String dropTarget) {
    return Stream.of(readers, writers)
        .flatMap(queues -> queues.streamDatabaseNames(dropTarget))
        .distinct()
        .sorted()
        .toList();
  }

  SortedScopes getDatabaseCreations(String dropTarget) {
    return databaseCreations.getScopes(DatabaseTargets.findCreateTarget(dropTarget));
  }

  private @Nullable Long findDatabaseBlocker(Job job) {
    Stream<SortedScopes> conflictingQueues =
        DatabaseTargets.isDropTarget(job.spec().target())
            ? Stream.of(readers, writers, compactions, databaseCreations)
                .flatMap(
                    queues ->
                        queues
                            .streamDatabaseNames(requireNonNull(job.spec().target()))
                            .map(queues::getScopes))
            : Stream.concat(job.spec().inputs().stream(), job.spec().listTargets().stream())
                .map(name -> writers.getScopes(DatabaseTargets.findDropTarget(name)));
    return Stream.concat(
            conflictingQueues,
            job.spec().inputs().stream().map(input -> databaseCreations.getScopes(input)))
        .map(queue -> queue.findPreviousId(job.id()))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(null);
  }

  private static @Nullable Long findConflict(SortedScopes queue, Job job, RowScope scope) {
    return queue.findPreviousOverlap(job.id(), scope, MAX_OVERTAKEN_JOBS);
  }

  /** Makes the next release by {@code blockerId} return {@code jobId}. */
  void addWaiter(long blockerId, long jobId) {
    waiters.computeIfAbsent(blockerId, _ -> new TreeSet<>()).add(jobId);
  }

  /**
   * Visits the file's next statement, and the later jobs that use rows of {@code job}, up to one
   * that writes all of them and for whose id {@code endsDependency} holds.
   *
   * @param lastRunJobId the end of the job's run. Beyond it, only {@link RelatedWriters} count
   * @param visitor returns true only for a job that ends within the current log entry. Later calls
   *     may omit that job, so thousands of failed writers visit a common reader once
   */
  void visitSuccessors(
      Job job, long lastRunJobId, LongPredicate endsDependency, LongPredicate visitor) {
    RowScope scope = job.spec().locks().writeScope();
    if (nextStatementIds.get(job.id()) instanceof Long nextId) {
      var _ = visitor.test(nextId);
    }
    for (String target : job.spec().listTargets()) {
      // As DROP TABLE is skipped, so that a retry still finds the failed job's tables.
      if (writers.findQueue(DatabaseTargets.findDropTarget(target)) instanceof LockQueue drops) {
        drops.visitOverlappingJobs(job.id(), Long.MAX_VALUE, RowScope.ALL, visitor);
      }
      long endId = visitWriters(job, target, lastRunJobId, endsDependency, visitor);
      if (readers.findQueue(target) instanceof LockQueue queue) {
        queue.visitOverlappingJobs(job.id(), endId, scope, visitor);
      }
      job.spec().locks().locations().stream()
          .filter(LocationLock::isWrite)
          .flatMap(this::findAliasQueues)
          .forEach(queue -> queue.visitOverlappingJobs(job.id(), endId, RowScope.ALL, visitor));
    }
  }

  /** Returns the id of the writer that ends the dependency, or {@link Long#MAX_VALUE}. */
  private long visitWriters(
      Job job,
      String target,
      long lastRunJobId,
      LongPredicate endsDependency,
      LongPredicate visitor) {
    if (!(writers.findQueue(target) instanceof LockQueue queue)) {
      return Long.MAX_VALUE;
    }
    RowScope scope = job.spec().locks().writeScope();
    long endId =
        queue.findCoveringJob(job.id(), scope, id -> id > lastRunJobId || endsDependency.test(id));
    queue.visitOverlappingJobs(job.id(), Math.min(endId, lastRunJobId), scope, visitor);
    if (endId <= lastRunJobId || queue.getScopes().findNextId(lastRunJobId) == Long.MAX_VALUE) {
      return endId;
    }
    LockQueue related =
        relatedWriters
            .compute(
                target,
                (_, known) ->
                    known != null && known.servesJob(job.spec())
                        ? known
                        : new RelatedWriters(job.spec()))
            .updateQueue(queue, specLoader);
    endId = related.findCoveringJob(lastRunJobId, scope, endsDependency);
    related.visitOverlappingJobs(lastRunJobId, endId, scope, visitor);
    return endId;
  }

  /** Releases the read locks and returns the jobs that may have become ready. */
  List<Long> releaseReadLocks(Job job) {
    job.spec().inputs().forEach(input -> readers.removeJob(input, job.id()));
    releaseLocations(job, false);
    return List.copyOf(requireNonNullElse(waiters.remove(job.id()), Set.of()));
  }

  /** Releases every lock and returns the jobs that may have become ready. */
  List<Long> releaseAllLocks(Job job) {
    nextStatementIds.remove(job.getPredecessorId());
    for (String target : job.spec().listTargets()) {
      getWriteQueues(job).removeJob(target, job.id());
      relatedWriters.computeIfPresent(
          target,
          (_, related) -> {
            related.removeJob(job.id());
            return writers.findQueue(target) == null ? null : related;
          });
    }
    job.spec().locks().getOrdering().held().forEach(name -> nameHolders.removeJob(name, job.id()));
    releaseLocations(job, true);
    return releaseReadLocks(job);
  }

  private void releaseLocations(Job job, boolean isWrite) {
    for (LocationLock lock : job.spec().locks().locations()) {
      if (lock.isWrite() == isWrite) {
        getIndex(lock).removeJob(job.id(), lock);
      }
    }
  }
}
