package io.willow.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.OrderingNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  private final Map<String, NavigableMap<Long, RowScope>> readers = new HashMap<>();
  private final Map<String, NavigableMap<Long, RowScope>> writers = new HashMap<>();

  private final Map<String, NavigableMap<Long, RowScope>> compactions = new HashMap<>();
  private final Map<String, NavigableMap<Long, RowScope>> databaseCreations = new HashMap<>();
  private final Map<String, NavigableMap<Long, RowScope>> nameHolders = new HashMap<>();
  private final LocationIndex<NavigableSet<Long>> locationReaders = new LocationIndex<>();
  private final LocationIndex<NavigableSet<Long>> locationWriters = new LocationIndex<>();

  /** The jobs to check again when a job releases a lock. Each waiting job is in one of the sets. */
  private final Map<Long, Set<Long>> waiters = new HashMap<>();

  /** The job of the same file's next statement, by the id of its predecessor. */
  private final Map<Long, Long> nextStatementIds = new HashMap<>();

  void enqueueJob(Job job) {
    if (job.getPredecessorId() != 0) {
      nextStatementIds.put(job.getPredecessorId(), job.id());
    }
    for (String input : job.spec().inputs()) {
      readers.computeIfAbsent(input, _ -> new TreeMap<>()).put(job.id(), getReadScope(job, input));
    }
    for (String target : job.spec().listTargets()) {
      getWriteQueues(job)
          .computeIfAbsent(target, _ -> new TreeMap<>())
          .put(job.id(), job.spec().locks().writeScope());
    }
    for (String name : job.spec().locks().getOrdering().held()) {
      nameHolders.computeIfAbsent(name, _ -> new TreeMap<>()).put(job.id(), RowScope.ALL);
    }
    job.spec()
        .locks()
        .locations()
        .forEach(lock -> getIndex(lock).computeIfAbsent(lock, TreeSet::new).add(job.id()));
  }

  private Map<String, NavigableMap<Long, RowScope>> getWriteQueues(Job job) {
    if (DatabaseTargets.isCreateTarget(job.spec().target())) {
      return databaseCreations;
    }
    return job.spec().isConcurrentCompaction() ? compactions : writers;
  }

  boolean hasCompaction(String table) {
    return compactions.containsKey(table);
  }

  private LocationIndex<NavigableSet<Long>> getIndex(LocationLock lock) {
    return lock.isWrite() ? locationWriters : locationReaders;
  }

  /** Returns the queues of the jobs that conflict with {@code lock} under another name. */
  private Stream<NavigableSet<Long>> findAliasQueues(LocationLock lock) {
    return Stream.concat(
        locationWriters.findAliases(lock).stream(),
        lock.isWrite() ? locationReaders.findAliases(lock).stream() : Stream.empty());
  }

  private static RowScope getReadScope(Job job, String input) {
    return job.spec().locks().getReadScope(input);
  }

  NavigableSet<Long> getWriters(String table) {
    return getQueue(writers, table).navigableKeySet();
  }

  /** Returns the id of an earlier job for which {@code job} waits, or null. */
  @Nullable Long findBlocker(Job job) {
    if (findDatabaseBlocker(job) instanceof Long blocker) {
      return blocker;
    }
    for (String name : job.spec().locks().getOrdering().awaited()) {
      if (getQueue(nameHolders, name).lowerKey(job.id()) instanceof Long holder) {
        return holder;
      }
    }
    for (String input : job.spec().inputs()) {
      if (findConflict(getQueue(writers, input), job, getReadScope(job, input))
          instanceof Long writer) {
        return writer;
      }
    }
    for (String target : job.spec().listTargets()) {
      for (var queues : List.of(writers, readers)) {
        if (findConflict(getQueue(queues, target), job, job.spec().locks().writeScope())
            instanceof Long blocker) {
          return blocker;
        }
      }
      if (job.spec().locks().writeScope().equals(RowScope.ALL)
          && getQueue(compactions, target).lowerKey(job.id()) instanceof Long compaction) {
        return compaction;
      }
    }
    return job.spec().locks().locations().stream()
        .flatMap(this::findAliasQueues)
        .map(queue -> queue.lower(job.id()))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(null);
  }

  Stream<Long> streamDatabaseWriters(String dropTarget) {
    return streamDatabaseNames(dropTarget, Stream.of(writers))
        .filter(name -> !name.equals(dropTarget))
        .flatMap(name -> getWriters(name).stream());
  }

  private static Stream<String> streamDatabaseNames(
      String dropTarget, Stream<Map<String, NavigableMap<Long, RowScope>>> queues) {
    return queues
        .flatMap(queuesByName -> queuesByName.keySet().stream())
        .filter(name -> DatabaseTargets.findDropTarget(name).equals(dropTarget))
        .distinct();
  }

  /** Returns the names in the database of {@code dropTarget} that unfinished jobs use. */
  List<String> listDatabaseNames(String dropTarget) {
    return streamDatabaseNames(dropTarget, Stream.of(readers, writers)).sorted().toList();
  }

  NavigableSet<Long> getDatabaseCreations(String dropTarget) {
    return getQueue(databaseCreations, DatabaseTargets.findCreateTarget(dropTarget))
        .navigableKeySet();
  }

  private @Nullable Long findDatabaseBlocker(Job job) {
    Stream<NavigableMap<Long, RowScope>> conflictingQueues =
        DatabaseTargets.isDropTarget(job.spec().target())
            ? Stream.of(readers, writers, compactions, databaseCreations)
                .flatMap(queues -> queues.entrySet().stream())
                .filter(
                    queue ->
                        DatabaseTargets.findDropTarget(queue.getKey()).equals(job.spec().target()))
                .map(Map.Entry::getValue)
            : Stream.concat(job.spec().inputs().stream(), job.spec().listTargets().stream())
                .map(name -> getQueue(writers, DatabaseTargets.findDropTarget(name)));
    return Stream.concat(
            conflictingQueues,
            job.spec().inputs().stream().map(input -> getQueue(databaseCreations, input)))
        .map(queue -> queue.lowerKey(job.id()))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(null);
  }

  private static @Nullable Long findConflict(
      NavigableMap<Long, RowScope> queue, Job job, RowScope scope) {
    int overtakenCount = 0;
    for (Map.Entry<Long, RowScope> earlier :
        queue.headMap(job.id(), false).descendingMap().entrySet()) {
      if (overtakenCount++ == MAX_OVERTAKEN_JOBS) {
        return earlier.getKey();
      }
      if (earlier.getValue().mayOverlap(scope)) {
        return earlier.getKey();
      }
    }
    return null;
  }

  /** Makes the next release by {@code blockerId} return {@code jobId}. */
  void addWaiter(long blockerId, long jobId) {
    waiters.computeIfAbsent(blockerId, _ -> new TreeSet<>()).add(jobId);
  }

  /**
   * Returns the file's next statement, and the later jobs that use rows of {@code job}, up to one
   * that writes all of them and for whose id {@code endsDependency} holds.
   */
  List<Long> findSuccessors(Job job, LongPredicate endsDependency) {
    RowScope scope = job.spec().locks().writeScope();
    List<Long> successors = new ArrayList<>();
    Stream.ofNullable(nextStatementIds.get(job.id())).forEach(successors::add);
    for (String target : job.spec().listTargets()) {
      // As DROP TABLE is skipped, so that a retry still finds the failed job's tables.
      successors.addAll(
          getWriters(DatabaseTargets.findDropTarget(target)).tailSet(job.id(), false));
      long endId = Long.MAX_VALUE;
      for (Map.Entry<Long, RowScope> writer :
          getQueue(writers, target).tailMap(job.id(), false).entrySet()) {
        if (writer.getValue().mayOverlap(scope)) {
          successors.add(writer.getKey());
        }
        if (writer.getValue().covers(scope) && endsDependency.test(writer.getKey())) {
          endId = writer.getKey();
          break;
        }
      }
      getQueue(readers, target)
          .subMap(job.id(), false, endId, true)
          .forEach(
              (readerId, readScope) -> {
                if (readScope.mayOverlap(scope)) {
                  successors.add(readerId);
                }
              });
      for (LocationLock lock : job.spec().locks().locations()) {
        if (lock.isWrite()) {
          for (NavigableSet<Long> queue : findAliasQueues(lock).toList()) {
            successors.addAll(queue.subSet(job.id(), false, endId, true));
          }
        }
      }
    }
    return successors;
  }

  /** Releases the read locks and returns the jobs that may have become ready. */
  List<Long> releaseReadLocks(Job job) {
    job.spec().inputs().forEach(input -> dequeue(readers, input, job.id()));
    releaseLocations(job, false);
    return List.copyOf(requireNonNullElse(waiters.remove(job.id()), Set.of()));
  }

  /** Releases every lock and returns the jobs that may have become ready. */
  List<Long> releaseAllLocks(Job job) {
    nextStatementIds.remove(job.getPredecessorId());
    job.spec().listTargets().forEach(target -> dequeue(getWriteQueues(job), target, job.id()));
    job.spec().locks().getOrdering().held().forEach(name -> dequeue(nameHolders, name, job.id()));
    releaseLocations(job, true);
    return releaseReadLocks(job);
  }

  private void releaseLocations(Job job, boolean isWrite) {
    for (LocationLock lock : job.spec().locks().locations()) {
      if (lock.isWrite() == isWrite) {
        NavigableSet<Long> queue = getIndex(lock).computeIfAbsent(lock, TreeSet::new);
        queue.remove(job.id());
        if (queue.isEmpty()) {
          getIndex(lock).remove(lock);
        }
      }
    }
  }

  private static NavigableMap<Long, RowScope> getQueue(
      Map<String, NavigableMap<Long, RowScope>> queues, String table) {
    return queues.getOrDefault(table, Collections.emptyNavigableMap());
  }

  private static void dequeue(
      Map<String, NavigableMap<Long, RowScope>> queues, String table, long jobId) {
    queues.computeIfPresent(
        table,
        (_, queue) -> {
          queue.remove(jobId);
          return queue.isEmpty() ? null : queue;
        });
  }
}
