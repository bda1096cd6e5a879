package io.willow.coordinator.monitoring;

import io.willow.rpc.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts lineage events from a thread of its own, so that the receiver never delays a job. Only the
 * leader posts. The others keep each job for {@link #STANDBY_TIME}, and post it if they come to
 * lead; a receiver merges the repetitions, since they are equal.
 */
final class LineageEmitter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LineageEmitter.class);
  private static final Duration STANDBY_TIME = Duration.ofMinutes(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_JOBS = 65_536;

  private record QueuedJob(List<String> events, long expiryNanos) {}

  private final URI url;
  private final @Nullable String tokenFile;
  private final LineageEvents events;
  private final BooleanSupplier isLeader;
  private final BlockingQueue<QueuedJob> queue = new LinkedBlockingQueue<>(MAX_QUEUED_JOBS);
  private final AtomicLong droppedEventCount = new AtomicLong();
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(REQUEST_TIMEOUT)
          .build();
  private final Thread sender = Thread.ofVirtual().name("lineage").unstarted(this::postJobs);

  private LineageEmitter(URI url, NodeConfig config, BooleanSupplier isLeader) {
    this.url = url;
    this.isLeader = isLeader;
    tokenFile = config.properties().get("lineage.token-file");
    events = new LineageEvents(config.properties().getOrDefault("lineage.namespace", "willow"));
  }

  /** Returns null unless {@code lineage.url} is set. Any thread may call {@code isLeader}. */
  static @Nullable LineageEmitter startIfConfigured(NodeConfig config, BooleanSupplier isLeader) {
    String url = config.properties().getOrDefault("lineage.url", "");
    if (url.isEmpty()) {
      return null;
    }
    if (!url.matches("https?://\\S+") || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException("lineage.url must be an http or https URL, got " + url);
    }
    LineageEmitter emitter = new LineageEmitter(URI.create(url), config, isLeader);
    emitter.sender.start();
    return emitter;
  }

  /** Ignores a job that has no output. Never blocks. */
  void addJob(EndedJob job, List<String> inputs) {
    if (!JobDatasets.listOutputs(job.job().spec()).isEmpty()) {
      QueuedJob queued =
          new QueuedJob(
              events.formatEvents(job, inputs), System.nanoTime() + STANDBY_TIME.toNanos());
      if (!queue.offer(queued)) {
        droppedEventCount.addAndGet(queued.events().size());
      }
    }
  }

  private void postJobs() {
    try {
      // A former leader finishes its backlog, which the others may have let expire.
      for (boolean hasBacklog = false; ; hasBacklog &= !queue.isEmpty()) {
        QueuedJob job = queue.take();
        while (!(hasBacklog || isLeader.getAsBoolean())
            && System.nanoTime() - job.expiryNanos() < 0) {
          Thread.sleep(RETRY_DELAY);
        }
        hasBacklog |= isLeader.getAsBoolean();
        if (hasBacklog) {
          for (String event : job.events()) {
            postUntilAnswered(event);
          }
        }
      }
    } catch (InterruptedException _) {
      // The emitter is closed.
    }
  }

  private void postUntilAnswered(String event) throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try {
        postEvent(event);
        return;
      } catch (IOException e) {
        if (attempt % 60 == 0) {
          LOG.warn(
              "Cannot post a lineage event to {}, and will retry: {}", url.getHost(), e.toString());
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void postEvent(String event) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .timeout(REQUEST_TIMEOUT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(event));
    if (tokenFile != null) {
      String token = Files.readString(Path.of(tokenFile)).strip();
      if (!token.matches("[!-~]+")) {
        throw new IOException(tokenFile + " must contain one token of printable ASCII characters");
      }
      request.header("Authorization", "Bearer " + token);
    }
    int status = client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    // These concern the event itself, which must not hold up the later ones.
    if (status == 400 || status == 413 || status == 422) {
      LOG.warn("{} rejected a lineage event with status {}", url.getHost(), status);
      droppedEventCount.incrementAndGet();
    } else if (status / 100 != 2) {
      throw new IOException("status " + status);
    }
  }

  long getDroppedEventCount() {
    return droppedEventCount.get();
  }

  @Override
  public void close() {
    sender.interrupt();
    client.shutdownNow();
  }
}
