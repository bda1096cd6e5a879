package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import java.util.List;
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

  private static FinishedJob createFinishedJob(long id, String text, JobState state) {
    return new FinishedJob(
        id,
        createJob(text),
        new JobOutcome(state, null, null, JobOutcome.Counters.ZERO),
        FinishedJob.hashText(text),
        0);
  }

  private static JobSpec createJob(String text) {
    return new JobSpec("totals", new JobSpec.Sql(text), "totals", List.of(), 0);
  }
}
