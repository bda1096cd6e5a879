package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.Segment;
import io.willow.coordinator.state.StateListener;
import io.willow.coordinator.state.TableDefinition;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.spi.RowScope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
  private static final CatalogChange MERGE_OF_32_APPENDS =
      new CatalogChange.MergeFiles(32, new long[] {0xffff_ffffL});

  private final ClusterState state = new ClusterState(new StateListener() {});
  private long sequence;

  @Test
  void appendsToManyPartitionsAreCompacted() {
    for (int index = 0; index < 31; index++) {
      assertThat(commitAppend(queueAppend(), 540)).isEmpty();
    }

    assertThat(commitAppend(queueAppend(), 540)).isPresent();
  }

  @Test
  void compactionThatDidNotCommitIsNotRepeatedAfterEveryAppend() {
    assertThat(
            IntStream.range(0, 70)
                .mapToObj(_ -> commitAppend(queueAppend(), 1))
                .flatMap(Optional::stream)
                .distinct())
        .hasSize(2);
  }

  @Test
  void tableThatAlwaysHasAQueuedWriterIsCompacted() {
    queueAppend();

    assertThat(IntStream.range(0, 200).mapToObj(_ -> commitAppend(queueAppend() - 1, 1)))
        .anyMatch(Optional::isPresent);
  }

  @Test
  void onlyWritersOfTheWholeTableWaitForACompaction() {
    long compactionId = queueCompaction();
    long appendId = queueAppend(createDayScope("2"));
    assertThat(findBlocker(appendId)).isNull();
    commitAppend(appendId, 1);
    long readerId = queueReader();
    assertThat(findBlocker(readerId)).isNull();
    applyCommand(new Command.AssignDriver(readerId, 1, 1));

    assertThat(findBlocker(queueAppend())).extracting(Job::id).isEqualTo(compactionId);
  }

  @Test
  void compactionOfAnEarlierReleaseLocksTheWholeTable() {
    long compactionId =
        queueJob(new JobSpec("compact t", new JobSpec.Compact(), "t", List.of(), 0));

    assertThat(findBlocker(queueAppend(createDayScope("2"))))
        .extracting(Job::id)
        .isEqualTo(compactionId);
  }

  @Test
  void readerBehindACompactionIsSkippedIfAnEarlierWriterFails() {
    commitAppends(31);
    long appendId = queueAppend();
    long writerId = queueAppend();
    applyCommand(commitAppend(appendId, 1).orElseThrow());
    long readerId = queueReader();

    applyCommand(new Command.CancelJob(writerId, "Cancelled"));

    assertThat(state.getJobs().getJob(readerId).getState()).isEqualTo(JobState.SKIPPED);
  }

  @Test
  void appendDuringACompactionStaysLast() {
    long compactionId = queueCompaction();
    applyCommand(new Command.AssignDriver(compactionId, 1, 1));
    long appendId = queueAppend(createDayScope("0"));
    assertThat(commitAppend(appendId, 1)).as("a second compaction").isEmpty();
    state.restoreSnapshot(state.createSnapshot());

    commitJob(compactionId, MERGE_OF_32_APPENDS, 1);

    assertThat(listWriterIds()).containsExactly(compactionId, appendId);
  }

  @Test
  void compactionDoesNotRestoreAPartitionThatWasOverwrittenMeanwhile() {
    long compactionId = queueCompaction();
    applyCommand(new Command.AssignDriver(compactionId, 1, 1));
    long overwriteId = queueAppend(createDayScope("0"));
    commitJob(overwriteId, new CatalogChange.OverwriteWrittenPartitions(), 1);

    commitJob(compactionId, MERGE_OF_32_APPENDS, 1);

    assertThat(listWriterIds()).containsExactly(overwriteId);
    assertThat(state.getCatalog().getBlocks().getFileCount()).isOne();
  }

  @Test
  void tableThatAlwaysHasAQueuedWriterOfOnePartitionIsCompacted() {
    queueAppend();

    assertThat(
            IntStream.range(0, 200)
                .mapToObj(_ -> commitAppend(queueAppend(createDayScope("1")) - 1, 1)))
        .anyMatch(Optional::isPresent);
  }

  private static RowScope createDayScope(String day) {
    return new RowScope(Map.of("day", RowScope.Range.create(day, day)));
  }

  private long queueAppend() {
    return queueAppend(RowScope.ALL);
  }

  private long queueAppend(RowScope scope) {
    return queueJob(
        new JobSpec(
            "t",
            new JobSpec.Sql(""),
            "t",
            List.of(),
            0,
            new JobSpec.Locks(Map.of(), scope, null, List.of())));
  }

  private long queueReader() {
    return queueJob(new JobSpec("copy", new JobSpec.Sql(""), "copy", List.of("t"), 0));
  }

  private long queueCompaction() {
    commitAppends(31);
    applyCommand(commitAppend(queueAppend(), 1).orElseThrow());
    return state.getJobs().getNextJobId() - 1;
  }

  private long queueJob(JobSpec spec) {
    long jobId = state.getJobs().getNextJobId();
    applyCommand(new Command.SubmitRun(RunSpec.createDefault("run-" + jobId), List.of(spec)));
    return jobId;
  }

  private Job findBlocker(long jobId) {
    return state.getJobs().findBlocker(state.getJobs().getJob(jobId));
  }

  private List<Long> listWriterIds() {
    return state.getCatalog().findTable("t").segments().stream().map(Segment::getJobId).toList();
  }

  private void commitAppends(int count) {
    IntStream.range(0, count).forEach(_ -> commitAppend(queueAppend(), 1));
  }

  /** Returns the compaction that is then due. */
  private Optional<Command.SubmitRun> commitAppend(long jobId, int partitionCount) {
    commitJob(
        jobId,
        jobId == 1
            ? new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day")))
            : new CatalogChange.Append(),
        partitionCount);
    return CompactionPolicy.findDueCompaction(state, state.getJobs().getJob(jobId));
  }

  private void commitJob(long jobId, CatalogChange change, int partitionCount) {
    List<WrittenBlock> blocks =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index ->
                    new WrittenBlock(
                        new BlockId(new TaskAttemptId(jobId, 0, 0, 0), index),
                        1,
                        1,
                        Map.of("day", "day-" + index),
                        List.of("w1")))
            .toList();
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    applyCommand(
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
            change,
            blocks));
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, 0, List.of(command)));
  }
}
