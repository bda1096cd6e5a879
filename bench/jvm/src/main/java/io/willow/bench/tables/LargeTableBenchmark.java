package io.willow.bench.tables;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.connector.iceberg.IcebergConnector;
import io.willow.coordinator.ConnectorWiring;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.planning.PlannerSettings;
import io.willow.coordinator.planning.PlanningCrashes;
import io.willow.coordinator.planning.SqlJobPreparer;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SplitPlanner;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.WrittenFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits and plans days of a managed and of an Iceberg table with millions of files. It runs a
 * leader's control plane, planner and connectors in one JVM. The log is encoded but not written,
 * and every data file has the footer of {@code SAMPLE}, a Parquet file with the columns c0 to c10.
 */
public final class LargeTableBenchmark {
  private static final int DAY_COUNT = 365;
  private static final int WARM_UP_DAY_COUNT = 3;
  private static final int WORKER_COUNT = 400;
  private static final int COLUMN_COUNT = 11;
  private static final Schema SCHEMA =
      new Schema(
          Stream.concat(
                  IntStream.range(0, COLUMN_COUNT)
                      .mapToObj(index -> new Field("c" + index, DataType.BIGINT)),
                  Stream.of(new Field("day", DataType.DATE)))
              .toList());

  private final LeaderHarness leader = new LeaderHarness();
  private final SplittableRandom random = new SplittableRandom();
  private final Path directory;
  private final DataFile sample;
  private final int filesPerDay;
  private final SqlJobPreparer preparer;
  private final IcebergConnector iceberg;

