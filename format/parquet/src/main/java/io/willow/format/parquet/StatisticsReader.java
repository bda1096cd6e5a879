package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.LegacyCalendar;
import io.willow.format.ColumnStatistics;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.ColumnNode.Representation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Decodes the statistics of a column chunk, keeping only what is safe to prune with. */
final class StatisticsReader {
  private static final int MAX_BOUND_BYTES = 256;

  /** Larger data pages hold plain values: the writer abandoned the dictionary, at any size. */
  private static final int MAX_INDEX_BYTES = 3;

  private static final int DICTIONARY_COMPRESSION_RATIO = 4;

  private static final int COMPRESSED_STRING_BYTES = 10;
  private static final int PAGE_HEADER_BYTES = 20;

  private StatisticsReader() {}

  static ColumnStatistics readStatistics(Leaf leaf, ColumnMetaData metadata) {
    Statistics statistics =
        metadata.isSetStatistics() ? metadata.getStatistics() : new Statistics();
    long nullCount = statistics.isSetNull_count() ? statistics.getNull_count() : -1;
    if (leaf.isAlwaysNull() || nullCount == metadata.getNum_values()) {
      return ColumnStatistics.ALL_NULL;
    }
    boolean useDeprecated = !needsColumnOrder(leaf, metadata);
    Object min = decodeBound(leaf, useDeprecated ? statistics.getMin() : statistics.getMin_value());
    Object max = decodeBound(leaf, useDeprecated ? statistics.getMax() : statistics.getMax_value());
    // A field is also NULL where its struct is, which a writer might not count.
    boolean mayHaveNulls = leaf.definitionLevel() > (nullCount == 0 ? 1 : 0);
    if (min == null || max == null || ColumnStatistics.compareBounds(min, max) > 0) {
      return new ColumnStatistics(null, null, mayHaveNulls, true);
    }
    if (leaf.type().isDatetime() && !leaf.calendar().equals(StoredCalendar.PROLEPTIC)) {
      // A scan may rebase earlier values. They then stay below firstCommonValue + margin.
      boolean isDate = leaf.type().equals(DataType.DATE);
      long firstCommonValue =
          isDate ? LegacyCalendar.FIRST_COMMON_DAY : LegacyCalendar.FIRST_COMMON_MICROS;
      if ((Long) min < firstCommonValue) {
        long margin = isDate ? 2 : TimeUnit.DAYS.toMicros(2);
        return new ColumnStatistics(
            null, Math.max((Long) max, firstCommonValue + margin), mayHaveNulls, true);
      }
    }
    // Writers leave NaN out of the statistics, but in SQL it is the largest value.
    return new ColumnStatistics(
        min, leaf.type().isFloatingPoint() ? null : max, mayHaveNulls, true);
  }

  /**
   * Returns whether the bounds are {@code min_value} and {@code max_value}, which are undefined
   * without the column's entry in {@code column_orders}. The deprecated {@code min} and {@code max}
   * always use signed comparison.
   */
  static boolean needsColumnOrder(Leaf leaf, ColumnMetaData metadata) {
    Statistics statistics = metadata.getStatistics();
    return !(statistics != null
        && statistics.isSetMin()
        && statistics.isSetMax()
        && hasSignedOrder(leaf));
  }

  /** Returns 0 if the writer did not count. */
  static long readNullCount(ColumnMetaData metadata) {
    return metadata.isSetStatistics()
        ? Math.max(0, Math.min(metadata.getStatistics().getNull_count(), metadata.getNum_values()))
        : 0;
  }

  /** Few writers count distinct values, but the size of the dictionary page approximates them. */
  static long estimateDistinctCount(Leaf leaf, ColumnMetaData metadata) {
    if (metadata.isSetStatistics() && metadata.getStatistics().getDistinct_count() > 0) {
      return metadata.getStatistics().getDistinct_count();
    }
    long dictionaryBytes = metadata.getData_page_offset() - metadata.getDictionary_page_offset();
    if (metadata.getDictionary_page_offset() <= 0
        || dictionaryBytes <= 0
        || metadata.getTotal_uncompressed_size() - DICTIONARY_COMPRESSION_RATIO * dictionaryBytes
            > MAX_INDEX_BYTES * (metadata.getNum_values() - readNullCount(metadata))) {
      return metadata.getNum_values();
    }
    int entryBytes =
        leaf.storedType() == Type.BYTE_ARRAY
            ? COMPRESSED_STRING_BYTES
            : Math.max(1, leaf.storedWidth() / 2);
    return Math.max(1, (dictionaryBytes - PAGE_HEADER_BYTES) / entryBytes);
  }

  private static boolean hasSignedOrder(Leaf leaf) {
    return leaf.storedType() != Type.BYTE_ARRAY
        && leaf.storedType() != Type.FIXED_LEN_BYTE_ARRAY
        && leaf.representation() != Representation.UNSIGNED_INT32
        && leaf.representation() != Representation.UNSIGNED_INT64;
  }

  private static @Nullable Object decodeBound(Leaf leaf, byte @Nullable [] bytes) {
    if (bytes == null
        || bytes.length > MAX_BOUND_BYTES
        || (leaf.storedType() != Type.BYTE_ARRAY && bytes.length != leaf.storedWidth())) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return switch (leaf.storedType()) {
      case BOOLEAN -> bytes[0] & 1L;
      case INT32 -> decodeInteger(leaf, buffer.getInt());
      case INT64 -> decodeInteger(leaf, buffer.getLong());
      case FLOAT -> rejectNaN(buffer.getFloat());
      case DOUBLE -> rejectNaN(buffer.getDouble());
      case INT96 -> null;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        if (leaf.type().isDecimal() && bytes.length > 0) {
          yield new BigDecimal(new BigInteger(bytes), leaf.type().scale());
        }
        yield leaf.representation() == Representation.NATIVE ? bytes : null;
      }
    };
  }

  private static @Nullable Double rejectNaN(double value) {
    return Double.isNaN(value) ? null : value;
  }

  private static @Nullable Object decodeInteger(Leaf leaf, long value) {
    return switch (leaf.representation()) {
      case UNSIGNED_INT32 -> value & 0xFFFF_FFFFL;
      case UNSIGNED_INT64 -> new BigDecimal(Long.toUnsignedString(value));
      case MILLISECONDS, INT32_MILLISECONDS -> TimeUnit.MILLISECONDS.toMicros(value);
      case NANOSECONDS -> Math.floorDiv(value, 1000);
      default ->
          leaf.type().isDecimal() ? BigDecimal.valueOf(value, leaf.type().scale()) : (Object) value;
    };
  }
}
