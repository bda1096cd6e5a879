package io.willow.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses the durations and times of command line options. */
final class TimeArguments {
  private static final Pattern DURATION =
      Pattern.compile(
          "(?:(\\d{1,5})d)?(?:(\\d{1,6})h)?(?:(\\d{1,7})m(?:in)?)?(?:(\\d{1,9}(?:\\.\\d{1,3})?)s?)?");

  private TimeArguments() {}

  /** Accepts {@code 90}, {@code 90s} and {@code 1d2h30m}. A number alone counts seconds. */
  static Duration parseDuration(String text) {
    Matcher matcher = matchDuration(text);
    Duration duration =
        matcher.matches()
            ? Duration.parse(
                "P%sDT%sH%sM%sS"
                    .formatted(
                        IntStream.rangeClosed(1, 4)
                            .mapToObj(group -> requireNonNullElse(matcher.group(group), "0"))
                            .toArray()))
            : Duration.ZERO;
    if (!duration.isPositive()) {
      throw new IllegalArgumentException(
          "expected a positive duration such as 90s, 15m or 1h30m, got '" + text + "'");
    }
    return duration;
  }

  private static Matcher matchDuration(String text) {
    return DURATION.matcher(text.toLowerCase(Locale.ROOT).replace(" ", ""));
  }

  /** Accepts a duration from {@code now}, the next such time of day, or a date and time. */
  static Instant parseDeadline(String text, ZonedDateTime now) {
    Instant deadline = parseTime(text.strip(), now).toInstant();
    if (!deadline.isAfter(now.toInstant())) {
      throw new IllegalArgumentException("the deadline " + text + " has already passed");
    }
    return deadline;
  }

  private static ZonedDateTime parseTime(String text, ZonedDateTime now) {
    // A bare number such as 0600 could be a time of day.
    if (matchDuration(text).matches() && !text.matches("[\\d.]*")) {
      return now.plus(parseDuration(text));
    }
    try {
      if (text.matches("\\d{1,2}:.*")) {
        LocalTime time =
            LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm[:ss]", Locale.ROOT));
        return now.toLocalDate()
            .plusDays(time.isAfter(now.toLocalTime()) ? 0 : 1)
            .atTime(time)
            .atZone(now.getZone());
      }
      return ZonedDateTime.parse(
          text.replaceFirst(" ", "T"), DateTimeFormatter.ISO_DATE_TIME.withZone(now.getZone()));
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected a time such as 06:00, 2027-03-01T06:00 or 2027-03-01T06:00Z, or a duration such as 2h, got '"
              + text
              + "'",
          e);
    }
  }
}
