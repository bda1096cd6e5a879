package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies a changing catalog into another state through the records of a backup. */
class BackupTableTest {
  private static final BackupPart.UnfinishedJobs NO_JOBS =
      new BackupPart.UnfinishedJobs(new Command.FailRestoredJobs(List.of(), List.of()));

  /** One replica, which takes a snapshot and restores it after each entry. */
  private static final class Replica implements StateListener, BlobReader {
    final ClusterState state = new ClusterState(this, this, DiskStore.Options.HEAP_ONLY);
    final List<String> abandonedDirectories = new ArrayList<>();
    boolean restartsAfterEachEntry;
    BackupSource source;
    byte[] blob;
    long sequence;

    @Override
    public void onBackupOperationClaimed() {
      source = new BackupSource(state, Set.of());
    }

    @Override
    public void onOutputAbandoned(Job job, String directory) {
      abandonedDirectories.add(directory);
    }

    @Override
    public byte[] readRange(String id, int offset, int maxLength) throws IOException {
      throw new NoSuchFileException(id);
    }

    @Override
    public JobPage readJobPage(String id) throws IOException {
      throw new NoSuchFileException(id);
    }

    @Override
    public ClusterState.Snapshot readSnapshot(List<String> ids) {
      return StateCodec.SNAPSHOT.decode(blob);
    }

    void applyCommand(Command command) {
      state.applyEntry(
          StateCodec.ENTRY.decode(
              StateCodec.ENTRY.encode(new LogEntry(1, ++sequence, 0, List.of(command)))));
      if (restartsAfterEachEntry) {
        state.restoreSnapshot(
            StateCodec.SNAPSHOT.decode(StateCodec.SNAPSHOT.encode(state.createSnapshot())));
      }
    }

    void applyChange(BackupCommand change) {
      applyCommand(new Command.ChangeBackups(change));
    }

    String startOperation(BackupRequest request) {
      applyChange(new BackupCommand.Start(request));
      applyChange(new BackupCommand.Claim(request.id(), 1, 1));
      return request.id();
    }

    long startJob(String table) {
      long jobId = state.getJobs().getNextJobId();
      applyCommand(
          new Command.SubmitRun(
              RunSpec.createDefault("run-" + jobId),
              List.of(new JobSpec(table, new JobSpec.Sql(""), table, List.of(), 0))));
      applyCommand(new Command.AssignDriver(jobId, 1, 1));
      return jobId;
    }

    void endJob(long jobId, CatalogChange change, int fileCount) {
      applyCommand(
          new Command.EndJob(
              jobId,
              1,
              new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
              change,
              createBlocks(jobId, fileCount)));
    }

    void commitChange(String table, CatalogChange change, int fileCount) {
      endJob(startJob(table), change, fileCount);
    }

    void commitRandomChanges(Random random, int count) {
      for (int step = 0; step < count; step++) {
        CatalogChange change =
            switch (random.nextInt(3)) {
              case 0 -> new CatalogChange.Append();
              case 1 ->
                  new CatalogChange.Overwrite(Map.of("day", Integer.toString(random.nextInt(200))));
              default -> new CatalogChange.OverwriteWrittenPartitions();
            };
        commitChange("t", change, random.nextInt(step % 10 == 0 ? 9_000 : 200));
      }
    }

    /** Returns the files of each version of {@code t}. */
    Map<Long, List<TableVersion.Block>> listVersions() {
      TableVersion table = state.getCatalog().findTable("t");
      return Stream.concat(table.history().stream(), Stream.of(table.id()))
          .collect(
              Collectors.toMap(
                  id -> id, id -> state.getCatalog().getVersion(id).streamBlocks().toList()));
    }
  }

  private final Replica original = new Replica();
  private final Replica restored = new Replica();
  private final Set<BlockId> copiedBlockIds = new HashSet<>();

