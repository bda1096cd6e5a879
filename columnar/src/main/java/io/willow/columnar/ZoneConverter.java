package io.willow.columnar;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.regex.Pattern;

/** Converts microseconds between UTC and the local time of a zone. Not thread-safe. */
public final class ZoneConverter {
  private static final long MICROS_PER_SECOND = 1_000_000;

  /** No transition moves the clock by more, so a local time this far from one is unambiguous. */
  private static final long MAX_SHIFT_SECONDS = 2 * 86_400;

  private static final Pattern ONE_DIGIT_HOUR = Pattern.compile("([+-])(\\d):");
  private static final Pattern ONE_DIGIT_MINUTE = Pattern.compile("([+-]\\d\\d):(\\d)$");

  private final ZoneId zone;
  private final ZoneRules rules;
  private final boolean isUtc;

  // The range of epoch seconds, between two transitions, of the last lookup.
  private long startSecond;
  private long endSecond;
  private long offsetSeconds;

  /** Accepts a region such as {@code Europe/Paris}, an abbreviation or an offset. */
  public ZoneConverter(String name) {
    zone = parseZone(name);
    rules = zone.getRules();
    isUtc = rules.equals(ZoneOffset.UTC.getRules());
  }

  public static ZoneId parseZone(String name) {
    String padded =
        name.contains(":")
            ? ONE_DIGIT_MINUTE
                .matcher(ONE_DIGIT_HOUR.matcher(name).replaceFirst("$10$2:"))
                .replaceFirst("$1:0$2")
            : name;
    return ZoneId.of(padded, ZoneId.SHORT_IDS);
  }

  public ZoneId getZone() {
    return zone;
  }

  public boolean hasFixedOffset() {
    return rules.isFixedOffset();
  }

  public long toLocal(long utcMicros) {
    return isUtc ? utcMicros : addOffset(utcMicros);
  }

  private long addOffset(long utcMicros) {
    long second = Math.floorDiv(utcMicros, MICROS_PER_SECOND);
    if (second < startSecond || second >= endSecond) {
      loadRange(second);
    }
    return Math.addExact(utcMicros, offsetSeconds * MICROS_PER_SECOND);
  }

  /** In a gap or an overlap, the offset before the transition applies. */
  public long toUtc(long localMicros) {
    return isUtc ? localMicros : subtractOffset(localMicros);
  }

  private long subtractOffset(long localMicros) {
    long second = Math.floorDiv(localMicros, MICROS_PER_SECOND);
    long offset = offsetSeconds;
    if (second - MAX_SHIFT_SECONDS < startSecond || second + MAX_SHIFT_SECONDS >= endSecond) {
      offset = rules.getOffset(Values.toLocalDateTime(localMicros)).getTotalSeconds();
      if (second < startSecond || second >= endSecond) {
        loadRange(second);
      }
    }
    return Math.subtractExact(localMicros, offset * MICROS_PER_SECOND);
  }

  /** Converts {@code localMicros}, in an overlap with the offset of {@code originalUtcMicros}. */
  public long toUtc(long localMicros, long originalUtcMicros) {
    if (isUtc) {
      return localMicros;
    }
    long offset = toLocal(originalUtcMicros) - originalUtcMicros;
    long sameOffset = Math.subtractExact(localMicros, offset);
    return toLocal(sameOffset) == localMicros ? sameOffset : toUtc(localMicros);
  }

  private void loadRange(long second) {
    Instant instant = Instant.ofEpochSecond(second);
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusSeconds(1));
    ZoneOffsetTransition next = rules.nextTransition(instant);
    startSecond = previous == null ? Long.MIN_VALUE : previous.toEpochSecond();
    endSecond = next == null ? Long.MAX_VALUE : next.toEpochSecond();
    offsetSeconds = rules.getOffset(instant).getTotalSeconds();
  }
}
