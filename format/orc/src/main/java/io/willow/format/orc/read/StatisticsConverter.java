package io.willow.format.orc.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.LegacyCalendar;
import io.willow.format.ColumnStatistics;
import io.willow.format.orc.metadata.FileFooter;
import io.willow.format.orc.metadata.OrcType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.TimeZone;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** Converts statistics to bounds, without those that known bugs of writers make unreliable. */
record StatisticsConverter(FileFooter footer, TimeZone zone) {
  /** HIVE-8732 corrected the merging of maximums, and the order of strings. */
  private static final int FIRST_VERSION_WITH_BOUNDS = 1;

  /** The Java library's bounds of decimals up to 18 digits are wrong in it; see ORC-517. */
  private static final int VERSION_WITH_WRONG_DECIMALS = 6;

  private static final long JAVA_WRITER = 0;
  private static final long CPP_WRITER = 1;
  private static final long MILLIS_PER_DAY = 86_400_000;
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?");

  private record Bounds(@Nullable Object min, @Nullable Object max) {
    static final Bounds NONE = new Bounds(null, null);
  }

  /** {@code column} is not within a list or a map, so it has one entry per row at most. */
  ColumnStatistics convert(
      OrcProto.ColumnStatistics message, OrcType column, DataType tableType, long rowCount) {
    long valueCount = message.getNumberOfValues();
    if (!message.hasNumberOfValues()
        || column.type().isNested()
        || valueCount < 0
        || valueCount > rowCount) {
      return ColumnStatistics.UNKNOWN;
    }
    if (valueCount == 0) {
      return message.getHasNull() ? ColumnStatistics.ALL_NULL : ColumnStatistics.UNKNOWN;
    }
    Bounds bounds =
        footer.getPostScript().writerVersion() < FIRST_VERSION_WITH_BOUNDS
            ? Bounds.NONE
            : getBounds(message, column, tableType);
    return new ColumnStatistics(
        bounds.min,
        bounds.max,
        !message.hasHasNull() || message.getHasNull() || valueCount < rowCount,
        true);
  }

  private Bounds getBounds(OrcProto.ColumnStatistics message, OrcType column, DataType tableType) {
    return switch (column.kind()) {
      case BOOLEAN -> getBooleanBounds(message.getBucketStatistics(), message.getNumberOfValues());
      case BYTE, SHORT, INT, LONG -> getIntegerBounds(message.getIntStatistics());
      case FLOAT, DOUBLE -> getDoubleBounds(message.getDoubleStatistics());
      // Those of CHAR may include the padding, which a scan removes.
      case STRING, VARCHAR -> getStringBounds(message.getStringStatistics());
      case DATE -> getDateBounds(message.getDateStatistics());
      case DECIMAL -> getDecimalBounds(message.getDecimalStatistics(), column.type());
      case TIMESTAMP, TIMESTAMP_INSTANT ->
          getTimestampBounds(
              message.getTimestampStatistics(),
              column.kind() == OrcProto.Type.Kind.TIMESTAMP
                  && tableType.equals(DataType.TIMESTAMP));
      default -> Bounds.NONE;
    };
  }

  private static Bounds getBooleanBounds(OrcProto.BucketStatistics message, long valueCount) {
    return message.getCountCount() == 0
        ? Bounds.NONE
        : new Bounds(
            message.getCount(0) == valueCount ? 1L : 0L, message.getCount(0) == 0 ? 0L : 1L);
  }

  private static Bounds getIntegerBounds(OrcProto.IntegerStatistics message) {
    return message.hasMinimum() && message.hasMaximum()
        ? new Bounds(message.getMinimum(), message.getMaximum())
        : Bounds.NONE;
  }

  /** Writers leave NaN out of the bounds, so only the sum shows that there is none. */
  private static Bounds getDoubleBounds(OrcProto.DoubleStatistics message) {
    return message.hasMinimum()
            && message.hasMaximum()
            && message.hasSum()
            && !Double.isNaN(message.getSum())
            && message.getMinimum() <= message.getMaximum()
        ? new Bounds(message.getMinimum(), message.getMaximum())
        : Bounds.NONE;
  }

  private static Bounds getStringBounds(OrcProto.StringStatistics message) {
    return new Bounds(
        message.hasMinimum()
            ? toBound(message.getMinimum())
            : message.hasLowerBound() ? toBound(message.getLowerBound()) : null,
        message.hasMaximum()
            ? toBound(message.getMaximum())
            : message.hasUpperBound() ? toBound(message.getUpperBound()) : null);
  }

  /** A replacement character stands for invalid UTF-8, whose order is lost. */
  private static byte @Nullable [] toBound(String text) {
    return text.indexOf(0xFFFD) < 0 ? text.getBytes(UTF_8) : null;
  }

  private Bounds getDateBounds(OrcProto.DateStatistics message) {
    if (!message.hasMinimum() || !message.hasMaximum()) {
      return Bounds.NONE;
    }
    long firstDay = footer.isProleptic() ? Long.MIN_VALUE : LegacyCalendar.FIRST_COMMON_DAY;
    return new Bounds(
        message.getMinimum() < firstDay ? null : (Object) (long) message.getMinimum(),
        Math.max(message.getMaximum(), firstDay));
  }

  private Bounds getDecimalBounds(OrcProto.DecimalStatistics message, DataType type) {
    if ((footer.getWriterId() == JAVA_WRITER
            && footer.getPostScript().writerVersion() == VERSION_WITH_WRONG_DECIMALS
            && type.precision() <= DataType.MAX_SHORT_DECIMAL_PRECISION)
        || !DECIMAL.matcher(message.getMinimum()).matches()
        || !DECIMAL.matcher(message.getMaximum()).matches()) {
      return Bounds.NONE;
    }
    // A scan rounds the values that have more digits than their type.
    return new Bounds(
        new BigDecimal(message.getMinimum()).setScale(type.scale(), RoundingMode.FLOOR),
        new BigDecimal(message.getMaximum()).setScale(type.scale(), RoundingMode.CEILING));
  }

  /** The bounds are milliseconds of local time, and up to a second off before 1970. */
  private Bounds getTimestampBounds(OrcProto.TimestampStatistics message, boolean appliesZone) {
    long min = message.getMinimumUtc();
    long max = message.getMaximumUtc();
    if (!message.hasMinimumUtc()
        || !message.hasMaximumUtc()
        || (footer.getWriterId() != JAVA_WRITER && footer.getWriterId() != CPP_WRITER)
        || min < LegacyCalendar.FIRST_COMMON_MICROS / 1000 + 2 * MILLIS_PER_DAY
        || max < min
        || max > Long.MAX_VALUE / 2000) {
      return Bounds.NONE;
    }
    min -=
        (min < MILLIS_PER_DAY ? 1000 : 0)
            + (appliesZone ? streamNearOffsets(min).max().orElseThrow() : 0);
    max +=
        (max < MILLIS_PER_DAY ? 1000 : 0)
            - (appliesZone ? streamNearOffsets(max).min().orElseThrow() : 0);
    return new Bounds(1000 * min, 1000 * max + 999);
  }

  private IntStream streamNearOffsets(long millis) {
    return IntStream.rangeClosed(-2, 2).map(days -> zone.getOffset(millis + days * MILLIS_PER_DAY));
  }
}
