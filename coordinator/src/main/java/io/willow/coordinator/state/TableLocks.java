package io.willow.coordinator.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Per-table lock queues, granted in job id order, so jobs are serializable in that order and cannot
 * deadlock. A writer holds its lock until it ends. A reader holds its locks only until it is
 * admitted, because from then on it reads a snapshot.
 */
final class TableLocks {
  private final Map<String, NavigableSet<Long>> readers = new HashMap<>();
  private final Map<String, NavigableSet<Long>> writers = new HashMap<>();

  void enqueueJob(Job job) {
    for (String input : job.spec().inputs()) {
      readers.computeIfAbsent(input, _ -> new TreeSet<>()).add(job.id());
    }
    if (job.spec().target() != null) {
      writers.computeIfAbsent(job.spec().target(), _ -> new TreeSet<>()).add(job.id());
    }
  }

  NavigableSet<Long> getWriters(String table) {
    return getQueue(writers, table);
  }

  /** Returns the id of an earlier job for which {@code job} waits, or null. */
  @Nullable Long findBlocker(Job job) {
    for (String input : job.spec().inputs()) {
      Long writer = getQueue(writers, input).lower(job.id());
      if (writer != null) {
        return writer;
      }
    }
    String target = job.spec().target();
    if (target == null) {
      return null;
    }
    Long writer = getQueue(writers, target).lower(job.id());
    return writer != null ? writer : getQueue(readers, target).lower(job.id());
  }

  /** Returns the readers of the version that {@code job} writes, and the next writer. */
  List<Long> findSuccessors(Job job) {
    String target = job.spec().target();
    if (target == null) {
      return List.of();
    }
    Long nextWriter = getQueue(writers, target).higher(job.id());
    List<Long> successors =
        new ArrayList<>(
            getQueue(readers, target)
                .subSet(job.id() + 1, nextWriter == null ? Long.MAX_VALUE : nextWriter));
    if (nextWriter != null) {
      successors.add(nextWriter);
    }
    return successors;
  }

  /** Releases the read locks and returns the jobs that may have become ready. */
  List<Long> releaseReadLocks(Job job) {
    List<Long> candidates = new ArrayList<>();
    for (String input : job.spec().inputs()) {
      Long nextWriter = getQueue(writers, input).higher(job.id());
      if (dequeue(readers, input, job.id()) && nextWriter != null) {
        candidates.add(nextWriter);
      }
    }
    return candidates;
  }

  /** Releases every lock and returns the jobs that may have become ready. */
  List<Long> releaseAllLocks(Job job) {
    List<Long> candidates = new ArrayList<>(releaseReadLocks(job));
    String target = job.spec().target();
    if (target != null && dequeue(writers, target, job.id())) {
      candidates.addAll(findSuccessors(job));
    }
    return candidates;
  }

  private static NavigableSet<Long> getQueue(Map<String, NavigableSet<Long>> queues, String table) {
    return queues.getOrDefault(table, Collections.emptyNavigableSet());
  }

  private static boolean dequeue(Map<String, NavigableSet<Long>> queues, String table, long jobId) {
    NavigableSet<Long> queue = queues.get(table);
    if (queue == null || !queue.remove(jobId)) {
      return false;
    }
    if (queue.isEmpty()) {
      queues.remove(table);
    }
    return true;
  }
}
