package io.willow.filesystem.hadoop;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.memory.MemoryConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Failover;

/** Builds the configuration of Hadoop's client from a node's. */
final class HadoopSettings {
  private static final String OVERRIDE_PREFIX = "hdfs.conf.";
  private static final int PACKET_BYTES = 64 << 10;

  /** A task's open file, its file that waits to be finished, and one that is being finished. */
  private static final int STREAMS_PER_WRITER = 3;

  /** After a longer outage a stream fails, and its task runs again. */
  private static final long MAX_STREAM_FAILOVER_SECONDS = 120;

  private HadoopSettings() {}

  static Configuration createConfiguration(Properties settings) {
    Configuration configuration = new HdfsConfiguration();
    configuration.addResource("willow-hdfs-defaults.xml");
    String directory = settings.getProperty("hdfs.conf-dir", System.getenv("HADOOP_CONF_DIR"));
    if (directory != null) {
      List<Path> files =
          Stream.of("core-site.xml", "hdfs-site.xml")
              .map(Path.of(directory)::resolve)
              .filter(Files::isReadable)
              .toList();
      if (files.isEmpty()) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "%s has no readable core-site.xml or hdfs-site.xml; check HADOOP_CONF_DIR and hdfs.conf-dir on every host"
                .formatted(directory));
      }
      files.forEach(file -> configuration.addResource(new org.apache.hadoop.fs.Path(file.toUri())));
    }
    try {
      var _ = configuration.size();
    } catch (RuntimeException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Hadoop's configuration in " + directory + " is invalid: " + e.getMessage(),
          e);
    }
    for (String key : settings.stringPropertyNames()) {
      if (key.startsWith(OVERRIDE_PREFIX)) {
        configuration.set(key.substring(OVERRIDE_PREFIX.length()), settings.getProperty(key));
      }
    }
    limitBuffers(configuration, getWriterCount(settings));
    for (String nameservice : DFSUtilClient.getNameServiceIds(configuration)) {
      // An observer NameNode would otherwise answer without other processes' commits.
      configuration.set("dfs.client.failover.observer.auto-msync-period." + nameservice, "0ms");
    }
    return configuration;
  }

  /**
   * Returns the configuration of output streams. Hadoop's own thread sends their requests, which
   * Willow cannot repeat, so they try the NameNodes about once a second during a failover.
   */
  static Configuration createStreamConfiguration(Configuration base, Duration retryTimeout) {
    Configuration configuration = new Configuration(base);
    configuration.setLong(
        Failover.MAX_ATTEMPTS_KEY,
        base.getInt(Failover.MAX_ATTEMPTS_KEY, 0)
            + Math.min(retryTimeout.toSeconds(), MAX_STREAM_FAILOVER_SECONDS));
    configuration.setInt(Failover.SLEEPTIME_MAX_KEY, 1000);
    return configuration;
  }

  /** Returns how many tasks may write at once. */
  static int getWriterCount(Properties settings) {
    return settings.getProperty("worker.task-slots") instanceof String slots
        ? Integer.parseInt(slots)
        : MemoryConfig.DEFAULT_SLOTS_PER_CORE
            * Integer.parseInt(settings.getProperty("worker.cores", "8"));
  }

  /** Packets in flight get a quarter of the heap, whatever the site's values are. */
  private static void limitBuffers(Configuration configuration, int writerCount) {
    long streamBytes = Runtime.getRuntime().maxMemory() / 4 / STREAMS_PER_WRITER / writerCount;
    configuration.setInt("dfs.client-write-packet-size", PACKET_BYTES);
    configuration.setInt(
        "dfs.client.write.max-packets-in-flight", Math.clamp(streamBytes / PACKET_BYTES, 2, 80));
    configuration.setInt("io.file.buffer.size", 4096);
    configuration.setInt("dfs.client.hedged.read.threadpool.size", 0);
  }
}
