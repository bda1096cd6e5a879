package io.willow.coordinator.simulation;

import io.willow.api.JobState;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.StateListener;
import io.willow.coordinator.state.StoredBlocks;
import io.willow.coordinator.state.TableVersion;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Follows the committed log and checks P2 and P3 against what is really on the disks. */
final class InvariantChecker implements StateListener {
  private record BlockContent(List<Long> rows, long domainCount) {}

  final ClusterState state = new ClusterState(this);
  final Set<TaskAttemptId> attempts = new HashSet<>();
  final Set<TaskAttemptId> releasedAttempts = new HashSet<>();
  boolean allowsFailedJobs;
  Runnable entryListener = () -> {};
  BlockId lastBlockId;

  /** The writer comes first. */
  List<SimulatedWorker> lastBlockReplicas;

  private final SimulatedCluster cluster;
  private final Map<BlockId, BlockContent> writtenBlocks = new HashMap<>();

  /** The sorted rows of each committed job's target right after its commit; null if dropped. */
  private final Map<Long, List<Long>> committedRows = new TreeMap<>();

  private final Set<Long> endedJobIds = new HashSet<>();

  InvariantChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void recordAttempt(TaskAttemptId attempt) {
    check(attempts.add(attempt), "attempt id was reused", attempt);
  }

  void recordBlock(BlockId blockId, List<Long> rows, List<SimulatedWorker> replicas) {
    lastBlockId = blockId;
    lastBlockReplicas = replicas;
    writtenBlocks.put(blockId, new BlockContent(rows, countDomains(replicas.stream())));
  }

  void checkDeletable(BlockId blockId) {
    check(
        state.getJobs().hasEnded(blockId.getJobId()) && !state.getCatalog().isReferenced(blockId),
        "a live block was deleted",
        blockId);
  }

  void recordReleasedAttempts(List<TaskAttemptId> writers) {
    releasedAttempts.addAll(writers);
    checkDurability();
  }

  /** Returns whether the job's files stand for files outside the cluster. */
  boolean isPublishing(long jobId) {
    return ModelJobs.getOperation(state.getJobs().getJob(jobId)) == ModelJobs.Operation.PUBLISH;
  }

  void applyEntry(LogEntry entry) {
    state.applyEntry(entry);
    entryListener.run();
    for (TableVersion table : state.getCatalog().listTables()) {
      check(
          committedRows.containsKey(table.id()),
          "a job that did not commit changed a table",
          table.id());
    }
    checkDurability();
  }

  @Override
  public void onJobChanged(Job job) {
    if (job.outcome() == null) {
      return;
    }
    check(endedJobIds.add(job.id()), "job ended twice", job);
    check(allowsFailedJobs || job.getState() != JobState.FAILED, "a fault failed a job", job);
    if (ModelJobs.getOperation(job) == ModelJobs.Operation.PUBLISH) {
      List<WrittenBlock> files = cluster.externalCatalog.findCommit(job.id());
      check(
          (files != null) == (job.getState() == JobState.COMMITTED),
          "a job's outcome differs from the outside catalog",
          job);
      if (files != null) {
        committedRows.put(
            job.id(),
            files.stream()
                .flatMap(file -> writtenBlocks.get(file.blockId()).rows().stream())
                .sorted()
                .toList());
      }
    } else if (job.getState() == JobState.COMMITTED) {
      TableVersion table = state.getCatalog().findTable(job.spec().target());
      committedRows.put(job.id(), table == null ? null : readRows(table));
      cluster.racks.checkCommit(job, table);
    }
  }

  List<Long> readRows(TableVersion table) {
    List<BlockContent> blocks =
        table.streamBlocks().map(block -> writtenBlocks.get(block.id())).toList();
    check(
        blocks.stream().allMatch(block -> block.domainCount() >= 2),
        "a commit named a file with one copy",
        table);
    return blocks.stream().flatMap(block -> block.rows().stream()).sorted().toList();
  }

  void checkDurability() {
    for (BlockId blockId : StoredBlocks.listBlockIds(state)) {
      check(countCopies(blockId) > 0, "a committed block has no copy", blockId);
      check(
          !releasedAttempts.contains(blockId.writer()), "a commit named a released file", blockId);
    }
  }

  boolean isFullyReplicated() {
    long expectedCount =
        Math.clamp(
            countDomains(
                cluster.workers.stream()
                    .filter(worker -> !state.getMembers().isDraining(worker.id))),
            2,
            3);
    return StoredBlocks.listBlockIds(state).stream()
            .allMatch(blockId -> countCopies(blockId) >= expectedCount)
        && cluster.racks.areAllFilesSpread();
  }

  private long countCopies(BlockId blockId) {
    return countDomains(
        cluster.workers.stream().filter(worker -> worker.disk.containsKey(blockId)));
  }

  private static long countDomains(Stream<SimulatedWorker> workers) {
    return workers.map(worker -> worker.failureDomain).distinct().count();
  }

  /** Checks that each commit equals that of running the committed jobs one by one in id order. */
  void checkSerialEquivalence() {
    Map<String, List<Long>> tables = new HashMap<>();
    committedRows.forEach(
        (jobId, rows) -> {
          Job job = state.getJobs().getJob(jobId);
          ModelJobs.evaluateJob(job, tables);
          check(
              Objects.equals(rows, tables.get(job.spec().target())),
              "wrong rows were committed",
              job);
        });
  }

  static void check(boolean condition, String violation, Object subject) {
    if (!condition) {
      throw new AssertionError(violation + ": " + subject);
    }
  }
}
