package io.willow.coordinator.submission;

import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobTable;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.RowScope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * What the unfinished writers of one name may make it stand for. An update visits only the jobs
 * that were queued since the last one. Confined to the event loop, except for {@link #excludeView}.
 */
final class PendingWriters {
  private final JobTable jobs;
  private final String name;
  private final Map<String, Deque<Long>> writerIdsByLocation = new HashMap<>();
  private final Set<Long> renameIds = new TreeSet<>();
  private final Set<Long> viewCandidateIds = new ConcurrentSkipListSet<>();
  private final Map<Long, List<RelocatedPartition>> partitionsByJobId =
      new ConcurrentSkipListMap<>();
  private long lastJobId;
  private int visitedCount;

  PendingWriters(JobTable jobs, String name) {
    this.jobs = jobs;
    this.name = name;
  }

  /** Call before the other methods, in the same turn. */
  void update() {
    jobs.listUnfinishedWritersAfter(name, lastJobId).forEach(this::addWriter);
    for (Deque<Long> ids : writerIdsByLocation.values()) {
      while (!ids.isEmpty() && jobs.hasEnded(ids.getFirst())) {
        ids.removeFirst();
      }
    }
    writerIdsByLocation.values().removeIf(Deque::isEmpty);
    renameIds.removeIf(jobs::hasEnded);
    viewCandidateIds.removeIf(jobs::hasEnded);
    partitionsByJobId.keySet().removeIf(jobs::hasEnded);
  }

  private void addWriter(Job job) {
    lastJobId = job.id();
    visitedCount++;
    List<LocationLock> locks =
        job.spec().locks().locations().stream().filter(lock -> lock.name().equals(name)).toList();
    // The read locks of a job that reads its target can be globs, which are not its locations.
    boolean writesFiles = locks.stream().anyMatch(LocationLock::isWrite);
    for (LocationLock lock : locks) {
      if (lock.isWrite() == writesFiles) {
        writerIdsByLocation.computeIfAbsent(lock.location(), _ -> new ArrayDeque<>()).add(job.id());
      }
    }
    if (name.equals(job.spec().locks().secondTarget())) {
      renameIds.add(job.id());
    }
    // Only an INSERT has a narrower scope.
    if (job.spec().locks().writeScope().equals(RowScope.ALL)) {
      viewCandidateIds.add(job.id());
    }
  }

  int getVisitedCount() {
    return visitedCount;
  }

  Set<String> listLocations() {
    return Set.copyOf(writerIdsByLocation.keySet());
  }

  /** Returns the names that are renamed to this one. */
  List<String> listRenameSources() {
    return renameIds.stream().map(id -> jobs.getJob(id).spec().listTargets().getFirst()).toList();
  }

  /** Returns the writers that may create a view or a function, oldest first. */
  List<Job> listViewCandidates() {
    return viewCandidateIds.stream().map(jobs::getJob).toList();
  }

  /** Returns those of the writers that an earlier {@link #listViewCandidates} has omitted. */
  List<RelocatedPartition> listAddedPartitions() {
    return partitionsByJobId.values().stream().flatMap(List::stream).toList();
  }

  /** Records that the job's text creates neither, and that it adds {@code partitions}. */
  void excludeView(long jobId, List<RelocatedPartition> partitions) {
    if (!partitions.isEmpty()) {
      partitionsByJobId.put(jobId, partitions);
    }
    viewCandidateIds.remove(jobId);
  }
}
