package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.tests.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResidentLimitTest {
  @AutoClose static TestCluster cluster;
  private static List<ProcessHandle> workers;
  private static JobStatus wideJob;

  /** The resident heap stands for a JVM that no trimming can shrink, as after many class loads. */
  @BeforeAll
  static void runJobWhoseMinimumDoesNotFitBesideTheJvm() {
    cluster =
        startCluster("--workers=1", "--worker-jvm-options=-Xms112m -Xmx112m -XX:+AlwaysPreTouch");
    workers = cluster.listProcesses("worker");
    String runId =
        cluster.submitJobs(
            List.of(
                """
                CREATE TABLE wide AS SELECT a, upper(a) AS b, reverse(a) AS c, concat(a, 'x') AS d, concat('x', a) AS e
                FROM (SELECT concat(repeat('abc def,10 ', 760000), id) AS a FROM range(40))"""));
    wideJob = cluster.awaitRun(runId).jobs().getFirst();
  }

  @Test
  void workerReplacesItsJvmWhenAMinimumDoesNotFitBesideIt() {
    assertThat(wideJob.error())
        .contains("while it ran alone", "of a limit of 256 MB", "--worker-memory");
    assertThat(cluster.listProcesses("worker")).isEqualTo(workers);
    cluster.queryRows(SmallClusters.CREATE_TABLE);
    assertThat(cluster.queryRows(SmallClusters.SUM_QUERY)).isEqualTo(SmallClusters.EXPECTED_SUM);
  }

  @Test
  @ExpectedToFail("Admission cannot know the width of computed rows or the later size of the JVM")
  void jobIsRefusedOrCommitsWithoutLosingItsTasks() {
    assertThat(wideJob.state()).isIn(JobState.REFUSED, JobState.COMMITTED);
  }
}
