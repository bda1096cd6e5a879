package io.willow.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.rpc.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator process. Its only argument is the node's configuration file. */
public final class CoordinatorMain {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorMain.class);

  /** Held here because java.util.logging forgets the level of an unreferenced logger. */
  private static final java.util.logging.Logger RATIS_LOG =
      java.util.logging.Logger.getLogger("org.apache.ratis");

  private static final java.util.logging.Logger JETTY_LOG =
      java.util.logging.Logger.getLogger("org.eclipse.jetty");

  private static final java.util.logging.Logger ICEBERG_LOG =
      java.util.logging.Logger.getLogger("org.apache.iceberg");

  /** It would log a stack trace every second while a follower is down. */
  private static final java.util.logging.Logger APPENDER_LOG =
      java.util.logging.Logger.getLogger("org.apache.ratis.server.leader.LogAppender");

  /**
   * G1 starts marking when the heap is nearly full and then sizes the heap by its use, garbage
   * included, so every cycle enlarges it. Periodic concurrent cycles keep it near the live size.
   */
  private static final int COLLECTION_INTERVAL_SECONDS = 30;

  /** Above the time that breaks a deadlock in Ratis, and below the launcher's timeout. */
  private static final Duration LOG_CLOSE_TIMEOUT = Duration.ofSeconds(9);

  private static final long APPENDER_WARNING_INTERVAL_MILLIS = 60_000;

  @GuardedBy("CoordinatorMain.class")
  private static long nextAppenderWarningMillis;

  private CoordinatorMain() {}

  private static synchronized boolean isAppenderWarningDue(LogRecord warning) {
    if (warning.getMillis() < nextAppenderWarningMillis) {
      return false;
    }
    nextAppenderWarningMillis = warning.getMillis() + APPENDER_WARNING_INTERVAL_MILLIS;
    return true;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    if (arguments.length != 1) {
      throw new IllegalArgumentException("Usage: CoordinatorMain CONFIG_FILE");
    }
    RATIS_LOG.setLevel(Level.WARNING);
    JETTY_LOG.setLevel(Level.WARNING);
    ICEBERG_LOG.setLevel(Level.WARNING);
    APPENDER_LOG.setFilter(CoordinatorMain::isAppenderWarningDue);
    NodeConfig config = NodeConfig.load(Path.of(arguments[0]));
    CoordinatorNode node = new CoordinatorNode(config, CoordinatorMain::haltProcess);
    // The log takes part in Raft early in the start, so a start that ends must close it too.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeLog(node), "log-shutdown"));
    try {
      node.start();
    } catch (IOException | RuntimeException e) {
      closeLog(node);
      throw e;
    }
    LOG.info("{} is serving", config.nodeId());
    for (long seconds = 1; ; seconds++) {
      node.checkRaftServer();
      Thread.sleep(Duration.ofSeconds(1));
      if (node.checkRemoval()) {
        LOG.info("{} has been removed from the cluster, and stops", config.nodeId());
        // Its log is of no further use, so nothing needs a clean shutdown.
        Runtime.getRuntime().halt(0);
      }
      if (seconds % COLLECTION_INTERVAL_SECONDS == 0) {
        System.gc();
      }
    }
  }

  /** Only shortens the next start, so a stalled disk must not delay the exit. */
  private static void closeLog(CoordinatorNode node) {
    Thread closer =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    node.closeLog();
                  } catch (IOException e) {
                    LOG.warn("Cannot close the Raft log", e);
                  }
                });
    try {
      closer.join(LOG_CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The process is crash-only: its peers take over, and a restart recovers from the log. */
  private static void haltProcess(Throwable failure) {
    try {
      LOG.error("The coordinator stops after a fatal error", failure);
      // The launcher reports the end of this stream when a node exits during start-up.
      System.err.println(failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
