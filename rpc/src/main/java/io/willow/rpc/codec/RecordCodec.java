package io.willow.rpc.codec;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.DateTimeException;
import java.util.Map;

/**
 * A compact binary encoding of records, derived from their declarations. Thread-safe.
 *
 * <p>Components may be {@code boolean}, {@code int}, {@code long}, {@code float}, {@code double},
 * their boxes, {@code String}, {@code BigInteger}, {@code BigDecimal}, arrays of {@code byte},
 * {@code int}, {@code long} and {@code double}, enums, records, sealed interfaces of those, and
 * {@code List}, {@code Set} and {@code Map}, which keep their iteration order. Any reference may be
 * null.
 *
 * <p>A component declared as {@code Object} holds a scalar, a date, or a list or map of those.
 *
 * <p>The bytes never name a class: decoding constructs only types that the root type declares.
 * Adding an enum constant or a variant is compatible. Changing a record's components is not, so
 * whoever stores these bytes also stores a version.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final ValueCodec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    this.codec = CompositeCodecs.getCodec(type);
  }

  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  public byte[] encode(T value) {
    ByteWriter output = new ByteWriter();
    codec.write(output, value);
    return output.toByteArray();
  }

  /** Encodes {@code value} without holding all of its bytes in memory. */
  public void writeValue(T value, OutputStream sink, SharedRecords sharedRecords) {
    ByteWriter output = new ByteWriter(sink, sharedRecords, Integer.MAX_VALUE, Long.MAX_VALUE);
    codec.write(output, value);
    output.flushBuffer();
  }

  /** Decodes what {@link #writeValue} wrote, at any depth. The caller has verified a checksum. */
  public T readValue(
      InputStream source,
      Map<Class<?>, RecordMigration<?, ?>> migrations,
      SharedRecords sharedRecords) {
    return readValue(new ByteReader(source, migrations, sharedRecords));
  }

  private T readValue(ByteReader input) {
    T value;
    try {
      value = type.cast(codec.read(input));
    } catch (DateTimeException e) {
      throw new MalformedMessageException("The message has an invalid date: " + e.getMessage(), e);
    }
    if (input.getRemainingBytes() != 0) {
      throw new MalformedMessageException(
          "%d bytes follow the encoded %s"
              .formatted(input.getRemainingBytes(), type.getSimpleName()));
    }
    return value;
  }

  /**
   * Returns the length of the encoding without allocating it.
   *
   * @throws EncodingLimitException above {@code maxBytes}, or if {@link #decode} would refuse the
   *     depth
   */
  public int measureBytes(T value, int maxBytes) {
    ByteWriter output =
        new ByteWriter(
            OutputStream.nullOutputStream(), SharedRecords.NONE, ByteReader.MAX_DEPTH, maxBytes);
    codec.write(output, value);
    return Math.toIntExact(output.flushBuffer());
  }

  /**
   * Decodes untrusted bytes, allocating no more than a constant factor of their length.
   *
   * @throws MalformedMessageException if {@code bytes} is not exactly one encoded value
   */
  public T decode(byte[] bytes) {
    return decode(bytes, Map.of());
  }

  /** Decodes bytes of an earlier version, with a migration for each record that changed since. */
  public T decode(byte[] bytes, Map<Class<?>, RecordMigration<?, ?>> migrations) {
    return readValue(new ByteReader(bytes, migrations));
  }
}
