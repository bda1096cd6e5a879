package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.coordinator.dependency.AccessSet.Conflict;
import io.willow.sql.DatabaseTargets;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides when a queued job is ready, and which jobs are skipped after another one's failure. */
final class ReadyQueue {
  private final JobStore jobs;
  private final RunStore runs;
  private final StateListener listener;
  private TableLocks locks;

  ReadyQueue(JobStore jobs, RunStore runs, StateListener listener) {
    this.jobs = jobs;
    this.runs = runs;
    this.listener = listener;
    clearLocks();
  }

  TableLocks getLocks() {
    return locks;
  }

  void clearLocks() {
    locks = new TableLocks(jobId -> jobs.getJob(jobId).spec());
  }

  @Nullable Job findBlocker(Job job) {
    if (jobs.findJob(job.getPredecessorId()) instanceof Job predecessor
        && predecessor.outcome() == null) {
      return predecessor;
    }
    // A query reads the current snapshot instead of waiting for queued writers.
    Long blockerId = isQuery(job) ? null : locks.findBlocker(job);
    return blockerId == null ? null : jobs.getJob(blockerId);
  }

  /** Tells the listener if the job is ready, and lets it wait if it is queued but not ready. */
  void notifyIfReady(long jobId) {
    if (!jobs.hasEnded(jobId)
        && jobs.getJob(jobId).getState() == JobState.QUEUED
        && !waitForBlocker(jobs.getJob(jobId))) {
      listener.onJobChanged(jobs.getJob(jobId));
    }
  }

  /** Returns false if the queued {@code job} is ready. */
  private boolean waitForBlocker(Job job) {
    Job blocker = findBlocker(job);
    if (blocker != null) {
      locks.addWaiter(blocker.id(), job.id());
    }
    return blocker != null;
  }

  /**
   * Visits the jobs that are skipped directly if the unfinished {@code job} does not commit. See
   * {@link TableLocks#visitSuccessors} for {@code visitor}.
   */
  void visitDependents(Job job, LongPredicate visitor) {
    // Compaction changes no row, so no job depends on it.
    if (job.spec().statement() instanceof JobSpec.Compact) {
      return;
    }
    visitTableDependents(job, visitor);
    // A DROP DATABASE of feature level 8 has no ordering names, and skips no user of its tables.
    if (DatabaseTargets.isDropTarget(job.spec().target())
        && job.spec().locks().ordering() != null) {
      visitDatabaseDependents(job, visitor);
    }
  }

  /** DROP DATABASE is a DROP of each name in its database, until the next one. */
  private void visitDatabaseDependents(Job drop, LongPredicate visitor) {
    String dropTarget = drop.spec().listTargets().getFirst();
    long endId = locks.getWriters(dropTarget).findNextId(drop.id());
    LongPredicate boundedVisitor =
        id -> (id < endId || jobs.getJob(id).runId().equals(drop.runId())) && visitor.test(id);
    for (String name : locks.listDatabaseNames(dropTarget)) {
      visitTableDependents(
          drop.withSpec(new JobSpec(name, drop.spec().statement(), name, List.of(), 0)),
          boundedVisitor);
    }
    for (long id : locks.getDatabaseCreations(dropTarget).streamIds(drop.id()).toArray()) {
      var _ = isDependent(id, drop) && boundedVisitor.test(id);
    }
  }

  private void visitTableDependents(Job job, LongPredicate visitor) {
    // A dependent writer passes the failure on when it is skipped.
    LongPredicate endsDependency =
        writerId -> !jobs.getJob(writerId).spec().locks().keepsRows() || isDependent(writerId, job);
    Run run = runs.getRun(job.runId());
    locks.visitSuccessors(
        job,
        run.firstJobId() + run.jobCount() - 1,
        endsDependency,
        id -> isDependent(id, job) && visitor.test(id));
  }

  /** A later writer depends on an earlier one only within a run, so that a rerun is not skipped. */
  private boolean isDependent(long successorId, Job writer) {
    Job successor = jobs.getJob(successorId);
    return !isQuery(successor)
        && (successor.runId().equals(writer.runId())
            || successor
                .spec()
                .getAccessSet()
                .conflictsWith(
                    writer.spec().getAccessSet(), Conflict.READS_TABLE, Conflict.READS_LOCATION));
  }

  private boolean isQuery(Job job) {
    return runs.getRun(job.runId()).spec().hasResultSession();
  }
}
