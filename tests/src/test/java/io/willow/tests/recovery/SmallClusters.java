package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Starts clusters of one coordinator and small workers, and inspects their directories. */
final class SmallClusters {
  static final String CREATE_TABLE =
      "CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id % 40 AS p FROM range(4000)";
  static final String SUM_QUERY = "SELECT sum(id) FROM t";
  static final List<List<String>> EXPECTED_SUM = List.of(List.of("7998000"));

  private SmallClusters() {}

  static TestCluster startCluster(String... options) {
    return TestCluster.start(
        Stream.concat(
                Stream.of(
                    "--coordinators=1",
                    "--worker-memory=256m",
                    "--worker-cores=1",
                    "--aot-cache=off"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  /**
   * Returns the name of each copy in {@code subdirectory} of the workers' directories on a disk.
   */
  static List<String> listFiles(Path disk, String subdirectory) {
    return Stream.ofNullable(disk.toFile().list())
        .flatMap(Arrays::stream)
        .flatMap(
            worker -> Stream.ofNullable(disk.resolve(worker).resolve(subdirectory).toFile().list()))
        .flatMap(Arrays::stream)
        .sorted()
        .toList();
  }

  /** Returns the names of a table's files. Disks also hold those of abandoned attempts. */
  static List<String> listTableFiles(TestCluster cluster, String table) {
    return cluster.queryRows("SELECT DISTINCT input_file_name() FROM " + table).stream()
        .map(row -> row.getFirst().replaceFirst(".*[:/]", ""))
        .toList();
  }

  /** Returns the elements of {@link #listFiles} that are among {@code files}. */
  static List<String> listCopies(Path disk, String subdirectory, List<String> files) {
    return listFiles(disk, subdirectory).stream().filter(files::contains).toList();
  }

  static void awaitReplication(TestCluster cluster) {
    TestCluster.waitUntil(
        "no file is under-replicated",
        () ->
            Objects.equals(cluster.getClient().getClusterStatus().underReplicatedFileCount(), 0L));
  }

  static Path copyDirectory(TestCluster cluster, Path source, Path target) {
    assertThat(
            cluster
                .runProcess(new ProcessBuilder("cp", "-a", source.toString(), target.toString()))
                .exitCode())
        .isZero();
    return target;
  }

  /** Returns the running processes of the nodes whose id starts with {@code idPrefix}. */
  static List<ProcessHandle> listNodeProcesses(Path clusterDirectory, String idPrefix) {
    String argument = "\0" + clusterDirectory.resolve("nodes") + "/" + idPrefix;
    return ProcessHandle.allProcesses()
        .filter(process -> readCommandLine(process).contains(argument))
        .toList();
  }

  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return "";
    }
  }

  static void assertRefused(TestCluster.CommandResult result, String expectedMessage) {
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitCode()).isNotZero();
  }
}
