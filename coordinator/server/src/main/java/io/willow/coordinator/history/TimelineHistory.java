package io.willow.coordinator.history;

import io.willow.api.MemorySample;
import io.willow.coordinator.history.HistoryStore.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The memory samples of each worker, at a resolution of 10 s. Thread-safe. */
public final class TimelineHistory {
  private static final long RESOLUTION_MILLIS = 10_000;

  /** About one for each pixel of a chart. */
  private static final int MAX_SAMPLE_COUNT = 1_200;

  private final HistoryStore store;

  public TimelineHistory(HistoryStore store) {
    this.store = store;
  }

  void saveSamples(String workerId, List<MemorySample> samples) {
    store.putValue(
        Table.TIMELINES,
        getKey(workerId, samples.getLast().timeMillis()),
        HistoryStore.encodeValue(mergeSamples(samples, RESOLUTION_MILLIS)));
  }

  /** Returns the stored samples of the period, followed by the newer ones of {@code recent}. */
  public List<MemorySample> loadSamples(
      String workerId, long startMillis, long endMillis, List<MemorySample> recent) {
    long recentMillis = recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().timeMillis();
    Stream<MemorySample> stored =
        store
            .listValues(
                Table.TIMELINES,
                getKey(workerId, Math.max(0, startMillis)),
                getKey(workerId, Long.MAX_VALUE),
                Integer.MAX_VALUE,
                MemorySample[].class)
            .reversed()
            .stream()
            .flatMap(Arrays::stream)
            .filter(sample -> sample.timeMillis() < recentMillis);
    return mergeSamples(
        Stream.concat(stored, recent.stream())
            .filter(sample -> sample.timeMillis() >= startMillis)
            .toList(),
        Math.max(1, (endMillis - startMillis) / MAX_SAMPLE_COUNT));
  }

  /** Keeps the peaks of each interval, and never merges across a gap. */
  private static List<MemorySample> mergeSamples(List<MemorySample> samples, long intervalMillis) {
    List<MemorySample> merged = new ArrayList<>();
    for (MemorySample sample : samples) {
      if (merged.isEmpty()
          || sample.followsGap()
          || merged.getLast().timeMillis() / intervalMillis
              != sample.timeMillis() / intervalMillis) {
        merged.add(sample);
        continue;
      }
      MemorySample last = merged.removeLast();
      merged.add(
          new MemorySample(
              sample.timeMillis(),
              Math.max(last.grantedBytes(), sample.grantedBytes()),
              Math.max(last.predictedBytes(), sample.predictedBytes()),
              Math.max(last.limitBytes(), sample.limitBytes()),
              sample.spilledBytes(),
              sample.pauseCount(),
              last.followsGap()));
    }
    return merged;
  }

  private static String getKey(String workerId, long timeMillis) {
    return String.format(Locale.ROOT, "%s/%019d", workerId, timeMillis);
  }
}
