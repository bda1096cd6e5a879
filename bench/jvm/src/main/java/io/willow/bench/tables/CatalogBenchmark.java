package io.willow.bench.tables;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.RocksStore;
import io.willow.coordinator.raft.AttachmentStore;
import io.willow.coordinator.raft.RaftNode;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Commits ten files to each of many tables for many days, in one replica's state without Raft. It
 * reports the heap, the snapshots, a restart, and the reading and replacement of one day.
 */
public final class CatalogBenchmark {
  private static final int FILES_PER_COMMIT = 10;
  private static final int WORKER_COUNT = 400;
  private static final int REPORT_COUNT = 10;

  private final SplittableRandom random = new SplittableRandom();
  private final AttachmentStore attachments;
  private final DiskStore.Options options;
  private ClusterState state;
  private long sequence;

  private CatalogBenchmark(Path directory) throws IOException {
    attachments =
        new AttachmentStore(
            new RaftNode.Options(
                "a", List.of("a", "b"), directory, 1, RaftNode.StartMode.BOOTSTRAP));
    Files.createDirectories(attachments.getPath(""));
    options =
        new DiskStore.Options(
            RocksStore.createOpener(directory.resolve("store"), attachments, _ -> {}), 8 << 20);
    state = new ClusterState(new StateListener() {}, BlobReader.NONE, options);
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      throw new IllegalArgumentException("usage: catalog EMPTY_DIRECTORY TABLE_COUNT DAY_COUNT");
    }
    new CatalogBenchmark(Path.of(arguments[0]))
        .measureCatalog(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
  }

  private void measureCatalog(int tableCount, int dayCount) throws IOException {
    Set<String> fileIds = new HashSet<>();
    // A table's last page stays cached in this order, which builds the catalog several times
    // faster.
    for (int table = 0; table < tableCount; table++) {
      for (int day = 0; day < dayCount; day++) {
        commitDay(
            table,
            day,
            day == 0
                ? new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of("day")))
                : new CatalogChange.Append());
      }
      if ((table + 1) % Math.ceilDiv(tableCount, REPORT_COUNT) == 0) {
        reportSize((table + 1L) * dayCount, fileIds);
      }
    }
    byte[] snapshot = StateCodec.SNAPSHOT.encode(state.createSnapshot());
    long startNanos = System.nanoTime();
    ClusterState.Snapshot decoded = StateCodec.SNAPSHOT.decode(snapshot);
    if (!attachments.tryRepairFiles(
        decoded.catalog().blocks().listStoreFiles().stream().map(DiskStore.File::id).toList())) {
      throw new IOException("A file of the store is corrupt");
    }
    state = new ClusterState(new StateListener() {}, BlobReader.NONE, options);
    state.restoreSnapshot(decoded);
    long restartMillis = (System.nanoTime() - startNanos) / 1_000_000;
    long readNanos = 0;
    long replaceNanos = 0;
    for (int round = 0; round < 100; round++) {
      int table = random.nextInt(tableCount);
      int day = random.nextInt(dayCount);
      startNanos = System.nanoTime();
      long fileCount =
          requireNonNull(state.getCatalog().findTable("t" + table)).segments().stream()
              .filter(segment -> segment.getPartitionValues().equals(createPartition(day)))
              .flatMap(Segment::streamBlocks)
              .toList()
              .size();
      if (fileCount != FILES_PER_COMMIT) {
        throw new IllegalStateException("Day " + day + " has " + fileCount + " files");
      }
      readNanos = Math.max(readNanos, System.nanoTime() - startNanos);
      startNanos = System.nanoTime();
      commitDay(table, day, new CatalogChange.Overwrite(createPartition(day)));
      replaceNanos = Math.max(replaceNanos, System.nanoTime() - startNanos);
    }
    System.out.printf(
        "verify and restore %d ms; slowest of 100: list one day %d ms, replace it %d ms%n",
        restartMillis, readNanos / 1_000_000, replaceNanos / 1_000_000);
  }

  private void reportSize(long commitCount, Set<String> earlierIds) throws IOException {
    ClusterState.Snapshot snapshot = state.createSnapshot();
    int snapshotBytes = StateCodec.SNAPSHOT.encode(snapshot).length;
    long storeBytes = 0;
    long newBytes = 0;
    Set<String> ids = new HashSet<>();
    for (DiskStore.File file : snapshot.catalog().blocks().listStoreFiles()) {
      long bytes = Files.size(attachments.getPath(file.id()));
      storeBytes += bytes;
      newBytes += earlierIds.add(file.id()) ? bytes : 0;
      ids.add(file.id());
    }
    attachments.deleteUnusedFiles(ids);
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    System.out.printf(
        "%,d commits: heap %d MB, snapshot %d MB, store %d MB, of which %d MB are new%n",
        commitCount,
        (runtime.totalMemory() - runtime.freeMemory()) >> 20,
        snapshotBytes >> 20,
        storeBytes >> 20,
        newBytes >> 20);
  }

  private static Map<String, String> createPartition(int day) {
    return Map.of("day", LocalDate.of(2026, 1, 1).plusDays(day).toString());
  }

  private void commitDay(int table, int day, CatalogChange change) {
    long jobId = state.getJobs().getNextJobId();
    List<WrittenBlock> blocks = new ArrayList<>();
    Map<String, String> partition = createPartition(day);
    for (int index = 0; index < FILES_PER_COMMIT; index++) {
      int partner = random.nextInt(WORKER_COUNT);
      blocks.add(
          new WrittenBlock(
              new BlockId(new TaskAttemptId(jobId, 1, index, 1L << 32), 0),
              random.nextInt(1 << 28),
              random.nextInt(1_000_000),
              partition,
              List.of(
                  "worker-" + (partner + random.nextInt(2, WORKER_COUNT)) % WORKER_COUNT,
                  "worker-" + partner,
                  "worker-" + (partner + 1) % WORKER_COUNT)));
    }
    JobSpec job = new JobSpec("job", new JobSpec.Sql(""), "t" + table, List.of(), 0);
    state.applyEntry(
        new LogEntry(
            1,
            ++sequence,
            sequence,
            List.of(
                new Command.SubmitRun(RunSpec.createDefault("auto-" + jobId), List.of(job)),
                new Command.AssignDriver(jobId, 1, 1),
                new Command.EndJob(
                    jobId,
                    1,
                    new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
                    change,
                    blocks))));
  }
}
