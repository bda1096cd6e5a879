package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever was stored can be decoded, and takes no more memory than before. */
class StateCodecTest {
  private static final JobOutcome COMMITTED =
      new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO);

  @Test
  void snapshotWithJobsIsWrittenAtLevel8AndHasUnknownWrites() {
    StateBuilder builder = new StateBuilder();
    builder.getState().getMembers().activateLevel(8);
    builder.commitChange("t", StateBuilder.CREATE, 0);
    builder.submitRun(List.of(StateBuilder.createJob("u")));

    byte[] bytes = StateCodec.SNAPSHOT.encode(builder.getState().createSnapshot(), 8);

    assertThat(StateCodec.SNAPSHOT.decode(bytes).jobs().jobs())
        .hasSize(2)
        .allMatch(job -> job.writes() == null);
  }

  @Test
  void deepTypeIsRefusedBeforeItIsLogged() {
    Proposer proposer = new Proposer(1, null, null, 0);

    assertThat(proposer.measureCommand(createNestedTable(250)).encodedBytes()).isPositive();
    assertThatThrownBy(() -> proposer.measureCommand(createNestedTable(300)))
        .hasMessageContaining("levels of nesting");
  }

  @Test
  void deepTypeThatAnEarlierReleaseLoggedIsDecoded() {
    byte[] bytes = StateCodec.ENTRY.encode(new LogEntry(1, 1, 0, List.of(createNestedTable(300))));

    assertThat(StateCodec.ENTRY.encode(StateCodec.ENTRY.decode(bytes))).isEqualTo(bytes);
  }

  @Test
  void retainedVersionsShareTheirSegmentsAndSchema() {
    List<TableVersion.Snapshot> versions =
        StateCodec.SNAPSHOT
            .decode(StateCodec.SNAPSHOT.encode(createTwoVersions()))
            .catalog()
            .versions();

    assertThat(versions).hasSize(2);
    assertThat(versions.getLast().pages().stream().mapToInt(SegmentPage::segmentCount).sum())
        .isEqualTo(2_000);
    assertThat(versions.getLast().pages().get(6)).isSameAs(versions.getFirst().pages().get(6));
    assertThat(((TableDefinition.Managed) versions.getLast().definition()).schema())
        .isSameAs(((TableDefinition.Managed) versions.getFirst().definition()).schema());
  }

  @Test
  void truncatedOrDamagedSnapshotIsDetected() {
    byte[] bytes = StateCodec.SNAPSHOT.encode(createTwoVersions());

    assertThat(StateCodec.SNAPSHOT.canDecode(bytes)).isTrue();
    assertThat(List.of(0, 3, 4, 100, bytes.length - 1))
        .noneMatch(length -> StateCodec.SNAPSHOT.canDecode(Arrays.copyOf(bytes, length)));
    bytes[bytes.length - 6] ^= 1;
    assertThat(StateCodec.SNAPSHOT.canDecode(bytes)).isFalse();
  }

  private static Command createNestedTable(int levelCount) {
    return new Command.EndJob(1, 1, COMMITTED, createPut(levelCount), List.of());
  }

  private static CatalogChange createPut(int levelCount) {
    DataType type = DataType.BIGINT;
    for (int level = 0; level < levelCount; level++) {
      type = DataType.array(type);
    }
    return new CatalogChange.Put(
        new TableDefinition.Managed(Schema.of(new Field("c", type)), List.of("day")));
  }

  /** Job 2 still reads the version of job 1 when job 3 appends. */
  private static ClusterState.Snapshot createTwoVersions() {
    ClusterState state = new ClusterState(new StateListener() {});
    for (int jobId = 1; jobId <= 3; jobId++) {
      JobSpec job =
          new JobSpec(
              "job",
              new JobSpec.Sql(""),
              jobId == 2 ? null : "t",
              jobId == 2 ? List.of("t") : List.of(),
              0);
      state.applyEntry(
          new LogEntry(
              1,
              jobId,
              0,
              List.of(
                  new Command.SubmitRun(RunSpec.createDefault("run-" + jobId), List.of(job)),
                  new Command.AssignDriver(jobId, 1, 1),
                  jobId == 2
                      ? new Command.Barrier()
                      : new Command.EndJob(
                          jobId,
                          1,
                          COMMITTED,
                          jobId == 1 ? createPut(0) : new CatalogChange.Append(),
                          createBlocks(jobId)))));
    }
    return state.createSnapshot();
  }

  private static List<WrittenBlock> createBlocks(long jobId) {
    return IntStream.range(0, 1_000)
        .mapToObj(
            index ->
                new WrittenBlock(
                    new BlockId(new TaskAttemptId(jobId, 0, 0, 0), index),
                    1,
                    1,
                    Map.of("day", "day-" + index),
                    List.of("w1")))
        .toList();
  }
}
