package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.sql.session.CacheOwner;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetrySelectionTest {
  private static final String LONG_STATEMENT =
      "INSERT INTO totals SELECT '" + "x".repeat(5_000) + "'";
  private static final String FAILED_STATEMENT = "INSERT INTO totals SELECT * FROM absent";

  /** A snapshot of an earlier release has neither hashes nor the whole text. */
  private final List<FinishedJob> earlierJobs =
      List.of(
          createFinishedJob(1, LONG_STATEMENT.substring(0, 4_096) + " ...", JobState.COMMITTED),
          createFinishedJob(2, FAILED_STATEMENT, JobState.FAILED));

  private final List<JobSpec> requestedJobs =
      List.of(
          createJob(LONG_STATEMENT).withOrigin(new JobSpec.Origin("night.sql", 1, 0)),
          createJob(FAILED_STATEMENT).withOrigin(new JobSpec.Origin("night.sql", 2, 1)));

  @Test
  void unchangedRequestSkipsAStatementThatAnEarlierReleaseTruncated() {
    assertThat(RetrySelection.selectJobs(earlierJobs, requestedJobs, /* isSameRequest= */ true))
        .extracting(JobSpec::describeStatement)
        .containsExactly(FAILED_STATEMENT);
  }

  @Test
  void changedRequestDoesNotMatchATruncatedStatement() {
    assertThatThrownBy(
            () -> RetrySelection.selectJobs(earlierJobs, requestedJobs, /* isSameRequest= */ false))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void refusesToStoreACacheAgainAfterAWriterWithoutRecordedLocations() {
    JobSpec cache =
        new JobSpec(
                "cache",
                new JobSpec.Sql("CACHE TABLE c"),
                CacheOwner.RUN.deriveTableName("c"),
                List.of("source"),
                0)
            .withLocationLocks(List.of(new LocationLock("source", "/data/source", false)))
            .withOrigin(new JobSpec.Origin("reader.sql", 3, 0));
    JobSpec reader = createJob(FAILED_STATEMENT).withOrigin(new JobSpec.Origin("reader.sql", 2, 1));
    JobSpec writer =
        new JobSpec("other", new JobSpec.Sql("TRUNCATE TABLE other"), "other", List.of(), 0)
            .withOrigin(new JobSpec.Origin("writer.sql", 4, 0));
    JobOutcome committed = new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO);
    Function<@Nullable List<String>, List<JobSpec>> retry =
        writtenLocations ->
            RetrySelection.selectJobs(
                List.of(
                    new FinishedJob(1, cache, committed, 0, 0, List.of()),
                    new FinishedJob(2, reader, JobOutcome.ofError(JobState.FAILED, ""), 0, 0, null),
                    new FinishedJob(3, writer, committed, 0, 0, writtenLocations)),
                List.of(cache, reader),
                /* isSameRequest= */ true);

    assertThat(retry.apply(List.of("/data/source")))
        .extracting(JobSpec::name)
        .containsExactly("totals");
    assertThat(retry.apply(List.of("/data/other")))
        .extracting(JobSpec::name)
        .containsExactly("cache", "totals");
    assertThatThrownBy(() -> retry.apply(null))
        .hasMessageContaining("has not recorded its locations");

    // The retry's equal job has the locations of a table that no later job has changed.
    List<FinishedJob> finishedJobs =
        List.of(
            new FinishedJob(1, cache, committed, 0, 0, null),
            new FinishedJob(3, writer, committed, 0, 0, null));
    JobSpec aliasWriter =
        writer.withLocationLocks(List.of(new LocationLock("other", "/data/source", true)));
    assertThat(
            RetrySelection.selectJobs(
                finishedJobs, List.of(cache, reader, writer), /* isSameRequest= */ true))
        .extracting(JobSpec::name)
        .containsExactly("cache", "totals");
    assertThat(
            RetrySelection.selectJobs(
                finishedJobs, List.of(cache, reader, aliasWriter), /* isSameRequest= */ true))
        .extracting(JobSpec::name)
        .containsExactly("totals");
  }

  private static FinishedJob createFinishedJob(long id, String text, JobState state) {
    return new FinishedJob(
        id,
        createJob(text),
        new JobOutcome(state, null, null, JobOutcome.Counters.ZERO),
        FinishedJob.hashText(text),
        0,
        null);
  }

  private static JobSpec createJob(String text) {
    return new JobSpec("totals", new JobSpec.Sql(text), "totals", List.of(), 0);
  }
}
