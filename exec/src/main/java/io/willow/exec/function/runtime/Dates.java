package io.willow.exec.function.runtime;

/** Allocation-free field extraction in the proleptic Gregorian calendar. */
public final class Dates {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  private static final int DAYS_PER_400_YEARS = 146_097;
  private static final int DAYS_PER_4_YEARS = 1461;

  /** Enough 400-year cycles before year 0 to make every 32-bit epoch day positive. */
  private static final long SHIFT_CYCLES = 15_000;

  /** Days are counted from March 1, so that a leap day is the last day of its year. */
  private static final long EPOCH_OFFSET = 719_468 + SHIFT_CYCLES * DAYS_PER_400_YEARS;

  private static final int DAYS_FROM_MARCH_TO_JANUARY = 306;

  private Dates() {}

  public static int toEpochDay(long epochMicros) {
    return (int) Math.floorDiv(epochMicros, MICROS_PER_DAY);
  }

  public static int getSecondOfDay(long epochMicros) {
    return (int) (Math.floorMod(epochMicros, MICROS_PER_DAY) / MICROS_PER_SECOND);
  }

  /** Returns 0 for Monday to 6 for Sunday. */
  public static int getWeekday(int epochDay) {
    return Math.floorMod(epochDay + 3L, 7);
  }

  public static int getYear(int epochDay) {
    long century = (4 * (epochDay + EPOCH_OFFSET) + 3) / DAYS_PER_400_YEARS;
    int yearOfCentury = getQuarterDaysOfCentury(epochDay) / DAYS_PER_4_YEARS;
    int januaryBit = (DAYS_FROM_MARCH_TO_JANUARY - 1 - getDaysSinceMarch(epochDay)) >>> 31;
    return (int) (100 * century - 400 * SHIFT_CYCLES) + yearOfCentury + januaryBit;
  }

  public static int getMonth(int epochDay) {
    // From March on, each five months have 153 days.
    return ((5 * getDaysSinceMarch(epochDay) + 2) / 153 + 2) % 12 + 1;
  }

  static int getDayOfMonth(int epochDay) {
    return (5 * getDaysSinceMarch(epochDay) + 2) % 153 / 5 + 1;
  }

  private static int getQuarterDaysOfCentury(int epochDay) {
    return (int) ((4 * (epochDay + EPOCH_OFFSET) + 3) % DAYS_PER_400_YEARS) | 3;
  }

  private static int getDaysSinceMarch(int epochDay) {
    return getQuarterDaysOfCentury(epochDay) % DAYS_PER_4_YEARS / 4;
  }
}
