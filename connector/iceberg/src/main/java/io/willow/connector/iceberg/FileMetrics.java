package io.willow.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.WrittenFile;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Converts the metrics of a written file. The library holds those of all files until it commits. As
 * hash maps they were a hundred objects per file, whose collection stalled the coordinator for
 * seconds, so they are views of a few arrays.
 */
final class FileMetrics {
  private static final int MAX_BOUND_LENGTH = 16;

  /** A map from field ids. {@code values} takes an index in {@code ids}. */
  private static final class FieldMap<V> extends AbstractMap<Integer, V> {
    private final int[] ids;
    private final IntFunction<V> values;

    FieldMap(int[] ids, IntFunction<V> values) {
      this.ids = ids;
      this.values = values;
    }

    @Override
    public Set<Entry<Integer, V>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return ids.length;
        }

        @Override
        public Iterator<Entry<Integer, V>> iterator() {
          return new Iterator<>() {
            private int index;

            @Override
            public boolean hasNext() {
              return index < ids.length;
            }

            @Override
            public Entry<Integer, V> next() {
              return Map.entry(ids[index], values.apply(index++));
            }
          };
        }
      };
    }
  }

  private FileMetrics() {}

  static Metrics createMetrics(WrittenFile file, Schema schema) {
    List<ColumnMetrics> columns = file.metrics();
    long rowCount = file.rowCount();
    int[] ids = new int[columns.size()];
    long[] counts = new long[2 * ids.length];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = columns.get(index).fieldId();
      counts[2 * index] = columns.get(index).sizeBytes();
      counts[2 * index + 1] = columns.get(index).nullCount();
    }
    return new Metrics(
        rowCount,
        new FieldMap<>(ids, index -> counts[2 * index]),
        new FieldMap<>(ids, _ -> rowCount),
        new FieldMap<>(ids, index -> counts[2 * index + 1]),
        null,
        createBounds(columns, schema, false),
        createBounds(columns, schema, true));
  }

  private static Map<Integer, ByteBuffer> createBounds(
      List<ColumnMetrics> columns, Schema schema, boolean isUpper) {
    int[] ids = new int[columns.size()];
    int[] offsets = new int[columns.size() + 1];
    // A character takes up to four bytes. Workers omit longer binary bounds.
    ByteBuffer buffer = ByteBuffer.allocate(4 * MAX_BOUND_LENGTH * columns.size());
    int count = 0;
    for (ColumnMetrics column : columns) {
      Object bound = isUpper ? column.max() : column.min();
      if (encodeBound(schema.findType(column.fieldId()), bound, isUpper)
          instanceof ByteBuffer value) {
        ids[count++] = column.fieldId();
        offsets[count] = buffer.put(value).position();
      }
    }
    byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
    return new FieldMap<>(
        Arrays.copyOf(ids, count),
        index -> ByteBuffer.wrap(Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1])));
  }

  private static @Nullable ByteBuffer encodeBound(
      Type type, @Nullable Object bound, boolean isUpper) {
    if (bound == null) {
      return null;
    }
    Object value = IcebergTypes.toInternalValue(type, bound);
    if (value instanceof String text) {
      if (!Arrays.equals(text.getBytes(UTF_8), (byte[]) bound)) {
        return null;
      }
      value =
          isUpper
              ? UnicodeUtil.truncateStringMax(text, MAX_BOUND_LENGTH)
              : UnicodeUtil.truncateStringMin(text, MAX_BOUND_LENGTH);
    }
    return Conversions.toByteBuffer(type, value);
  }
}
