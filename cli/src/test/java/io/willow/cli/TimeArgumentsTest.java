package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeArgumentsTest {
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2027-03-13T22:00-05:00[America/New_York]");

  @ParameterizedTest
  @CsvSource({"90,PT90S", "1.5s,PT1.5S", "15min,PT15M", "1h 30m,PT90M", "2D,PT48H"})
  void parsesDurations(String text, Duration expected) {
    assertThat(TimeArguments.parseDuration(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "6:00,2027-03-14T10:00:00Z",
    "23:30:15,2027-03-14T04:30:15Z",
    "2h,2027-03-14T05:00:00Z",
    "2027-03-15 06:00,2027-03-15T10:00:00Z",
    "2027-03-15T06:00+01:00,2027-03-15T05:00:00Z"
  })
  void parsesDeadlinesInTheLocalZone(String text, Instant expected) {
    assertThat(TimeArguments.parseDeadline(text, NOW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0600", "0s", "25:00", "tomorrow", "2020-01-01T00:00Z"})
  void refusesAmbiguousAndPastDeadlines(String text) {
    assertThatThrownBy(() -> TimeArguments.parseDeadline(text, NOW)).hasMessageContaining(text);
  }
}
