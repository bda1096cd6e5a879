package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.RunSpec;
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
import org.junitpioneer.jupiter.ExpectedToFail;

class CompactionPolicyTest {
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

  /** The compaction locks the whole table, so appends to other days would wait for the backfill. */
  @Test
  void compactionIsNotQueuedBehindAWriterOfOnePartition() {
    commitAppend(queueAppend(), 1);
    long backfillId = queueAppend(createDayScope("1"));
    for (int index = 0; index < 40; index++) {
      assertThat(commitAppend(queueAppend(createDayScope("2")), 1)).isEmpty();
    }

    assertThat(commitAppend(backfillId, 1)).isPresent();
  }

  @Test
  @ExpectedToFail("A compaction locks the whole table, so it is not queued behind such a writer")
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
    long jobId = state.getJobs().getNextJobId();
    applyCommand(
        new Command.SubmitRun(
            RunSpec.createDefault("run-" + jobId),
            List.of(
                new JobSpec(
                    "t",
                    new JobSpec.Sql(""),
                    "t",
                    List.of(),
                    0,
                    new JobSpec.Locks(Map.of(), scope, null, List.of())))));
    return jobId;
  }

  /** Returns the run id of the compaction that is then due. */
  private Optional<String> commitAppend(long jobId, int partitionCount) {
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
    CatalogChange change =
        jobId == 1
            ? new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day")))
            : new CatalogChange.Append();
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    applyCommand(
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
            change,
            blocks));
    return CompactionPolicy.findDueCompaction(state, state.getJobs().getJob(jobId))
        .map(submission -> submission.run().id());
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, 0, List.of(command)));
  }
}
