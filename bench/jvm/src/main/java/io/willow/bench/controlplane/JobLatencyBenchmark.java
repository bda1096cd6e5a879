package io.willow.bench.controlplane;

import io.willow.api.QueryResult;
import io.willow.client.ClusterAddress;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Locale;

/** Times one statement repeatedly on a running cluster, from submission to acknowledged commit. */
public final class JobLatencyBenchmark {
  private static final int WARM_UP_COUNT = 100;
  private static final int SAMPLE_COUNT = 300;

  private JobLatencyBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Usage: bin/bench job-latency CLUSTER STATEMENT");
    }
    WillowClient client = new WillowClient(ClusterAddress.resolve(arguments[0], null));
    double[] millis = new double[WARM_UP_COUNT + SAMPLE_COUNT];
    for (int index = 0; index < millis.length; index++) {
      long startNanos = System.nanoTime();
      try (QueryResult result = client.executeQuery(arguments[1])) {
        result.rows().transferTo(OutputStream.nullOutputStream());
      }
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    double[] sorted = Arrays.stream(millis).skip(WARM_UP_COUNT).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "{\"p50_ms\": %.1f, \"p99_ms\": %.1f}%n",
        sorted[SAMPLE_COUNT / 2],
        sorted[SAMPLE_COUNT * 99 / 100]);
  }
}
