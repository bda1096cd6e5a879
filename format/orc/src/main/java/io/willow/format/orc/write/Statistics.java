package io.willow.format.orc.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.row.LongArrays;
import io.willow.format.ColumnStatistics;
import java.math.BigDecimal;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** The statistics of one column's stored values in a row group, a stripe or a file. */
final class Statistics {
  /** A longer string is recorded as a bound. */
  static final int MAX_STRING_BYTES = 128;

  private long valueCount;
  private boolean hasNull;

  // Bounds as in ColumnStatistics. A string has at most one byte above the limit.
  private @Nullable Object min;
  private @Nullable Object max;

  /** The bytes of strings, or the count of true values. */
  private long sum;

  /** Readers trust the bounds only if this is not NaN. */
  private double floatingSum;

  void addCounts(long addedValueCount, boolean addsNull) {
    valueCount += addedValueCount;
    hasNull |= addsNull;
  }

  void addRange(Object low, Object high) {
    min = min == null || ColumnStatistics.compareBounds(low, min) < 0 ? low : min;
    max = max == null || ColumnStatistics.compareBounds(high, max) > 0 ? high : max;
  }

  void addLongs(long longs, int count) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      low = Math.min(low, LongArrays.get(longs, index));
      high = Math.max(high, LongArrays.get(longs, index));
    }
    addRange(low, high);
  }

  void addSum(long addend) {
    sum += addend;
  }

  void addFloatingSum(double addend) {
    floatingSum += addend;
  }

  void merge(Statistics other) {
    addCounts(other.valueCount, other.hasNull);
    if (other.min != null && other.max != null) {
      addRange(other.min, other.max);
    }
    sum += other.sum;
    floatingSum += other.floatingSum;
  }

  boolean hasNull() {
    return hasNull;
  }

  OrcProto.ColumnStatistics toMessage(OrcProto.Type type) {
    OrcProto.ColumnStatistics.Builder message =
        OrcProto.ColumnStatistics.newBuilder().setNumberOfValues(valueCount).setHasNull(hasNull);
    if (type.getKind() == OrcProto.Type.Kind.BOOLEAN) {
      message.setBucketStatistics(OrcProto.BucketStatistics.newBuilder().addCount(sum));
    } else if (type.getKind() == OrcProto.Type.Kind.BINARY) {
      message.setBinaryStatistics(OrcProto.BinaryStatistics.newBuilder().setSum(sum));
    } else if (min != null && max != null) {
      setBounds(message, type, min, max);
    }
    return message.build();
  }

  private void setBounds(
      OrcProto.ColumnStatistics.Builder message, OrcProto.Type type, Object low, Object high) {
    switch (type.getKind()) {
      case FLOAT, DOUBLE ->
          message.setDoubleStatistics(
              OrcProto.DoubleStatistics.newBuilder()
                  .setMinimum((Double) low)
                  .setMaximum((Double) high)
                  .setSum(floatingSum));
      case DECIMAL ->
          message.setDecimalStatistics(
              OrcProto.DecimalStatistics.newBuilder()
                  .setMinimum(((BigDecimal) low).toPlainString())
                  .setMaximum(((BigDecimal) high).toPlainString()));
      case DATE ->
          message.setDateStatistics(
              OrcProto.DateStatistics.newBuilder()
                  .setMinimum(((Long) low).intValue())
                  .setMaximum(((Long) high).intValue()));
      case TIMESTAMP ->
          message.setTimestampStatistics(
              OrcProto.TimestampStatistics.newBuilder()
                  .setMinimumUtc((Long) low)
                  .setMaximumUtc((Long) high));
      case STRING -> setStringBounds(message, (byte[]) low, (byte[]) high);
      default ->
          message.setIntStatistics(
              OrcProto.IntegerStatistics.newBuilder()
                  .setMinimum((Long) low)
                  .setMaximum((Long) high));
    }
  }

  /** Java's reader takes string statistics without bounds for those of NULLs, so it gets none. */
  private void setStringBounds(OrcProto.ColumnStatistics.Builder message, byte[] low, byte[] high) {
    String lowText = decodePrefix(low);
    String highText = decodePrefix(high);
    if (lowText == null || highText == null) {
      return;
    }
    OrcProto.StringStatistics.Builder bounds = OrcProto.StringStatistics.newBuilder().setSum(sum);
    if (low.length <= MAX_STRING_BYTES) {
      bounds.setMinimum(lowText);
    } else {
      bounds.setLowerBound(lowText);
    }
    int end = highText.length() - 1;
    while (end >= 0 && highText.charAt(end) >= Character.MIN_SURROGATE - 1) {
      end--;
    }
    if (high.length <= MAX_STRING_BYTES) {
      message.setStringStatistics(bounds.setMaximum(highText));
    } else if (end >= 0) {
      message.setStringStatistics(
          bounds.setUpperBound(highText.substring(0, end) + (char) (highText.charAt(end) + 1)));
    }
  }

  /** Returns the whole characters within the limit, or null if they are not UTF-8. */
  private static @Nullable String decodePrefix(byte[] bytes) {
    int length = Math.min(bytes.length, MAX_STRING_BYTES);
    while (length > 0 && length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
      length--;
    }
    String text = new String(bytes, 0, length, UTF_8);
    return text.indexOf(0xFFFD) < 0 ? text : null;
  }
}
