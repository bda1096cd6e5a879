package io.willow.tests.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.StageStatus;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Functions that leak, grow, exit or hang, and nodes that fail under a nondeterministic one. */
class FunctionFaultTest {
  private static final long WORKER_BYTES = 768L << 20;

  @TempDir static Path signalDirectory;

  private static TestCluster cluster;
  private static String definitions;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            "--workers=2",
            "--worker-memory=" + (WORKER_BYTES >> 20) + "m",
            "--worker-cores=2",
            "--allow-user-code",
            "--set=function.read-paths=" + signalDirectory);
    Path jar = ExampleJar.buildJar(cluster.getFilesDirectory().resolve("example.jar"), "1");
    definitions =
        ExampleJar.defineFunctions(
            jar,
            "Allocate",
            "AllocateNative",
            "Remember",
            "Leak",
            "Misbehave",
            "Draw",
            "Await",
            "PrintRaw");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String queryValue(String sql) {
    return cluster.queryRows(definitions + sql).getFirst().getFirst();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          throw => IllegalStateException: bad row 1234
          exit => exit status 7
          sleep => no row within 10 s
          spin => no row within 10 s
          """)
  void failureHasTheFunctionsNameAndStack(String mode, String cause) {
    assertThatThrownBy(
            () ->
                queryValue(
                    "SET willow.function.timeout=10s; SELECT sum(misbehave(id, '%s')) FROM range(2000)"
                        .formatted(mode)))
        .hasMessageContainingAll("misbehave", cause, "Example$Misbehave.evaluate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "future", "malloc"})
  void caughtLackOfNativeMemoryGivesNoWrongResult(String mode) {
    assertThat(queryValue("SELECT allocatenative('%s') FROM range(1)".formatted(mode)))
        .isEqualTo("1");
  }

  @Test
  void outputOnDescriptorOneIsNoPartOfAReply() {
    assertThat(queryValue("SELECT sum(printraw(id)) FROM range(10)")).isEqualTo("45");
  }

  /** Each child has the whole budget, of which it touches little. */
  @Test
  void childrenOfACoordinatorShareOneBudget() throws IOException {
    List<ProcessHandle> coordinators = cluster.listProcesses("coordinator");
    for (int version = 0; version <= coordinators.size(); version++) {
      Path jar = cluster.getFilesDirectory().resolve(version + ".jar");
      cluster.queryRows(
          "SET willow.function.memory=4g; "
              + ExampleJar.defineFunctions(ExampleJar.buildJar(jar, "v" + version), "Length")
              + "DESCRIBE QUERY SELECT length('text')");

      assertThat(coordinators)
          .allSatisfy(
              node ->
                  assertThat(node.children().filter(FunctionFaultTest::hasLargeHeap))
                      .hasSizeLessThanOrEqualTo(1));
    }
  }

  /** Other tests leave children of the default size. */
  private static boolean hasLargeHeap(ProcessHandle child) {
    return child.info().commandLine().orElse("").matches(".* -Xmx([3-9]\\d\\d|\\d{4})m .*");
  }

  /** There are more jobs than workers. */
  @Test
  void jobDoesNotSeeTheStateOfAnEarlierOne() {
    for (String value : List.of("a", "b", "c")) {
      assertThat(queryValue("SELECT remember('%s') FROM range(1)".formatted(value)))
          .isEqualTo(value);
    }
  }

  @Test
  void hangingFunctionLeavesRoomForLaterJobs() {
    String runId =
        cluster.submitJobs(
            List.of(
                definitions
                    + "SET willow.function.timeout=1h; CREATE TABLE hung AS SELECT sum(misbehave(1234 + 0 * id, 'sleep')) AS n FROM range(20000000000)"));
    try {
      TestCluster.waitUntil(
          "the function hangs on every core",
          () -> listStages(runId).stream().anyMatch(stage -> stage.runningTaskCount() >= 4));
      cluster.runJobs(
          "CREATE TABLE later AS SELECT count(DISTINCT id % 100000) AS n FROM range(5000000)");

      assertThat(queryValue("TABLE later")).isEqualTo("100000");
      assertThat(cluster.getClient().getRun(runId, 1).finished()).isFalse();
    } finally {
      cluster.getClient().cancelRun(runId);
    }
  }

  @Test
  @ExpectedToFail("The hanging child has the memory that another one needs")
  void hangingFunctionOfASmallWorkerDelaysNoOtherFunction() {
    assertLaterFunctionRuns(
        "worker",
        ".* -Xmx.*",
        "CREATE TABLE hung AS SELECT misbehave(1234 + id, 'sleep') AS n FROM range(1)");
  }

  @Test
  @ExpectedToFail("The hanging child has the coordinator's whole budget")
  void hangingInitializationOfALargeFunctionDelaysNoOtherFunction() {
    assertLaterFunctionRuns(
        "coordinator",
        ".* -Xmx\\d{4}m .*", // An earlier, small child checks the other definitions.
        "SET willow.function.memory=4g; CREATE TEMPORARY FUNCTION f AS 'Example$HangingConstructor'; CREATE TABLE hung AS SELECT f(1L) AS n");
  }

  /** {@code hangingJob} starts a child of the node with the id {@code idPrefix}. */
  private static void assertLaterFunctionRuns(
      String idPrefix, String commandPattern, String hangingJob) {
    try (TestCluster small =
        TestCluster.start(
            "--coordinators=1",
            "--workers=1",
            "--worker-memory=256m",
            "--worker-cores=2",
            "--allow-user-code",
            "--allow-path=" + cluster.getFilesDirectory())) {
      var _ = small.submitJobs(List.of(definitions + hangingJob));
      ProcessHandle node = small.listProcesses(idPrefix).getFirst();
      TestCluster.waitUntil(
          "the node has a child JVM",
          () ->
              node.children()
                  .anyMatch(
                      child -> child.info().commandLine().orElse("").matches(commandPattern)));

      String runId =
          small.submitJobs(
              List.of(
                  definitions + "CREATE TABLE later AS SELECT printraw(id) AS n FROM range(1)"));

      assertThat(CompletableFuture.supplyAsync(() -> small.awaitRun(runId)))
          .succeedsWithin(Duration.ofSeconds(15));
    }
  }

  @Test
  void workersWithTheirChildrenStayWithinTheirMemory() {
    List<ProcessHandle> workers = cluster.listProcesses("worker");
    String runId =
        cluster.submitJobs(
            Stream.of(
                    "leaked AS SELECT sum(leak(id, false)) AS n FROM range(10000)",
                    "leaked_direct AS SELECT sum(leak(id, true)) AS n FROM range(10000)",
                    "grown AS SELECT sum(allocate(if(id = 777, 300, 0))) AS n FROM range(3000)",
                    "unbounded AS SELECT sum(misbehave(id, 'grow')) AS n FROM range(2000)",
                    "plain AS SELECT count(DISTINCT md5(string(id))) AS n FROM range(12000000)")
                .map(table -> definitions + "CREATE TABLE " + table)
                .toList());
    long peakBytes = 0;
    for (int sample = 0;
        sample % 100 != 0 || !cluster.getClient().getRun(runId, 1).finished();
        sample++) {
      for (ProcessHandle worker : workers) {
        peakBytes = Math.max(peakBytes, measureResidentBytes(worker));
      }
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(peakBytes).isBetween(WORKER_BYTES / 2, WORKER_BYTES);
    assertThat(cluster.listProcesses("worker")).isEqualTo(workers);
    assertThat(cluster.awaitRun(runId).toString()).contains("misbehave", "raise --worker-memory");
    assertThat(cluster.queryRows("FROM leaked, leaked_direct, grown, plain SELECT *"))
        .containsExactly(List.of("49995000", "49995000", "300", "12000000"));
  }

  /** Memory moves between the processes, so this takes the lesser of two readings of each. */
  private static long measureResidentBytes(ProcessHandle worker) {
    List<ProcessHandle> processes = Stream.concat(Stream.of(worker), worker.children()).toList();
    long[] firstReadings =
        processes.stream().mapToLong(FunctionFaultTest::readResidentBytes).toArray();
    return IntStream.range(0, processes.size())
        .mapToLong(index -> Math.min(firstReadings[index], readResidentBytes(processes.get(index))))
        .sum();
  }

  private static long readResidentBytes(ProcessHandle process) {
    try {
      Path directory = Path.of("/proc/" + process.pid());
      // Between vfork and exec, a child reports the memory of its parent.
      return Files.readString(directory.resolve("comm")).startsWith("function-spawn")
          ? 0
          : 4096 * Long.parseLong(Files.readString(directory.resolve("statm")).split(" ")[1]);
    } catch (IOException hasExited) {
      return 0;
    }
  }

  /**
   * One reader of the drawn values has finished and the other waits, when the outputs on a worker
   * are lost. Both must sum the same evaluation.
   */
  @ParameterizedTest
  @ValueSource(strings = {"worker-1", "worker-2", "coordinator worker-1"})
  void retryNeverMixesTwoEvaluations(String killedNodes) throws IOException {
    String name = "sums_" + killedNodes.replaceAll("\\W", "_");
    Path signal = signalDirectory.resolve(name);
    String runId =
        cluster.submitJobs(
            List.of(
                definitions
                    + """
                    CREATE TABLE %s AS WITH d AS (SELECT id, draw(id) AS r FROM range(4000000))
                    SELECT * FROM
                      (SELECT sum(s) AS early, sum(n) AS row_count FROM (SELECT sum(r) s, count(*) n FROM d GROUP BY id %% 10)),
                      (SELECT sum(s) AS late FROM (SELECT sum(if(id %% 1000 = 0, await(r, '%s'), r)) s FROM d GROUP BY id %% 7))
                    """
                        .formatted(name, signal)));
    TestCluster.waitUntil("the early sum is complete", () -> hasOnlyWaitingStage(runId));
    List<ProcessHandle> killed =
        Stream.of(killedNodes.split(" "))
            .flatMap(id -> cluster.listProcesses(id).stream())
            .toList();
    List<ProcessHandle> children = killed.stream().flatMap(ProcessHandle::children).toList();
    killed.forEach(ProcessHandle::destroyForcibly);
    TestCluster.waitUntil(
        "the children have ended with their nodes",
        () ->
            Stream.concat(killed.stream(), children.stream())
                .allMatch(process -> readResidentBytes(process) == 0));
    cluster.runCommand("cluster", "up");
    Files.createFile(signal);

    assertThat(cluster.awaitRun(runId).toString()).doesNotContain("FAILED");
    assertThat(cluster.queryRows("SELECT early - late, row_count FROM " + name))
        .containsExactly(List.of("0", "4000000"));
  }

  private static List<StageStatus> listStages(String runId) {
    String jobId = cluster.getClient().getRun(runId, 1).jobs().getFirst().id();
    return cluster.getClient().getJob(jobId).stages();
  }

  private static boolean hasOnlyWaitingStage(String runId) {
    List<StageStatus> stages = listStages(runId);
    return stages.stream()
            .anyMatch(stage -> stage.plan().contains("await") && stage.runningTaskCount() > 0)
        && stages.stream()
            .anyMatch(
                stage ->
                    !stage.inputStageIds().isEmpty()
                        && stage.taskCount() > 0
                        && stage.finishedTaskCount() == stage.taskCount());
  }
}
