package io.willow.coordinator.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Schema;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.preparation.SplitList;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The jobs of {@code bench/scaling/tenant_night.py} as sizes and CPU times. Each tenant has its own
 * tables and the 60 jobs in {@code nightly-stages.csv}, which is from a run report at scale 0.25.
 */
final class TenantWorkload {
  private static final double RECORDED_SCALE = 0.25;

  /** The report is from an overloaded machine. Real hosts took this fraction of its CPU times. */
  private static final double CPU_FACTOR = 0.4;

  private static final int DAY_COUNT = 14;
  private static final Set<String> DAILY_TABLES = Set.of("events", "sessions", "orders");
  private static final long IMPORT_TASK_BYTES = 512 << 20;
  private static final long MAX_FILE_BYTES = 48 << 20;
  private static final long SPLIT_BYTES = 2 << 20;

  /** The stored size of each input table at the recorded scale. */
  private static final Map<String, Long> TABLE_BYTES =
      Map.of(
          "events", 697L << 20,
          "sessions", 12L << 20,
          "orders", 10L << 20,
          "users", 14L << 20,
          "pages", 134L << 10,
          "countries", 1L << 10);

  /**
   * The totals of a stage's tasks.
   *
   * @param inputBytes the decoded size of its scans and partitioned exchanges
   * @param hotFraction the fraction of the output that has one key
   */
  record Stage(
      PreparedStage.Output output,
      String table,
      long scanBytes,
      long inputBytes,
      long outputBytes,
      long encodedBytes,
      double hotFraction,
      double cpuMillis,
      List<PreparedStage.Exchange> exchanges) {}

  private final int tenantCount;
  private final double factor;
  private final Map<String, List<Stage>> stagesByName = new LinkedHashMap<>();
  private final List<String> jobNames;
  private final Map<Long, List<Stage>> stagesByJobId = new HashMap<>();

  TenantWorkload(int tenantCount, double scale) {
    this.tenantCount = tenantCount;
    factor = scale / RECORDED_SCALE;
    try (InputStream input = TenantWorkload.class.getResourceAsStream("nightly-stages.csv")) {
      new String(input.readAllBytes(), UTF_8).lines().skip(1).forEach(this::parseStage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    jobNames = List.copyOf(stagesByName.keySet());
    TABLE_BYTES.forEach((name, bytes) -> addImport(name, (long) (bytes * factor)));
  }

  private void parseStage(String line) {
    String[] fields = line.split(",", -1);
    List<Stage> stages = stagesByName.computeIfAbsent(fields[0], _ -> new ArrayList<>());
    long scanBytes = scaleKilobytes(fields[4]);
    long inputBytes = scanBytes;
    List<PreparedStage.Exchange> exchanges = new ArrayList<>();
    for (String exchange : fields[9].isEmpty() ? new String[0] : fields[9].split(" ", -1)) {
      String[] parts = exchange.split(":", -1);
      int stageId = Integer.parseInt(parts[0]);
      boolean isBroadcast = parts[1].equals("BROADCAST");
      exchanges.add(
          new PreparedStage.Exchange(
              1 + exchanges.size(),
              stageId,
              isBroadcast,
              isBroadcast ? Divisibility.NONE : Divisibility.valueOf(parts[1])));
      inputBytes += isBroadcast ? 0 : stages.get(stageId).outputBytes();
    }
    stages.add(
        new Stage(
            PreparedStage.Output.valueOf(fields[2]),
            fields[3],
            scanBytes,
            inputBytes,
            scaleKilobytes(fields[5]),
            scaleKilobytes(fields[6]),
            Double.parseDouble(fields[7]),
            Double.parseDouble(fields[8]) * factor * CPU_FACTOR,
            exchanges));
  }

  private long scaleKilobytes(String text) {
    return (long) (Math.max(1, Long.parseLong(text)) * 1024 * factor);
  }

  /** Each task of an import writes one file. */
  private void addImport(String name, long bytes) {
    int dayCount = DAILY_TABLES.contains(name) ? DAY_COUNT : 1;
    long inputBytes = dayCount * Math.ceilDiv(bytes / dayCount, MAX_FILE_BYTES) * IMPORT_TASK_BYTES;
    stagesByName.put(
        name,
        List.of(
            new Stage(
                PreparedStage.Output.TABLE,
                "",
                inputBytes,
                inputBytes,
                bytes,
                bytes,
                0,
                bytes / 20e3,
                List.of())));
  }

  List<JobSpec> listImports() {
    return listSpecs(TABLE_BYTES.keySet().stream().sorted().toList());
  }

  List<JobSpec> listJobs() {
    return listSpecs(jobNames);
  }

  private List<JobSpec> listSpecs(List<String> names) {
    List<JobSpec> specs = new ArrayList<>();
    for (int tenant = 0; tenant < tenantCount; tenant++) {
      String prefix = "t" + tenant + "_";
      for (String name : names) {
        specs.add(
            new JobSpec(
                prefix + name,
                new JobSpec.Sql(name),
                prefix + name,
                listInputs(name).stream().map(input -> prefix + input).toList(),
                estimateDownstreamBytes(name)));
      }
    }
    return specs;
  }

  private List<String> listInputs(String name) {
    return stagesByName.get(name).stream()
        .map(Stage::table)
        .filter(table -> !table.isEmpty())
        .distinct()
        .toList();
  }

  private long estimateDownstreamBytes(String name) {
    return jobNames.stream()
        .filter(other -> listInputs(other).contains(name))
        .mapToLong(other -> estimateInputBytes(other) + estimateDownstreamBytes(other))
        .max()
        .orElse(0);
  }

  /** As at a submission, a table that the run creates is assumed to be as large as its inputs. */
  private long estimateInputBytes(String name) {
    return TABLE_BYTES.containsKey(name)
        ? stagesByName.get(name).getFirst().outputBytes()
        : listInputs(name).stream().mapToLong(this::estimateInputBytes).sum();
  }

  Stage getStage(TaskAttemptId attempt) {
    return getStage(attempt.jobId(), attempt.stageId());
  }

  Stage getStage(long jobId, int stageId) {
    return stagesByJobId.get(jobId).get(stageId);
  }

  PreparedJob prepareJob(JobPreparer.Request request) {
    String name = request.job().spec().describeStatement();
    List<Stage> stages = stagesByName.get(name);
    stagesByJobId.put(request.job().id(), stages);
    return new PreparedJob(
        request.job().id(),
        IntStream.range(0, stages.size())
            .mapToObj(id -> prepareStage(request, id, stages.get(id)))
            .toList(),
        List.of(),
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of())),
        null,
        ExternalUse.NONE,
        new PreparedJob.NoResult());
  }