  private LargeTableBenchmark(Path samplePath, int fileCount) throws IOException {
    directory = requireNonNull(samplePath.getParent());
    sample = new DataFile(samplePath.toString(), Files.size(samplePath), "");
    filesPerDay = Math.ceilDiv(fileCount, DAY_COUNT);
    ExternalStorage storage = ExternalStorage.ofDirectory(directory);
    FileCatalog footers = new FileCatalog(_ -> storage.open(sample));
    preparer =
        new SqlJobPreparer(
            ConnectorWiring.createCatalogManager(storage, footers, Map.of(), Set::of, _ -> false),
            _ -> Set.of(),
            new PlannerSettings(1, true, Map.of()),
            new PlanningCrashes());
    iceberg = new IcebergConnector(storage, new SplitPlanner(footers), Map.of());
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      throw new IllegalArgumentException("usage: large-table managed|iceberg SAMPLE FILE_COUNT");
    }
    LargeTableBenchmark benchmark =
        new LargeTableBenchmark(
            Path.of(arguments[1]).toAbsolutePath(), Integer.parseInt(arguments[2]));
    benchmark.measureTable(arguments[0].equals("iceberg"));
  }

  private void measureTable(boolean isIceberg) {
    preparer.warmUp().join();
    leader.registerWorkers(WORKER_COUNT);
    createTable(isIceberg);
    BiConsumer<Integer, WriteMode> commitDay =
        isIceberg ? this::commitIcebergDay : this::commitManagedDay;
    IntConsumer appendDay = day -> commitDay.accept(day, new WriteMode.Append());
    printTimes("append, cold JVM", IntStream.range(0, WARM_UP_DAY_COUNT), appendDay);
    printTimes("append one day", IntStream.range(WARM_UP_DAY_COUNT, DAY_COUNT), appendDay);
    printTimes(
        "replace one day",
        random.ints(5, 0, DAY_COUNT),
        day -> commitDay.accept(day, new WriteMode.Overwrite(createPartition(day))));
    printTimes("plan one day", random.ints(9, 0, DAY_COUNT), this::planDay);
    CompletableFuture<?> load =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 8)
                    .forEach(
                        day -> {
                          commitDay.accept(day, new WriteMode.Overwrite(createPartition(day)));
                          planDay(day);
                        }));
    printTimes(
        "SELECT 1 meanwhile",
        IntStream.iterate(0, _ -> !load.isDone(), index -> index),
        _ -> planQuery("SELECT 1"));
    load.join();
    printTimes(
        "snapshot the state",
        IntStream.range(0, 3),
        _ -> StateCodec.SNAPSHOT.encode(leader.call(ClusterState::createSnapshot)));
    long fileCount =
        leader.call(
            state -> requireNonNull(state.getCatalog().findTable("t")).totals().fileCount());
    System.gc();
    System.out.printf(
        "%,d files, %d MB of heap%n",
        fileCount, (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
    printTimes(
        "drop the table",
        IntStream.of(0),
        _ -> leader.endJob(leader.startJob(), new CatalogChange.Drop(), List.of()));
  }

  private void printTimes(String action, IntStream days, IntConsumer operation) {
    leader.takeSlowestTurn();
    long[] millis =
        days.mapToLong(
                day -> {
                  long startNanos = System.nanoTime();
                  operation.accept(day);
                  return (System.nanoTime() - startNanos) / 1_000_000;
                })
            .toArray();
    long firstMillis = millis[0];
    Arrays.sort(millis);
    System.out.printf(
        "%-20s first %5d ms, median %5d ms, maximum %5d ms of %3d; %s%n",
        action,
        firstMillis,
        millis[millis.length / 2],
        millis[millis.length - 1],
        millis.length,
        leader.takeSlowestTurn());
  }

  private static Map<String, String> createPartition(int day) {
    return Map.of("day", LocalDate.of(2026, 1, 1).plusDays(day).toString());
  }

  private static JobContext createJobContext() {
    return new JobContext(UUID.randomUUID().toString(), Instant.now());
  }

  private void createTable(boolean isIceberg) {
    if (isIceberg) {
      TableSpec spec =
          new TableSpec(
              SCHEMA,
              List.of(PartitionField.ofColumn("day")),
              "iceberg",
              directory.resolve("table").toString(),
              Map.of(),
              false);
      leader.commitFiles(iceberg.beginCreate("t", spec, false, createJobContext()), List.of());
    } else {
      leader.endJob(
          leader.startJob(),
          new CatalogChange.Put(new TableDefinition.Managed(SCHEMA, List.of("day"))),
          List.of());
    }
  }

  private void commitManagedDay(int day, WriteMode mode) {
    long jobId = leader.startJob();
    Map<String, String> partition = createPartition(day);
    List<WrittenBlock> blocks = new ArrayList<>();
    for (int index = 0; index < filesPerDay; index++) {
      int worker = random.nextInt(WORKER_COUNT);
      blocks.add(
          new WrittenBlock(
              new BlockId(new TaskAttemptId(jobId, 1, index, 1L << 32), 0),
              sample.length(),
              random.nextInt(1, 1_000_000),
              partition,
              List.of("worker-" + worker, "worker-" + (worker + 1) % WORKER_COUNT)));
    }
    leader.endJob(
        jobId,
        mode instanceof WriteMode.Append
            ? new CatalogChange.Append()
            : new CatalogChange.Overwrite(partition),
        blocks);
  }

  private void commitIcebergDay(int day, WriteMode mode) {
    Map<String, String> partition = createPartition(day);
    List<WrittenFile> files = new ArrayList<>();
    for (int index = 0; index < filesPerDay; index++) {
      List<ColumnMetrics> metrics =
          IntStream.rangeClosed(1, COLUMN_COUNT)
              .mapToObj(
                  id ->
                      new ColumnMetrics(
                          id,
                          random.nextInt(1 << 20),
                          0,
                          random.nextLong(1 << 10),
                          random.nextLong(1 << 10, 1 << 20)))
              .toList();
      files.add(
          new WrittenFile(
              "/" + index + ".parquet",
              sample.length(),
              random.nextInt(1, 1_000_000),
              partition,
              metrics));
    }
    TableRecord record = leader.call(state -> requireNonNull(state.getCatalog().findRecord("t")));
    leader.commitFiles(
        requireNonNull(iceberg.loadTable("t", record, createJobContext())).beginWrite(mode), files);
  }

  private void planDay(int day) {
    String sql =
        "SELECT c0, sum(c1), max(c2) FROM t WHERE day = DATE '%s' GROUP BY c0"
            .formatted(createPartition(day).get("day"));
    PreparedJob prepared = planQuery(sql);
    int splitCount = prepared.stages().getFirst().scans().getFirst().splits().size();
    if (splitCount != filesPerDay) {
      throw new IllegalStateException(
          "Planned " + splitCount + " splits for " + filesPerDay + " files");
    }
  }

  private PreparedJob planQuery(String sql) {
    Job job =
        new Job(
            0, "", new JobSpec("", new JobSpec.Sql(sql), null, List.of("t"), 0), null, null, 0, 0);
    TableVersion table = leader.call(state -> requireNonNull(state.getCatalog().findTable("t")));
    return preparer
        .prepareJob(
            new JobPreparer.Request(
                job,
                RunSpec.createDefault(""),
                Map.of("t", table),
                WORKER_COUNT,
                1L << 30,
                0,
                Map.of()))
        .join();
  }
}
