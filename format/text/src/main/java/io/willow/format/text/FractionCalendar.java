package io.willow.format.text;

import java.util.GregorianCalendar;
import java.util.Locale;

/** Holds the field S apart from the time, as a fraction with the pattern's number of digits. */
@SuppressWarnings("serial")
public final class FractionCalendar extends GregorianCalendar {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final long unitsPerSecond;
  private long micros;

  public FractionCalendar(String pattern) {
    super(Locale.US);
    unitsPerSecond =
        Math.powExact(10L, Math.min(pattern.replaceAll("'[^']*'|[^S]", "").length(), 9));
  }

  public long getMicros() {
    return micros;
  }

  public void setMicros(long micros) {
    this.micros = micros;
  }

  @Override
  public int get(int field) {
    return field == MILLISECOND
        ? (int) (micros * unitsPerSecond / MICROS_PER_SECOND)
        : super.get(field);
  }

  @Override
  public void set(int field, int value) {
    if (field == MILLISECOND) {
      micros = value * MICROS_PER_SECOND / unitsPerSecond;
    } else {
      super.set(field, value);
    }
  }
}
