package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.listFiles;
import static io.willow.tests.recovery.SmallClusters.listNodeProcesses;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts and stops nodes whose disks are omitted, retired, unmounted or hung. */
class LauncherDiskTest {
  private static final String RETIREMENT_REFUSAL = "that no remaining disk of this host has";

  @TempDir Path directory;

  @Test
  void diskListThatOmitsTableFilesIsRefused() {
    try (TestCluster cluster = startCluster("--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      assertRefused(
          cluster.tryCommand("cluster", "up", "--data-dir", directory.resolve("b")),
          "omits " + directory.resolve("a"));
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void diskIsRetiredOnlyOnceItsFilesHaveOtherCopies() throws IOException {
    Path retired = directory.resolve("a");
    Path remaining = directory.resolve("b");
    try (TestCluster cluster = startCluster("--workers=1", "--data-dir=" + retired)) {
      cluster.queryRows(CREATE_TABLE);
      saveDataDirectory(cluster, remaining);

      assertRefused(cluster.tryCommand("cluster", "restart-node", "worker-1"), RETIREMENT_REFUSAL);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
      cluster.runCommand("cluster", "down");
      assertRefused(cluster.tryCommand("cluster", "up"), RETIREMENT_REFUSAL);

      cluster.runCommand(
          "cluster", "up", "--workers=2", "--data-dir", retired, "--data-dir", remaining);
      TestCluster.waitUntil(
          "the remaining disk has every file",
          () -> listFiles(remaining, "blocks").containsAll(listFiles(retired, "blocks")));
      cluster.runCommand("cluster", "down");
      saveDataDirectory(cluster, remaining);
      cluster.runCommand("cluster", "up");
      ClusterDirectory.deleteTree(retired);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void copiesOnTheRetiredDiskDoNotCountAndARenameGivesThemUp() throws IOException {
    Path retired = directory.resolve("a");
    try (TestCluster cluster = startCluster("--workers=2", "--data-dir=" + retired)) {
      cluster.queryRows(CREATE_TABLE);
      saveDataDirectory(cluster, directory.resolve("b"));
      assertRefused(cluster.tryCommand("cluster", "restart-node", "worker-1"), RETIREMENT_REFUSAL);

      cluster.runCommand("cluster", "stop-node", "worker-1");
      Files.move(retired.resolve("worker-1"), retired.resolve("former"));
      cluster.runCommand("cluster", "up");

      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void removedDiskWhoseListingHangsDoesNotPreventAStart() throws IOException {
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      saveDataDirectory(cluster, directory.resolve("b"));
      // A device that hangs needs root, so this replaces the program that reads it.
      Path program =
          Files.writeString(
              directory.resolve("ls"),
              "#!/bin/sh\ncase \"$*\" in */blocks/) exec sleep 600;; esac\nexec /bin/ls \"$@\"\n");
      assertThat(program.toFile().setExecutable(true)).isTrue();
      ProcessBuilder start =
          new ProcessBuilder(TestCluster.HOME.resolve("bin/willow").toString(), "cluster", "up");
      start.environment().put("PATH", directory + ":" + System.getenv("PATH"));
      start.environment().put("WILLOW_CLUSTER", cluster.getDirectory().toString());
      start.environment().put("WILLOW_SKIP_BUILD", "1");

      TestCluster.CommandResult result = cluster.runProcess(start);

      assertThat(result.errors()).contains("blocks did not answer");
      assertThat(result.exitCode()).isZero();
    }
  }

  private static void saveDataDirectory(TestCluster cluster, Path disk) throws IOException {
    Path file = cluster.getDirectory().resolve("willow.properties");
    Files.writeString(
        file,
        Files.readString(file).replaceAll("(?m)^data-dir=.*$", "") + "data-dir=" + disk + "\n");
  }

  @Test
  void secondSettingsLineAddsADiskAndALinkAddsNone() throws IOException {
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("a"));
      Files.writeString(
          cluster.getDirectory().resolve("willow.properties"),
          "data-dir=%s\ndata-dir=%s\n".formatted(link, directory.resolve("b")),
          StandardOpenOption.APPEND);

      cluster.runCommand("cluster", "restart-node", "worker-1");

      assertThat(directory.resolve("b/worker-1/blocks")).isDirectory();
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void diskThatIsNotMountedStaysOutOfUse() throws IOException {
    Path disk = directory.toRealPath().resolve("a");
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + disk, "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "down");
      // Mounting needs root, so this sets up what an earlier start and an unmount would leave.
      Files.writeString(cluster.getDirectory().resolve("mount-points"), disk + "=" + disk);
      Path content = Files.move(disk.resolve("worker-1"), directory.resolve("unmounted"));
      cluster.runCommand("cluster", "up");
      cluster.queryRows(CREATE_TABLE);
      assertThat(disk).isEmptyDirectory();
      assertThat(cluster.runCommand("cluster", "status")).contains("no longer mounted");

      Files.move(content, disk.resolve("worker-1"));
      TestCluster.waitUntil(
          "the disk returns",
          () -> cluster.runCommand("cluster", "status").contains("in use again"));
    }
  }

  @Test
  void spillFileThatCannotBeDeletedPreventsNoRestart() throws IOException {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("a"),
            "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      // Directories in place of these files fail the deletion and the probe, also for root.
      Path disk = directory.resolve("a/worker-1");
      Files.createDirectories(disk.resolve("spill/pages.spill/entry"));
      Files.delete(disk.resolve("probe"));
      Files.createDirectory(disk.resolve("probe"));
      cluster.runCommand("cluster", "restart-node", "worker-1");
      cluster.queryRows(CREATE_TABLE);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void hungReadOfOneDiskPreventsNoStart() throws Exception {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("a"),
            "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      Path ownerFile = directory.resolve("a/worker-1/cluster-directory");
      Files.delete(ownerFile);
      assertThat(new ProcessBuilder("mkfifo", ownerFile.toString()).start().waitFor()).isZero();
      CompletableFuture<String> restart =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("cluster", "restart-node", "worker-1"));
      try {
        assertThat(restart).succeedsWithin(Duration.ofSeconds(30));
      } finally {
        try (var _ = new RandomAccessFile(ownerFile.toFile(), "rw")) {
          Files.delete(ownerFile);
        }
        restart.join();
      }
    }
  }

  @Test
  void hungSpillDirectoryPreventsNoStop() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1", "--data-dir=" + directory)) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      // Opening a named pipe without a writer blocks.
      Path spill = directory.resolve("worker-1/spill");
      Files.delete(spill);
      assertThat(new ProcessBuilder("mkfifo", spill.toString()).start().waitFor()).isZero();
      try {
        cluster.runCommand("cluster", "down");
      } finally {
        Files.delete(spill);
      }
      assertThat(listNodeProcesses(cluster.getDirectory(), "")).isEmpty();
    }
  }

  @Test
  void hungDiskDoesNotPreventAStart() throws Exception {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("healthy"),
            "--data-dir=" + directory.resolve("hung"))) {
      cluster.runCommand("cluster", "down");
      // Opening a named pipe without a reader blocks.
      Path probeFile = directory.resolve("hung/worker-1/probe");
      Files.delete(probeFile);
      assertThat(new ProcessBuilder("mkfifo", probeFile.toString()).start().waitFor()).isZero();

      cluster.runCommand("cluster", "up");

      assertThat(cluster.queryRows("SELECT count(*) FROM range(3)")).containsExactly(List.of("3"));
      assertThat(cluster.runCommand("cluster", "status")).contains("did not complete a write");
    }
  }
}
