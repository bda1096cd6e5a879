package io.willow.coordinator.driver;

import static io.willow.coordinator.driver.StarvationDetector.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationDetectorTest {
  private final StarvationDetector<String> detector = new StarvationDetector<>();

  private String findStarvedJob(long nowMillis) {
    return detector.findStarvedJob(job -> !job.equals("endless"), () -> "endless", nowMillis);
  }

  @Test
  void noJobPassesAnUrgentOneThatHasNoTaskEither() {
    detector.updateWaitingJobs(List.of("long"), _ -> true, 0);
    detector.updateWaitingJobs(List.of("urgent", "long"), _ -> true, 1);

    assertThat(detector.findStarvedJob(_ -> true, () -> "urgent", TIMEOUT_MILLIS)).isNull();
    assertThat(detector.findStarvedJob(_ -> true, () -> "urgent", TIMEOUT_MILLIS + 1))
        .isEqualTo("urgent");
  }

  @Test
  void jobsStartInTheOrderOfTheirWaitsOncePerTimeout() {
    detector.updateWaitingJobs(List.of("first"), _ -> true, 0);
    detector.updateWaitingJobs(List.of("second", "first"), _ -> true, 1);
    assertThat(findStarvedJob(TIMEOUT_MILLIS - 1)).isNull();
    assertThat(findStarvedJob(TIMEOUT_MILLIS + 1)).isEqualTo("first");
    assertThat(detector.findStarvedJob("second"::equals, () -> "endless", TIMEOUT_MILLIS + 1))
        .isEqualTo("second");

    detector.recordStart("first", TIMEOUT_MILLIS);
    detector.updateWaitingJobs(List.of("first", "second"), _ -> true, TIMEOUT_MILLIS);

    assertThat(findStarvedJob(2 * TIMEOUT_MILLIS - 1)).isNull();
    assertThat(findStarvedJob(2 * TIMEOUT_MILLIS)).isEqualTo("second");
  }

  @Test
  void waitStartsAgainAfterAJobHasRun() {
    detector.updateWaitingJobs(List.of("job"), _ -> true, 0);
    detector.updateWaitingJobs(List.of("job"), _ -> false, 1);
    detector.updateWaitingJobs(List.of("job"), _ -> true, 2);

    assertThat(findStarvedJob(TIMEOUT_MILLIS)).isNull();
  }
}
