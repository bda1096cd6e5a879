package io.willow.tests.web;

import static io.willow.tests.web.Browser.getSection;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobDetail;
import io.willow.api.JobStatus;
import io.willow.api.MemoryBudget;
import io.willow.api.NodeStatus;
import io.willow.api.RunRequest;
import io.willow.api.StageStatus;
import io.willow.client.ClusterAddress;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.By;

/** Does an operator's tasks in a browser, over TLS. Later tasks stop nodes of the one cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorTasksTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  /** The window's task for user 777 passes 800,000 rows to an expensive expression. */
  private static final String STRAGGLER =
      "CREATE TABLE straggler AS SELECT max(sha2(repeat(CAST(position AS STRING), 100000), 256)) AS result FROM (SELECT row_number() OVER (PARTITION BY if(id % 5 = 0, id, 777) ORDER BY id) AS position FROM range(1000000))";

  @AutoClose static TestCluster cluster;
  @AutoClose static Browser browser;

  @BeforeAll
  static void runTwoNights() throws Exception {
    cluster = TestCluster.startWithTls(Map.of(), "--worker-memory=256m", "--worker-cores=1");
    for (int night = 1; night <= 2; night++) {
      submitRun(
          "night-" + night,
          0,
          List.of(
              "CREATE OR REPLACE TABLE events AS SELECT id, '"
                  + MARKUP
                  + "' AS `<b>tag</b>` FROM range(1000)",
              "CREATE OR REPLACE TABLE totals AS SELECT sum(hash(a.id, b.id)) AS total FROM events a CROSS JOIN range(20000) b",
              night == 1
                  ? "CREATE TABLE checked AS SELECT 1 AS id"
                  : "CREATE OR REPLACE TABLE checked AS SELECT * FROM absent"));
      cluster.awaitRun("night-" + night);
    }
    try (InputStream certificate =
        Files.newInputStream(cluster.getDirectory().resolve(ClusterAddress.CERTIFICATE_FILE))) {
      byte[] publicKey =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(certificate)
              .getPublicKey()
              .getEncoded();
      browser =
          new Browser(
              Files.readString(cluster.getDirectory().resolve(ClusterAddress.TOKEN_FILE)).strip(),
              "--ignore-certificate-errors-spki-list="
                  + Base64.getEncoder()
                      .encodeToString(MessageDigest.getInstance("SHA-256").digest(publicKey)));
    }
  }

  @Test
  @Order(1)
  void comparesTwoNightsAfterLaterQueries() throws IOException {
    IntStream.range(0, 5).forEach(index -> cluster.queryRows("SELECT " + index));
    openPage(findCoordinator(true), "");
    browser.waitForText(getSection("runs"), "night-1");
    assertThat(browser.driver.getCurrentUrl()).startsWith("https://127.0.0.1");
    assertThat(browser.promptCount).hasPositiveValue();
    assertThat(browser.getText(getSection("runs")))
        .containsPattern("night-2.*\\d{4}-\\d\\d-\\d\\d.* s\\s.*2 committed.*1 failed")
        .doesNotContain("auto-");
    browser.saveScreenshot("overview");

    browser.clickControl("runs", "night-2");
    browser.waitForText(getSection("changes"), "committed → failed");
    assertThat(browser.getText(getSection("changes"))).contains("night-1");
    assertThat(browser.getText(getSection("path")))
        .containsSubsequence("events", "totals")
        .doesNotContain("checked");
    browser.saveScreenshot("run");

    browser.clickControl("path", "events");
    browser.waitForText("main", MARKUP);
    assertThat(browser.getText("main")).contains("Elapsed", "Skew");
    assertThat(browser.countElements("img, b")).isZero();
  }

  @Test
  @Order(1)
  void keepsTheFilterAndOrderAfterGoingBack() {
    openPage(findCoordinator(true), "");
    browser.clickControl("jobs", "CPU");
    browser.driver.findElement(By.id("filter")).sendKeys("totals");
    browser.clickControl("jobs", "totals");
    browser.waitForText("main", "Stage 0");

    browser.driver.executeScript("history.back()");

    browser.waitForText(getSection("jobs"), "CPU ▼");
    assertThat(browser.getText(getSection("jobs"))).contains("1 to 2 of 2");
    assertThat(browser.driver.findElement(By.id("filter")).getDomProperty("value"))
        .isEqualTo("totals");
  }

  @Test
  @Order(1)
  void showsErrorsBesideALongNameAndTheCapOfTheDefaultQueue() {
    submitRun("long", 0, List.of("CREATE TABLE " + "n".repeat(120) + " AS TABLE absent"));
    cluster.awaitRun("long");
    openPage(findCoordinator(true), "");
    browser.waitForText(getSection("jobs"), "n".repeat(120));
    assertThat(
            browser.driver.executeScript(
                "const jobs = document.querySelector(arguments[0]); return jobs.scrollWidth - jobs.clientWidth",
                getSection("jobs")))
        .isEqualTo(0L);

    cluster.runCommand("queue", "set", "default", "--max-cores=64");
    browser.waitForScript("document.querySelector('[data-key=queues]')?.hidden === false");
    cluster.runCommand("queue", "set", "default", "--max-cores=0");
  }

  @Test
  @Order(1)
  void clipsAPredictionFarAboveTheLimit() {
    openPage(findCoordinator(true), "");
    String script =
        """
        const sample = { time_millis: 0, limit_bytes: 1024, granted_bytes: 512, predicted_bytes: 1e6 };
        return import('/timeline.js').then(({ renderWorker }) =>
            renderWorker({ id: 'worker', state: 'up' }, [sample], 1000, {}).textContent);
        """;
    assertThat(browser.driver.executeScript(script)).asString().contains("1.3 KB");
  }

  @Test
  @Order(2)
  void findsAStragglerAndCancelsJobsOfAFullCluster() throws IOException {
    submitRun("slow", 0, List.of(STRAGGLER));
    openPage(findCoordinator(false), "#job/straggler");
    browser.waitForScript(
        "/Slowest running task: \\d+ on worker-\\d.*CPU (?!0.0 s)/.test(document.body.innerText)");
    browser.waitForText("main", "Hot key from stage");
    assertThat(browser.getText("main"))
        .containsPattern("Hot key from stage \\d: 777, in about [78]\\d% of the rows");
    browser.saveScreenshot("straggler");
    JobDetail detail = cluster.getClient().getJob("straggler");
    assertThat(detail.status().cpuSeconds())
        .isGreaterThan(detail.stages().stream().mapToDouble(StageStatus::cpuSeconds).sum() - 0.001);
    cluster.getClient().cancelRun("slow");

    submitRun(
        "full",
        1_000,
        IntStream.range(0, 130)
            .mapToObj(index -> "CREATE TABLE endless_" + index + " AS " + TestCluster.ENDLESS_QUERY)
            .toList());
    List<JobStatus> jobs = cluster.getClient().getRun("full", 0).jobs();

    openPage(findCoordinator(false), "#job/" + jobs.getLast().id());
    browser.waitForText(getSection("job"), "queued");
    assertThat(browser.getText(getSection("job")))
        .contains("The cluster")
        .doesNotContain("The run executes");
    browser.clickControl("job", "Cancel job");
    browser.waitForText(getSection("job"), "Cancelled by request");

    browser.clickControl("job", "full");
    browser.clickControl("run", "Cancel run");
    browser.waitForText(getSection("run"), "130 cancelled");
  }

  @Test
  @Order(3)
  void showsAWorkersOutageBudgetAndDrain() throws IOException {
    openPage(findCoordinator(true), "#worker/worker-1");
    cluster.runCommand("cluster", "restart-node", "worker-1");
    cluster.getClient().setMemoryBudget("worker-1", new MemoryBudget(8L << 20));
    TestCluster.waitUntil(
        "the limit has fallen",
        () -> cluster.getClient().getMemoryTimeline("worker-1").getLast().limitBytes() < 64 << 20);
    browser.waitForScript(
        "document.querySelector('.chart .limit')?.getAttribute('d').split('M').length > 2");
    browser.waitForScript("/ of [0-5]?\\d\\.\\d MB granted/.test(document.body.innerText)");
    browser.saveScreenshot("worker");

    cluster.getClient().forceDrain("worker-1");
    openPage(findCoordinator(true), "");
    browser.waitForText(getSection("workers") + " table", "drain");
    cluster.runCommand("cluster", "stop-node", "worker-1");
    browser.waitForText("#banner", "Workers down: 1");
  }

  @Test
  @Order(4)
  void outlivesTheLossOfCoordinators() throws IOException {
    String jobPage = "#job/" + cluster.getClient().getRun("night-1", 0).jobs().get(1).id();
    NodeStatus leader = findCoordinator(true);
    NodeStatus survivor = findCoordinator(false);
    openPage(leader, jobPage);
    browser.waitForText("main", "Stage 0");

    cluster.sendSignal("STOP", leader.pid());
    browser.waitForText("#banner", "s old");
    cluster.sendSignal("KILL", leader.pid());
    browser.waitForText("#banner", "does not answer");
    browser.saveScreenshot("coordinator-down");
    browser.driver.executeScript("location.hash = ''");
    browser.waitForText(getSection("coordinators"), leader.id());
    assertThat(browser.countElements("#view.stale")).isOne();
    browser.driver.executeScript("location.hash = arguments[0]", jobPage);
    browser.waitForScript("document.querySelector('#banner a')?.href.includes('#job')");
    browser.openUrl(browser.driver.findElement(By.linkText(survivor.id())).getDomProperty("href"));
    browser.waitForText("#banner", "Down: " + leader.id());
    browser.waitForText("main", "Stage 0");

    cluster.getClient().getClusterStatus().nodes().stream()
        .filter(
            node ->
                node.role() == NodeStatus.Role.COORDINATOR
                    && !List.of(leader.id(), survivor.id()).contains(node.id()))
        .forEach(node -> cluster.sendSignal("KILL", node.pid()));
    browser.waitForText("#banner", "no leader");
    browser.waitForText("#banner", "Waiting: " + survivor.id());
    assertThat(browser.getText("#banner")).doesNotContainPattern("Down: [^.]*" + survivor.id());
    TestCluster.waitUntil(
        "cluster status lists the survivor as waiting",
        () ->
            cluster
                .tryCommand("cluster", "status")
                .output()
                .matches("(?s).*" + survivor.id() + " +waiting.*"));
    browser.waitForText("#banner", "s old");
    browser.waitForScript(
        "/s old/.test(banner.innerText) && !banner.innerText.includes('Other coordinators')");
    assertThat(
            browser.driver.executeScript(
                "return fetch('/metrics').then(response => response.text())"))
        .asString()
        .contains("willow_node_up")
        .doesNotContainPattern("(?m)^willow_under_replicated_files");

    cluster.runCommand("cluster", "down");
    cluster.runCommand("cluster", "up");
    openPage(leader, jobPage);
    browser.waitForText("main", "Stage 0");
    assertThat(cluster.getClient().analyzeRun("night-2").previous().id()).isEqualTo("night-1");
  }

  private static void submitRun(String id, int maxJobs, List<String> statements) {
    cluster
        .getClient()
        .submitRun(
            new RunRequest(
                id,
                statements.stream().map(sql -> new RunRequest.JobSource(sql, sql)).toList(),
                maxJobs,
                0,
                Map.of()));
  }

  private static NodeStatus findCoordinator(boolean isLeader) {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .filter(node -> node.role() == NodeStatus.Role.COORDINATOR && node.leader() == isLeader)
        .findFirst()
        .orElseThrow();
  }

  private static void openPage(NodeStatus coordinator, String fragment) {
    browser.openUrl(coordinator.url() + "/" + fragment);
  }
}