  private static PreparedStage prepareStage(JobPreparer.Request request, int id, Stage stage) {
    String name = request.job().spec().describeStatement();
    List<PreparedStage.Scan> scans =
        stage.table().isEmpty() && !TABLE_BYTES.containsKey(name)
            ? List.of()
            : List.of(
                new PreparedStage.Scan(
                    0, SplitList.collect(listSplits(request, stage).iterator())));
    return new PreparedStage(
        id,
        new byte[0],
        name + "#" + id,
        stage.output(),
        scans,
        stage.exchanges(),
        List.of(List.of()),
        _ -> 1 << 20,
        false,
        false,
        stage.hotFraction() == 0 && name.startsWith("user_visits"),
        null);
  }

  private static List<ScanSplit> listSplits(JobPreparer.Request request, Stage stage) {
    if (stage.table().isEmpty()) {
      return IntStream.range(0, (int) (stage.scanBytes() / IMPORT_TASK_BYTES))
          .mapToObj(index -> ScanSplit.ofFile(new DataFile("" + index, IMPORT_TASK_BYTES, "")))
          .toList();
    }
    String name = request.job().spec().name();
    List<DataFile> files =
        request
            .tables()
            .get(name.substring(0, name.indexOf('_') + 1) + stage.table())
            .streamBlocks()
            .map(block -> new DataFile(block.id().toLocation(), block.sizeBytes(), ""))
            .toList();
    if (DAILY_TABLES.contains(stage.table())) {
      int[] days =
          Arrays.stream(name.substring(name.length() - 5).split("_", -1))
              .mapToInt(Integer::parseInt)
              .toArray();
      int filesPerDay = files.size() / DAY_COUNT;
      files = files.subList((days[0] - 1) * filesPerDay, days[1] * filesPerDay);
    }
    double decodedFactor =
        (double) stage.scanBytes() / files.stream().mapToLong(DataFile::length).sum();
    List<ScanSplit> splits = new ArrayList<>();
    for (DataFile file : files) {
      for (long offset = 0; offset < file.length(); offset += SPLIT_BYTES) {
        long length = Math.min(SPLIT_BYTES, file.length() - offset);
        splits.add(
            new ScanSplit(
                file,
                FileFormat.PARQUET,
                offset,
                length,
                Map.of(),
                1,
                (long) (length * decodedFactor),
                0));
      }
    }
    return splits;
  }
}
