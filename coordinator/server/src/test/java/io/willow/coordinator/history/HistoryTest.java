package io.willow.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.MemorySample;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunSummary;
import io.willow.coordinator.history.HistoryStore.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  private static final long MAX_BYTES = 4 << 20;

  @TempDir Path directory;
  private long nowMillis = Duration.ofDays(100).toMillis();

  @Test
  void oldestRecordsOfAFullTableExpireAndOtherTablesKeepTheirs() {
    Random random = new Random(1);
    try (HistoryStore store = openStore()) {
      store.putValue(Table.RUNS, "night", new byte[10]);
      for (int index = 0; index < 20_000; index++) {
        byte[] value = new byte[1_000];
        random.nextBytes(value);
        store.putValue(Table.JOBS, "job-" + index, value);
      }
      store.commitChanges();
    }
    try (HistoryStore store = openStore()) {
      assertThat(store.findBytes(Table.JOBS, "job-0")).isEmpty();
      assertThat(store.findBytes(Table.JOBS, "job-19999")).isPresent();
      assertThat(store.findBytes(Table.RUNS, "night")).isPresent();
      assertThat(directory.resolve("history").toFile().length()).isLessThan(MAX_BYTES);

      nowMillis += Duration.ofDays(31).toMillis();
      store.commitChanges();
      assertThat(store.findBytes(Table.RUNS, "night")).isEmpty();
    }
  }

  @Test
  void damagedFileIsReplaced() throws IOException {
    Files.writeString(directory.resolve("history"), "damaged".repeat(10_000));
    try (HistoryStore store = openStore()) {
      assertThat(store.findBytes(Table.RUNS, "night")).isEmpty();
      store.putValue(Table.RUNS, "night", new byte[10]);
      assertThat(store.findBytes(Table.RUNS, "night")).isPresent();
    }
  }

  @Test
  void previousNightIsFoundByJobNamesBehindOtherRuns() {
    try (HistoryStore store = openStore()) {
      RunHistory history = new RunHistory(store);
      history.saveRun(createRun("first", 1, "_20270301", 0, 100));
      history.saveRun(createRun("second", 2, "_20270302", 0, 100));
      for (int index = 0; index < 100; index++) {
        history.saveRun(createRun("rerun-" + index, 3 + index, "_20270302", index, index + 1));
      }
      history.saveRun(createRun("cancelled", 150, "_20270303", 1, 102, JobState.CANCELLED));
      RunRecord tonight = createRun("third", 200, "_20270303", 1, 102);
      RunAnalysis analysis =
          tonight.compareWith(
              history.findPreviousRun("third", 200, tonight.report().jobs()).orElseThrow());

      assertThat(analysis.previous().id()).isEqualTo("second");
      assertThat(analysis.changes()).filteredOn(change -> change.previous() == null).hasSize(2);
      assertThat(analysis.changes()).filteredOn(change -> change.current() == null).hasSize(1);
      assertThat(history.listRuns(5, 3))
          .extracting(RunSummary::id)
          .containsExactly("second", "first");
    }
  }

  @Test
  void longTimelineKeepsPeaksAndGaps() {
    try (HistoryStore store = openStore()) {
      TimelineHistory history = new TimelineHistory(store);
      for (long minute = 0; minute < 720; minute++) {
        history.saveSamples(
            "worker-1",
            LongStream.range(minute * 60, minute * 60 + 60)
                .mapToObj(
                    second ->
                        new MemorySample(
                            second * 1_000, second == 777 ? 99 : 1, 0, 100, 0, 0, second == 5_001))
                .toList());
      }
      List<MemorySample> samples =
          history.loadSamples("worker-1", 0, Duration.ofHours(12).toMillis(), List.of());

      assertThat(samples)
          .hasSizeBetween(1_000, 1_300)
          .isSortedAccordingTo(Comparator.comparingLong(MemorySample::timeMillis));
      assertThat(samples).filteredOn(sample -> sample.grantedBytes() == 99).hasSize(1);
      assertThat(samples).filteredOn(MemorySample::followsGap).hasSize(1);
      assertThat(history.loadSamples("worker-10", 0, 1, List.of())).isEmpty();
    }
  }

  private HistoryStore openStore() {
    return new HistoryStore(
        directory.resolve("history"),
        new HistoryStore.Limits(Duration.ofDays(30), MAX_BYTES),
        () -> nowMillis);
  }

  private static RunRecord createRun(
      String id, long timeMillis, String suffix, int firstJob, int endJob) {
    return createRun(id, timeMillis, suffix, firstJob, endJob, JobState.COMMITTED);
  }

  private static RunRecord createRun(
      String id, long timeMillis, String suffix, int firstJob, int endJob, JobState state) {
    List<JobStatus> jobs =
        IntStream.range(firstJob, endJob)
            .mapToObj(
                index ->
                    new JobStatus(
                        id + index,
                        id,
                        "table_" + index + suffix,
                        state,
                        timeMillis,
                        0,
                        1,
                        1,
                        1,
                        0,
                        null,
                        null,
                        1,
                        1,
                        "admin"))
            .toList();
    return new RunRecord(
        new RunSummary(id, "default", 1, timeMillis, true, 1, Map.of(), 1, 0, null, "admin"),
        new RunReport(id, true, 1, new ArrayList<>(jobs), List.of(), 0, 0, 0, 0, 0, null),
        List.of());
  }

  @Test
  void missingDateIsTheRemovedJob() {
    RunRecord previous = createRun("first", 1, "_20270301", 0, 1);
    RunRecord current = createRun("second", 2, "_20270301", 0, 1);
    previous.report().jobs().addAll(listDatedJobs("first", "_20270302", "_20270303"));
    current.report().jobs().addAll(listDatedJobs("second", "_20270303"));

    assertThat(current.compareWith(previous).changes())
        .extracting(
            change -> change.current() == null ? "removed" : change.current().name(),
            change -> change.previous().name())
        .containsExactly(
            tuple("table_0_20270301", "table_0_20270301"),
            tuple("table_0_20270303", "table_0_20270303"),
            tuple("removed", "table_0_20270302"));
  }

  private static List<JobStatus> listDatedJobs(String runId, String... suffixes) {
    return Stream.of(suffixes)
        .map(suffix -> createRun(runId + suffix, 1, suffix, 0, 1).report().jobs().getFirst())
        .toList();
  }
}
