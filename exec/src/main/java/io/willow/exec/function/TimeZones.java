package io.willow.exec.function;

import static io.willow.exec.function.Dates.MICROS_PER_SECOND;

import io.willow.columnar.Values;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Converts timestamps between UTC and the local time of a zone. */
final class TimeZones {
  private static final Pattern ONE_DIGIT_HOUR = Pattern.compile("([+-])(\\d):");

  private TimeZones() {}

  /** Parses a region such as {@code Europe/Paris}, an abbreviation or an offset. */
  static ZoneId parse(String name) {
    String padded = name.contains(":") ? ONE_DIGIT_HOUR.matcher(name).replaceFirst("$10$2:") : name;
    return ZoneId.of(padded, ZoneId.SHORT_IDS);
  }

  static long fromUtc(long utcMicros, ZoneId zone) {
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(utcMicros, MICROS_PER_SECOND));
    return Math.addExact(utcMicros, toMicros(zone.getRules().getOffset(instant)));
  }

  /** In a gap or an overlap, the offset before the transition applies. */
  static long toUtc(long localMicros, ZoneId zone) {
    LocalDateTime localTime = Values.toLocalDateTime(localMicros);
    return Math.subtractExact(localMicros, toMicros(zone.getRules().getOffset(localTime)));
  }

  private static long toMicros(ZoneOffset offset) {
    return offset.getTotalSeconds() * MICROS_PER_SECOND;
  }
}
