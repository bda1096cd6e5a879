package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.ClusterStatus;
import io.willow.api.CoordinatorApi;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.NodeStatus;
import io.willow.api.WorkerLoad;
import io.willow.client.ClusterAddress;
import io.willow.coordinator.http.HttpEndpoint;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the web UI in headless Chromium. */
class WebUiTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    File driver =
        Stream.of(System.getenv("PATH").split(":"))
            .map(directory -> new File(directory, "chromedriver"))
            .filter(File::canExecute)
            .findFirst()
            .orElseThrow();
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver).build(), options);
  }

  @AfterEach
  void stopBrowser() {
    browser.quit();
  }

  @Test
  void showsARealJobWithMarkupAsTextAndAWorkerTimeline() throws IOException {
    TestCluster cluster = TestCluster.getShared();
    JobStatus job =
        cluster
            .runJobs("CREATE TABLE ui_markup AS SELECT '" + MARKUP + "' AS `<b>name</b>`")
            .jobs()
            .getFirst();
    String token = Files.readString(cluster.getDirectory().resolve(ClusterAddress.TOKEN_FILE));
    browser.get(
        Files.readAllLines(cluster.getDirectory().resolve(ClusterAddress.URLS_FILE))
            .getFirst()
            .replace("://", "://user:" + token + "@"));
    waitForText("Workers: 3 of 3 up");

    browser.executeScript("location.hash = 'job/' + encodeURIComponent(arguments[0])", job.id());
    waitForText(MARKUP);
    waitForText("Skew");
    assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();

    browser.executeScript("location.hash = 'worker/worker-1'");
    waitForText("Memory of worker-1");
    assertThat(browser.findElements(By.cssSelector("svg .granted"))).hasSize(1);
  }

  @Test
  void filtersSixThousandJobsBesideAThousandWorkers() throws IOException {
    List<NodeStatus> workers =
        IntStream.range(0, 1_000)
            .mapToObj(
                index ->
                    new NodeStatus(
                        "worker-" + index,
                        NodeStatus.Role.WORKER,
                        NodeStatus.State.UP,
                        false,
                        "host",
                        index,
                        "",
                        "",
                        new WorkerLoad(
                            4, 1_000, 1_000, index, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, false,
                            List.of()),
                        null))
            .toList();
    List<JobStatus> jobs =
        IntStream.range(0, 6_000)
            .mapToObj(
                index ->
                    new JobStatus(
                        "id" + index,
                        "night",
                        MARKUP + "job_" + index,
                        JobState.QUEUED,
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        null,
                        "waits for table_" + index,
                        0,
                        0))
            .toList();
    CoordinatorApi api =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorApi.class},
                (_, method, _) ->
                    method.getName().equals("listJobs") ? jobs : new ClusterStatus(workers, 0L));
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    try (HttpEndpoint _ =
        HttpEndpoint.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), "secret", null, api)) {
      browser.get("http://user:secret@127.0.0.1:" + port);
      waitForText("200 of 6000 jobs");
      assertThat(browser.findElements(By.className("worker"))).hasSize(1_000);
      browser.findElement(By.id("filter")).sendKeys("job_5999");
      waitForText(MARKUP + "job_5999");
      waitForText("waits for table_5999");
      assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    }
  }

  private void waitForText(String text) {
    TestCluster.waitUntil(
        "the page shows " + text,
        () ->
            (Boolean)
                browser.executeScript(
                    "return document.body.innerText.includes(arguments[0])", text));
  }
}
