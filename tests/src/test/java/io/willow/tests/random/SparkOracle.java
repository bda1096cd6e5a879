package io.willow.tests.random;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Runs queries in local Spark processes, one query at a time in each. Thread-safe. */
public final class SparkOracle implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The rows of a query as text, or its error.
   *
   * @param isInvalid whether the query was refused before it ran
   */
  public record Answer(List<List<String>> rows, String error, Boolean isInvalid) {
    boolean isRefusal() {
      return Boolean.TRUE.equals(isInvalid);
    }
  }

  private record Request(Map<String, String> settings, String sql, String view) {}

  private final List<Process> processes = new ArrayList<>();
  private final BlockingQueue<Process> idleProcesses = new LinkedBlockingQueue<>();

  /** {@code python} is an interpreter with pyspark. Spark's log goes to {@code directory}. */
  SparkOracle(String python, int processCount, Path directory) throws IOException {
    this(python, processCount, directory, Map.of());
  }

  /** {@code startSettings} are those that Spark reads only at its start, such as its catalogs. */
  public SparkOracle(
      String python, int processCount, Path directory, Map<String, String> startSettings)
      throws IOException {
    for (int index = 0; index < processCount; index++) {
      ProcessBuilder builder =
          new ProcessBuilder(
                  python,
                  TestCluster.HOME.resolve("tests/src/test/resources/spark_oracle.py").toString(),
                  JSON.writeValueAsString(startSettings))
              .directory(directory.toFile())
              .redirectError(Redirect.appendTo(directory.resolve("spark.log").toFile()));
      builder.environment().put("JAVA_HOME", System.getProperty("willow.spark.java-home"));
      builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
      processes.add(builder.start());
    }
    idleProcesses.addAll(processes);
  }

  /** Names the result of {@code sql} in every process. No query may be running. */
  void createView(String name, Map<String, String> settings, String sql) {
    processes.parallelStream()
        .forEach(
            process ->
                assertThat(exchange(process, new Request(settings, sql, name)).error()).isNull());
  }

  /** The settings stay in effect, so every query must give the same keys. */
  public Answer runQuery(Map<String, String> settings, String sql) {
    try {
      Process process = idleProcesses.take();
      try {
        return exchange(process, new Request(settings, sql, ""));
      } finally {
        idleProcesses.add(process);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Answer exchange(Process process, Request request) {
    try {
      process
          .outputWriter(StandardCharsets.UTF_8)
          .append(JSON.writeValueAsString(request))
          .append('\n')
          .flush();
      return JSON.readValue(process.inputReader().readLine(), Answer.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (Process process : processes) {
      process.getOutputStream().close();
    }
  }
}
