package io.willow.bench.controlplane;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.Json;
import io.willow.api.NodeStatus;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.api.StageStatus;
import io.willow.api.TableSource;
import io.willow.client.ClusterAddress;
import io.willow.client.WillowClient;
import io.willow.memory.MemoryConfig;
import io.willow.rpc.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drives real coordinators with stub workers; see docs/control-plane.md. Prints JSON lines. */
@CommandLine.Command(
    name = "bin/bench control-plane",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class ControlPlaneBenchmark implements Callable<Integer> {
  private static final int INTERVAL_SECONDS = 10;

  /** Until then the first jobs are being planned, so a free slot may have no runnable task. */
  private static final int WARM_UP_SECONDS = 20;

  private static final int JOBS_PER_RUN = 1_000;
  private static final int MAX_QUEUED_RUNS = 20;
  private static final int NIGHT_RACK_COUNT = 10;
  private static final String WIDE_JOB =
      """
      CREATE TABLE t%d AS
      WITH doubled AS (SELECT * FROM events UNION ALL SELECT * FROM events)
      SELECT url, MAX(user_agent) AS a, MAX(event_id) AS e, MAX(user_id) AS u, SUM(score) AS s
      FROM (SELECT * FROM doubled UNION ALL SELECT * FROM doubled UNION ALL SELECT * FROM doubled)
      GROUP BY url
      """;

  /**
   * What is measured: task starts with all slots full, commits of small jobs, one wide shuffle,
   * copies of the nightly jobs on a host for each worker, or how many cores those jobs keep busy.
   */
  private enum Scenario {
    TASKS,
    COMMITS,
    WIDE,
    NIGHT,
    CORES
  }

  @Parameters(description = "${COMPLETION-CANDIDATES}")
  private Scenario scenario;

  @Option(
      names = "--cluster",
      required = true,
      description = "A disposable cluster without workers")
  private Path clusterDirectory;

  @Option(names = "--workload", required = true, description = "The nightly workload's directory")
  private Path workloadDirectory;

  @Option(names = "--workers", defaultValue = "1000")
  private int workerCount;

  @Option(names = "--running-tasks", defaultValue = "105000")
  private int runningTaskCount;

  @Option(
      names = "--starts-per-second",
      defaultValue = "5500",
      description = "Sets the task duration")
  private int startsPerSecond;

  @Option(names = "--jobs", defaultValue = "25000")
  private int jobCount;

  @Option(names = "--seconds", defaultValue = "70")
  private int durationSeconds;

  @Option(names = "--worker-cores", defaultValue = "48", description = "For CORES")
  private int workerCoreCount;

  @Option(names = "--task-millis", defaultValue = "1000", description = "For CORES: the mean")
  private int meanTaskMillis;

  @Option(
      names = "--kill-leader-after",
      paramLabel = "SECONDS",
      description = "For CORES. The leader must run on this host")
  private int failoverSeconds;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ControlPlaneBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    WillowClient client =
        new WillowClient(ClusterAddress.resolve(clusterDirectory.toString(), null));
    NodeConfig config =
        NodeConfig.load(clusterDirectory.resolve("nodes", "coordinator-1", "node.properties"));
    for (String table : List.of("events", "pages", "sessions", "orders", "users", "countries")) {
      client.attachTable(
          new TableSource(
              UUID.randomUUID().toString(),
              table,
              workloadDirectory.resolve("tables", table).toAbsolutePath().toString(),
              Map.of(),
              true));
    }
    // Each coordinator fills every slot, and a stub runs all the tasks that it is sent.
    int slotCount = Math.ceilDiv(runningTaskCount, workerCount * config.coordinators().size());
    long taskMillis =
        switch (scenario) {
          case COMMITS -> 0;
          case CORES -> meanTaskMillis;
          case TASKS, WIDE, NIGHT -> 1_000L * runningTaskCount / startsPerSecond;
        };
    StubFleet.WorkerSize size =
        switch (scenario) {
          case WIDE -> new StubFleet.WorkerSize(48, slotCount, 120L << 30);
          case NIGHT -> new StubFleet.WorkerSize(4, slotCount, 10L << 30);
          case CORES ->
              new StubFleet.WorkerSize(
                  workerCoreCount,
                  MemoryConfig.DEFAULT_SLOTS_PER_CORE * workerCoreCount,
                  workerCoreCount * (5L << 29),
                  workerCoreCount);
          case TASKS, COMMITS -> new StubFleet.WorkerSize(4, slotCount, 1L << 30);
        };
    int rackCount = scenario == Scenario.NIGHT || scenario == Scenario.CORES ? NIGHT_RACK_COUNT : 0;
    try (StubFleet fleet = new StubFleet(config, workerCount, rackCount, size, taskMillis)) {
      switch (scenario) {
        case TASKS -> measureTaskStarts(client, fleet);
        case COMMITS -> measureCommits(client);
        case WIDE -> measureWideShuffle(client);
        case NIGHT -> measureNight(client);
        case CORES -> measureBusyCores(client, fleet);
      }
    }
    return 0;
  }

  /** With a task limit of 1 MB, each of the 16,384 splits of each range is one map task. */
  private static void measureWideShuffle(WillowClient client) {
    String scans =
        String.join(" UNION ALL ", Collections.nCopies(7, "SELECT id FROM range(2147483648)"));
    String runId =
        submitJobs(
            client,
            0,
            1,
            "CREATE TABLE w%d AS SELECT max(n) AS n FROM (SELECT count(*) OVER (PARTITION BY id) AS n FROM ("
                + scans
                + "))");
    RunReport report;
    do {
      report = client.getRun(runId, 5_000);
    } while (!report.finished());
    printLine(
        Map.of(
            "state", Json.formatEnum(report.jobs().getFirst().state()),
            "seconds", report.seconds(),
            "task_counts",
                client.getJob("w0").stages().stream().map(StageStatus::taskCount).toList()));
  }

  /** Omits the jobs that read another's output, because a stub's files have no footers. */
  private List<String> readIndependentQueries() throws IOException {
    Map<String, String> queries = new TreeMap<>();
    try (Stream<Path> files = Files.list(workloadDirectory.resolve("jobs"))) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString().replace(".sql", "");
        queries.put(name, Files.readString(file).replace("CREATE TABLE " + name, ""));
      }
    }
    return queries.values().stream()
        .filter(query -> queries.keySet().stream().noneMatch(query::contains))
        .toList();
  }

  private RunRequest createNight() throws IOException {
    List<String> queries = readIndependentQueries();
    List<RunRequest.JobSource> jobs = new ArrayList<>();
    for (int index = 0; index < jobCount; index++) {
      String query = queries.get(index % queries.size());
      jobs.add(new RunRequest.JobSource("n" + index, "CREATE OR REPLACE TABLE n" + index + query));
    }
    return new RunRequest(UUID.randomUUID().toString(), jobs, 0, 0, Map.of());
  }

  /** Prints, for each interval, the fraction of the cores that ran a task, and its cost. */
  private void measureBusyCores(WillowClient client, StubFleet fleet)
      throws IOException, InterruptedException {
    List<NodeStatus> coordinators = listCoordinators(client);
    RunRequest night = createNight();
    client.submitRun(night);
    for (int seconds = 0; seconds < durationSeconds; seconds += INTERVAL_SECONDS) {
      if (failoverSeconds > 0 && seconds >= failoverSeconds) {
        failoverSeconds = 0;
        listCoordinators(client).stream()
            .filter(NodeStatus::leader)
            .flatMap(leader -> ProcessHandle.of(leader.pid()).stream())
            .forEach(ProcessHandle::destroyForcibly);
      }
      Map<String, Long> startMillis = readCpuMillis(coordinators);
      long startNanos = System.nanoTime();
      fleet.endInterval();
      long startTaskMillis = fleet.getFinishedTaskMillis();
      Thread.sleep(Duration.ofSeconds(INTERVAL_SECONDS));
      double taskSeconds = (fleet.getFinishedTaskMillis() - startTaskMillis) / 1e3;
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      long startCount = fleet.endInterval().startCount();
      Map<String, Long> cpuMillis = readCpuMillis(coordinators);
      cpuMillis.replaceAll((id, millis) -> millis - startMillis.getOrDefault(id, 0L));
      long totalMillis = cpuMillis.values().stream().mapToLong(Long::longValue).sum();
      printLine(
          Map.of(
              "seconds", seconds + INTERVAL_SECONDS,
              "busy_percent",
                  Math.round(100 * taskSeconds / elapsedSeconds / workerCount / workerCoreCount),
              "starts_per_second", Math.round(startCount / elapsedSeconds),
              "cpu_micros_per_task", 1_000 * totalMillis / Math.max(1, startCount),
              "cpu_millis", cpuMillis.values()));
    }
    List<JobStatus> committedJobs =
        client.getRun(night.id(), 0).jobs().stream()
            .filter(job -> job.state() == JobState.COMMITTED)
            .toList();
    printLine(
        Map.of(
            "committed_jobs", committedJobs.size(),
            "their_tasks", committedJobs.stream().mapToLong(JobStatus::startedTaskCount).sum()));
  }

  private void measureNight(WillowClient client) throws IOException {
    RunRequest night = createNight();
    String runId = night.id();
    Map<String, Long> startMillis = readCpuMillis(listCoordinators(client));
    client.submitRun(night);
    RunReport report;
    do {
      report = client.getRun(runId, 10_000);
    } while (!report.finished());
    Map<String, Long> cpuMillis = readCpuMillis(listCoordinators(client));
    cpuMillis.replaceAll((id, millis) -> millis - startMillis.getOrDefault(id, 0L));
    printLine(
        Map.of(
            "committed_jobs",
            report.jobs().stream().filter(job -> job.state() == JobState.COMMITTED).count(),
            "started_tasks",
            report.jobs().stream().mapToLong(JobStatus::startedTaskCount).sum(),
            "seconds",
            report.seconds(),
            "cpu_millis",
            cpuMillis));
  }

  private static List<NodeStatus> listCoordinators(WillowClient client) {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.role() == NodeStatus.Role.COORDINATOR)
        .toList();
  }

  /** Returns the CPU time of each node that runs on this host, by its id. */
  private static Map<String, Long> readCpuMillis(List<NodeStatus> nodes) {
    Map<String, Long> cpuMillis = new TreeMap<>();
    for (NodeStatus node : nodes) {
      ProcessHandle.of(node.pid())
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(duration -> cpuMillis.put(node.id(), duration.toMillis()));
    }
    return cpuMillis;
  }

  private void measureTaskStarts(WillowClient client, StubFleet fleet) throws InterruptedException {
    String runId = submitJobs(client, 0, jobCount, WIDE_JOB);
    List<StubFleet.Interval> warmIntervals = new ArrayList<>();
    for (int seconds = INTERVAL_SECONDS; seconds <= durationSeconds; seconds += INTERVAL_SECONDS) {
      long startNanos = System.nanoTime();
      fleet.endInterval();
      Thread.sleep(Duration.ofSeconds(INTERVAL_SECONDS));
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      StubFleet.Interval interval = fleet.endInterval();
      if (seconds > WARM_UP_SECONDS) {
        warmIntervals.add(interval);
      }
      printLine(
          Map.of(
              "seconds",
              seconds,
              "running_tasks",
              fleet.countRunningTasks(),
              "starts_per_second",
              Math.round(interval.startCount() / elapsedSeconds),
              "refill_p50_ms",
              interval.getRefillMillis(0.5),
              "refill_p99_ms",
              interval.getRefillMillis(0.99)));
    }
    StubFleet.Interval total = StubFleet.Interval.mergeIntervals(warmIntervals);
    printLine(
        Map.of(
            "total_starts",
            total.startCount(),
            "total_refill_p50_ms",
            total.getRefillMillis(0.5),
            "total_refill_p99_ms",
            total.getRefillMillis(0.99)));
    printLine(
        client.getRun(runId, 0).jobs().stream()
            .collect(
                Collectors.groupingBy(
                    job -> Json.formatEnum(job.state()) + "_jobs", Collectors.counting())));
  }

  private void measureCommits(WillowClient client) {
    long startNanos = System.nanoTime();
    Queue<String> runIds = new ArrayDeque<>();
    long committedCount = 0;
    for (int submitted = 0; submitted < jobCount || !runIds.isEmpty(); ) {
      if (submitted < jobCount && runIds.size() < MAX_QUEUED_RUNS) {
        runIds.add(
            submitJobs(
                client,
                submitted,
                Math.min(JOBS_PER_RUN, jobCount - submitted),
                "CREATE OR REPLACE TABLE s%d AS SELECT category, COUNT(*) AS n FROM pages GROUP BY"
                    + " category"));
        submitted += JOBS_PER_RUN;
        continue;
      }
      RunReport report = client.getRun(runIds.element(), 5_000);
      if (report.finished()) {
        runIds.remove();
        committedCount +=
            report.jobs().stream().filter(job -> job.state() == JobState.COMMITTED).count();
      }
    }
    printLine(
        Map.of(
            "committed_jobs",
            committedCount,
            "commits_per_second",
            Math.round(committedCount * 1e9 / (System.nanoTime() - startNanos))));
  }

  private static String submitJobs(
      WillowClient client, int firstIndex, int count, String template) {
    String runId = UUID.randomUUID().toString();
    client.submitRun(
        new RunRequest(
            runId,
            IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(
                    index -> new RunRequest.JobSource("job" + index, template.formatted(index)))
                .toList(),
            0,
            0,
            Map.of()));
    return runId;
  }

  private static void printLine(Map<String, ?> values) {
    System.out.println(Json.GSON.toJson(new TreeMap<>(values)));
  }
}
