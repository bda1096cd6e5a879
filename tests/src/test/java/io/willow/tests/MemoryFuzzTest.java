package io.willow.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P1 and P4 on 256 MB workers while the counts of files, partitions, columns and jobs and the size
 * of groups each vary over three orders of magnitude. A job commits the right rows or is refused
 * before it starts, and no worker exits. {@code -Dwillow.fuzz.seeds=N} sets the number of cases,
 * {@code -Dwillow.fuzz.first-seed=S} replays one, and {@code -Dwillow.fuzz.scale=X} multiplies the
 * work that a case may have.
 */
class MemoryFuzzTest {
  private static final long SCALE = Long.getLong("willow.fuzz.scale", 1);
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*) AS n FROM %1$s",
          "SELECT p, count(*) AS n, max(c0) AS m FROM %1$s GROUP BY p",
          "SELECT count(*) AS n, sum(k) AS s FROM (SELECT DISTINCT * FROM %1$s)",
          "SELECT k, count(DISTINCT c0) AS n, %2$s FROM %1$s GROUP BY k",
          "SELECT k, length(string_agg(c0, ',')) AS n FROM %1$s GROUP BY k",
          "SELECT max(r) AS m, sum(r) AS s FROM (SELECT rank() OVER (PARTITION BY k ORDER BY c0) AS r FROM %1$s)",
          "SELECT count(*) AS n, max(b.m) AS m FROM %1$s a JOIN (SELECT k, min(c0) AS m FROM %1$s GROUP BY k) b ON a.k = b.k",
          "SELECT * FROM %1$s ORDER BY c0, p, k LIMIT 20");

  private record Shape(
      int fileCount, int partitionCount, int columnCount, int jobCount, int groupRowCount) {
    /** Each seed takes one dimension to its limit, and the others as far as the work allows. */
    static Shape draw(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      int[] limits = {(int) (2_000 * SCALE), 1_000, 1_000, 1_000, (int) (300_000 * SCALE)};
      while (true) {
        int[] counts =
            Arrays.stream(limits)
                .map(limit -> (int) Math.pow(limit, random.nextDouble()))
                .toArray();
        counts[(int) (seed % limits.length)] = limits[(int) (seed % limits.length)];
        Shape shape = new Shape(counts[0], counts[1], counts[2], counts[3], counts[4]);
        if (shape.estimateWork() <= 2.5e6 * SCALE) {
          return shape;
        }
      }
    }

    int getFilesPerPartition() {
      return Math.ceilDiv(fileCount, partitionCount);
    }

    int getRowsPerFile() {
      return Math.ceilDiv(2 * groupRowCount, partitionCount * getFilesPerPartition());
    }

    double estimateWork() {
      return (jobCount + 2.0)
          * (partitionCount * getFilesPerPartition() + 2.0)
          * (200 + (getRowsPerFile() + 20.0) * columnCount);
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("willow.fuzz.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("willow.fuzz.seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void jobsCommitOrAreRefusedAndNoWorkerExits(long seed) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    List<ProcessHandle> nodes = cluster.listProcesses("");
    Shape shape = Shape.draw(seed);
    String table = "fuzz_" + seed;
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      createFiles(cluster, oracle, table, shape);
      // The stored copy has a file or more for each partition.
      assertThat(
              cluster
                  .runJobs(
                      "CREATE TABLE %1$s_stored PARTITIONED BY (p) AS SELECT * FROM %1$s"
                          .formatted(table))
                  .jobs())
          .as("%s", shape)
          .allMatch(job -> job.state() == JobState.COMMITTED);
      String aggregates = joinColumns("min(c%1$d) AS m%1$d", shape.columnCount());
      List<String> templates =
          new SplittableRandom(seed)
              .ints(shape.jobCount(), 0, QUERIES.size())
              .mapToObj(QUERIES::get)
              .toList();
      String runId =
          cluster.submitJobs(
              IntStream.range(0, templates.size())
                  .mapToObj(
                      index ->
                          "CREATE TABLE %s_%d AS ".formatted(table, index)
                              + templates
                                  .get(index)
                                  .formatted(
                                      index % 2 == 0 ? table : table + "_stored", aggregates))
                  .toList());
      TestCluster.waitUntil(
          "the run has finished",
          () -> {
            assertThat(nodes).as("%s", shape).allMatch(ProcessHandle::isAlive);
            return cluster.getClient().getRun(runId, 1_000).finished();
          });
      Set<String> checkedCases = new HashSet<>();
      for (var job : cluster.awaitRun(runId).jobs()) {
        int index = Integer.parseInt(job.name().substring(table.length() + 1));
        if (job.state() == JobState.REFUSED && job.startedTaskCount() == 0) {
          continue;
        }
        assertThat(job.state()).as("%s: %s", shape, job).isEqualTo(JobState.COMMITTED);
        if (checkedCases.add(templates.get(index) + index % 2)) {
          oracle.assertTableMatches(job.name(), templates.get(index).formatted(table, aggregates));
        }
      }
    }
  }

  private static String joinColumns(String template, int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(template::formatted).collect(joining(", "));
  }

  /** Key 0 has half of all rows. Every file is a hard link to one original. */
  private static void createFiles(
      TestCluster cluster, DuckDbOracle oracle, String table, Shape shape)
      throws SQLException, IOException {
    Path original = cluster.getFilesDirectory().resolve(table + ".parquet");
    oracle.executeSql(
        "COPY (SELECT i %% 2 * i AS k, %s FROM range(%d) t(i)) TO '%s'"
            .formatted(
                joinColumns("md5((i + %1$d)::VARCHAR) AS c%1$d", shape.columnCount()),
                shape.getRowsPerFile(),
                original));
    Path directory = cluster.getFilesDirectory().resolve(table);
    for (int partition = 0; partition < shape.partitionCount(); partition++) {
      Path partitionDirectory = Files.createDirectories(directory.resolve("p=" + partition));
      for (int index = 0; index < shape.getFilesPerPartition(); index++) {
        Files.createLink(partitionDirectory.resolve(index + ".parquet"), original);
      }
    }
    oracle.executeSql("CREATE TABLE %s AS FROM '%s/*/*.parquet'".formatted(table, directory));
    cluster.attachTable(table, directory);
  }
}
