package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks packed manifests against a plain list of files. */
class ManifestCatalogTest {
  private final Set<BlockId> unreferenced = new HashSet<>();
  private final ClusterState state =
      new ClusterState(
          new StateListener() {
            @Override
            public void onFilesUnreferenced(Manifest manifest, BitSet files) {
              files.stream()
                  .mapToObj(manifest::getBlockId)
                  .forEach(blockId -> assertThat(unreferenced.add(blockId)).isTrue());
            }
          });
  private long sequence;

  private void apply(Command command) {
    state.applyEntry(
        StateCodec.ENTRY.decode(
            StateCodec.ENTRY.encode(new LogEntry(1, ++sequence, 0, List.of(command)))));
  }

  private long startJob() {
    long jobId = state.getJobs().getNextJobId();
    apply(
        new Command.SubmitRun(
            RunSpec.createDefault("run-" + jobId),
            List.of(new JobSpec("t", new JobSpec.Sql(""), "t", List.of(), 0))));
    apply(new Command.AssignDriver(jobId, 1, 1));
    return jobId;
  }

  private void commit(long jobId, long epoch, CatalogChange change, List<WrittenBlock> blocks) {
    apply(
        new Command.EndJob(
            jobId,
            epoch,
            new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
            change,
            blocks));
  }

  private static List<WrittenBlock> createBlocks(long jobId, int count, Random random) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new WrittenBlock(
                    new BlockId(
                        new TaskAttemptId(jobId, 2, index / 7, random.nextLong(1L << 40)),
                        index % 7),
                    random.nextInt(1_000),
                    random.nextInt(1_000),
                    Map.of("day", Integer.toString(index * 5 / count)),
                    List.of("worker-" + random.nextInt(3), "worker-" + random.nextInt(3, 6))))
        .toList();
  }

  private List<BlockId> listFiles() {
    return state.getCatalog().findTable("t").streamBlocks().map(TableVersion.Block::id).toList();
  }

  @Test
  void randomChangesMatchAList() {
    Random random = new Random(1);
    commit(
        startJob(),
        1,
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day"))),
        List.of());
    List<WrittenBlock> expected = new ArrayList<>();
    Set<BlockId> expectedUnreferenced = new HashSet<>();
    for (int step = 0; step < 40; step++) {
      long jobId = startJob();
      List<WrittenBlock> written =
          createBlocks(jobId, random.nextInt(step % 8 == 0 ? 9_000 : 50), random);
      BitSet removed = new BitSet();
      Map<String, String> day = Map.of("day", Integer.toString(random.nextInt(5)));
      boolean isOverwrite = random.nextBoolean();
      for (int index = 0; index < expected.size(); index++) {
        removed.set(
            index,
            isOverwrite
                ? expected.get(index).partitionValues().equals(day)
                : random.nextInt(20) == 0);
      }
      apply(new Command.StageFiles(jobId, 1, written.subList(0, written.size() / 2)));
      if (random.nextBoolean()) {
        state.restoreSnapshot(
            StateCodec.SNAPSHOT.decode(StateCodec.SNAPSHOT.encode(state.createSnapshot())));
      }
      commit(
          jobId,
          1,
          isOverwrite
              ? new CatalogChange.Overwrite(day)
              : new CatalogChange.ReplaceFiles(removed.toLongArray()),
          written.subList(written.size() / 2, written.size()));
      removed.stream()
          .boxed()
          .toList()
          .reversed()
          .forEach(index -> expectedUnreferenced.add(expected.remove((int) index).blockId()));
      expected.addAll(written);

      assertThat(listFiles()).isEqualTo(expected.stream().map(WrittenBlock::blockId).toList());
      assertThat(state.getCatalog().findTable("t").getRowCount())
          .isEqualTo(expected.stream().mapToLong(WrittenBlock::rowCount).sum());
      assertThat(unreferenced.equals(expectedUnreferenced)).isTrue();
    }
    assertThat(expected)
        .allMatch(
            block -> state.getCatalog().getReplicas(block.blockId()).equals(block.workerIds()));
    assertThat(unreferenced).noneMatch(state.getCatalog()::isReferenced);
    commit(startJob(), 1, new CatalogChange.Drop(), List.of());
    assertThat(state.getCatalog().getBlocks().getFileCount()).isZero();
  }

  @Test
  void filesStagedByAReplacedDriverAreNotCommitted() {
    Random random = new Random(2);
    long jobId = startJob();
    apply(new Command.StageFiles(jobId, 1, createBlocks(jobId, 10, random)));
    apply(new Command.AssignDriver(jobId, 2, 1));
    apply(new Command.StageFiles(jobId, 1, createBlocks(jobId, 10, random)));
    List<WrittenBlock> written = createBlocks(jobId, 3, random);
    commit(
        jobId,
        2,
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day"))),
        written);
    assertThat(listFiles()).isEqualTo(written.stream().map(WrittenBlock::blockId).toList());
    assertThat(state.getCatalog().getBlocks().getFileCount()).isEqualTo(3);
  }

  @Test
  void laterReplicasDoNotChangeASnapshot() {
    long jobId = startJob();
    List<WrittenBlock> written = createBlocks(jobId, 2, new Random(3));
    commit(
        jobId,
        1,
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day"))),
        written);
    ClusterState.Snapshot before = state.createSnapshot();
    BlockId first = written.getFirst().blockId();
    List.of("a", "b", "c")
        .forEach(
            workerId -> apply(new Command.UpdateReplicas(workerId, List.of(first), List.of())));
    apply(
        new Command.UpdateReplicas(
            written.getFirst().workerIds().getFirst(), List.of(), List.of(first)));
    assertThat(state.getCatalog().getReplicas(first))
        .containsExactly(written.getFirst().workerIds().getLast(), "a", "b", "c");
    assertThat(state.getCatalog().getReplicas(written.getLast().blockId()))
        .isEqualTo(written.getLast().workerIds());
    state.restoreSnapshot(before);
    assertThat(state.getCatalog().getReplicas(first)).isEqualTo(written.getFirst().workerIds());
  }
}