  private static List<WrittenBlock> createBlocks(long jobId, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new WrittenBlock(
                    new BlockId(new TaskAttemptId(jobId, 0, index, 1), 0),
                    10 + index,
                    index,
                    Map.of("day", Integer.toString(index * 200 / count)),
                    List.of("worker-1")))
        .toList();
  }

  private static CatalogChange createTable() {
    return new CatalogChange.Put(
        new TableDefinition.Managed(
            Schema.of(),
            List.of("day"),
            List.of(),
            Map.of(TableDefinition.Managed.HISTORY_LENGTH, "12")));
  }

  /** Loads each part twice, as after a failover. */
  private void restoreBackup(BackupPart.UnfinishedJobs jobs) {
    BackupSource source = original.source;
    List<BackupPart.Records> parts = new ArrayList<>();
    for (BackupSource.Batch batch; (batch = source.readNextBatch()) != null; ) {
      parts.add(batch.records());
      copiedBlockIds.addAll(batch.blockIds());
    }
    source.streamPages().forEach(parts::add);
    restored.restartsAfterEachEntry = true;
    String id = restored.startOperation(BackupRequest.ofRestore("/backups", 0, false));
    Consumer<BackupCommand.Update> log =
        update -> restored.applyChange(new BackupCommand.Apply(id, 1, update));
    log.accept(
        new BackupCommand.BeginRestore(
            new BackupPart.Summary(
                1, 1, 1, "", 0, 0, 0, 0, parts.size(), source.getNextJobId(), List.of())));
    for (int index = 0; index < 2 * parts.size(); index++) {
      log.accept(new BackupCommand.LoadRecords(index / 2, parts.get(index / 2)));
    }
    assertThat(restored.state.getJobs().findJob(restored.startJob("refused"))).isNull();
    restored.blob = StateCodec.SNAPSHOT.encode(source.createSnapshot());
    restored.applyCommand(new Command.PutBlob("state", restored.blob));
    log.accept(
        new BackupCommand.FinishRestore(List.of("state"), jobs, BackupOperation.Progress.NONE));
    assertThat(restored.state.getBackups().findOperation(id).state())
        .isEqualTo(BackupOperation.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backupHasExactlyTheVersionsOfItsClaim(int seed) {
    Random random = new Random(seed);
    original.commitChange("t", createTable(), 500);
    original.commitRandomChanges(random, 25);
    long stagingJobId = original.startJob("staged");
    original.applyCommand(new Command.StageFiles(stagingJobId, 1, createBlocks(stagingJobId, 20)));
    Map<Long, List<TableVersion.Block>> expectedVersions = original.listVersions();
    Set<BlockId> expectedBlockIds = StoredBlocks.listBlockIds(original.state);
    String id = original.startOperation(BackupRequest.ofBackup("/backups", 0, false));
    original.endJob(stagingJobId, createTable(), 0);
    original.commitRandomChanges(random, 15);
    original.commitChange("t", new CatalogChange.Drop(), 0);

    restoreBackup(
        new BackupPart.UnfinishedJobs(
            new Command.FailRestoredJobs(List.of(), List.of(stagingJobId))));

    assertThat(copiedBlockIds.equals(expectedBlockIds)).isTrue();
    assertThat(restored.listVersions().equals(expectedVersions)).isTrue();
    assertThat(StoredBlocks.listBlockIds(restored.state).equals(expectedBlockIds)).isTrue();
    assertThat(restored.state.getCatalog().getBlocks().countFilesWithCopies(1)).isZero();
    assertThat(restored.state.getCatalog().findTable("staged")).isNull();
    restored.commitRandomChanges(random, 5);
    restored.commitChange("t", new CatalogChange.Drop(), 0);
    assertThat(restored.state.getCatalog().getBlocks().getFileCount()).isZero();
    original.applyChange(new BackupCommand.Cancel(id));
    assertThat(StoredBlocks.listBlockIds(original.state)).hasSize(20);
  }

  @Test
  void laterAttemptReleasesTheVersionsOfTheEarlierOneAndFencesIt() {
    original.restartsAfterEachEntry = true;
    original.commitChange("t", createTable(), 3);
    String id = original.startOperation(BackupRequest.ofBackup("/backups", 0, false));
    original.commitChange("t", createTable(), 5);
    original.applyChange(new BackupCommand.Claim(id, 1, 2));
    assertThat(StoredBlocks.listBlockIds(original.state)).hasSize(8);

    original.applyChange(new BackupCommand.Claim(id, 2, 2));
    original.commitChange("t", new CatalogChange.Drop(), 0);
    BackupCommand.End end = new BackupCommand.End(BackupOperation.Progress.NONE, "failed");
    original.applyChange(new BackupCommand.Apply(id, 1, end));
    assertThat(StoredBlocks.listBlockIds(original.state)).hasSize(5);

    original.applyChange(new BackupCommand.Apply(id, 2, end));
    assertThat(StoredBlocks.listBlockIds(original.state)).isEmpty();
  }

  @Test
  void restoredStateNeitherSettlesNorCleansUpAnOutsideWriter() {
    long jobId = original.startJob("outside");
    original.applyCommand(
        new Command.SetExternalUse(jobId, 1, new ExternalUse(Map.of(), "/lake/staging")));
    long committingJobId = original.startJob("committing");
    original.applyCommand(
        new Command.SetPendingCommit(
            committingJobId, 1, new PendingCommit("hive", Map.of(), false)));
    original.startOperation(BackupRequest.ofBackup("/backups", 0, false));

    restoreBackup(
        new BackupPart.UnfinishedJobs(
            new Command.FailRestoredJobs(List.of(committingJobId), List.of(jobId))));

    assertThat(restored.state.getJobs().getUnfinishedJobCount()).isZero();
    assertThat(restored.state.getJobs().getJob(committingJobId).outcome().isUncommitted())
        .isFalse();
    assertThat(restored.abandonedDirectories).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A failed restore keeps its job ids and records",
      withExceptions = AssertionError.class)
  void clusterAcceptsAnotherBackupAfterAFailedRestore() {
    String id = restored.startOperation(BackupRequest.ofRestore("/backups", 0, false));
    BackupPart.Summary summary = new BackupPart.Summary(1, 1, 1, "", 0, 0, 0, 0, 1, 100, List.of());
    restored.applyChange(new BackupCommand.Apply(id, 1, new BackupCommand.BeginRestore(summary)));

    restored.applyChange(
        new BackupCommand.Apply(
            id, 1, new BackupCommand.End(BackupOperation.Progress.NONE, "A file is damaged")));

    assertThat(restored.state.getBackups().isClusterUnused()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Each backup asks a worker about every file",
      withExceptions = AssertionError.class)
  void backupChecksNoFileOfThePreviousOne() {
    original.commitChange("t", createTable(), 100);
    String id = original.startOperation(BackupRequest.ofBackup("/backups", 0, false));
    original.applyChange(
        new BackupCommand.Apply(id, 1, new BackupCommand.End(BackupOperation.Progress.NONE, null)));

    original.startOperation(BackupRequest.ofBackup("/backups", 0, false));

    assertThat(original.source.readNextBatch().blockIds()).isEmpty();
  }

  @Test
  void restoreDoesNotBeginAfterAJob() {
    String id = restored.startOperation(BackupRequest.ofRestore("/backups", 0, false));
    restored.commitChange("t", createTable(), 3);

    restored.applyChange(
        new BackupCommand.Apply(
            id,
            1,
            new BackupCommand.BeginRestore(
                new BackupPart.Summary(1, 1, 1, "", 0, 0, 0, 0, 0, 100, List.of()))));
    restored.applyChange(
        new BackupCommand.Apply(
            id,
            1,
            new BackupCommand.FinishRestore(List.of(), NO_JOBS, BackupOperation.Progress.NONE)));

    assertThat(restored.state.getBackups().findRestore()).isNull();
    assertThat(restored.state.getCatalog().findTable("t").totals().fileCount()).isEqualTo(3);
  }
}
