package io.willow.rpc.codec;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.DateTimeException;
import java.util.Map;
import java.util.function.IntFunction;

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
 * <p>The bytes never name a class: decoding constructs only types that the root type declares. They
 * depend on a feature level, which omits what was added {@link io.willow.columnar.Since} a later
 * one. Any other change of a record's components needs a {@link RecordMigration}.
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

  /**
   * Returns the lowest supported feature level that can express {@code value}, followed by its
   * encoding at that level. Use this for bytes that are nested in a message, or kept in memory.
   */
  public byte[] encode(T value) {
    return encodeAtLowestLevel(value, ByteWriter::new);
  }

  /**
   * Like {@link #encode(Object)}, with the limits of {@link #measureBytes}.
   *
   * @throws EncodingLimitException before it has allocated much more than {@code maxBytes}
   */
  public byte[] encodeWithinLimits(T value, int maxBytes) {
    return encodeAtLowestLevel(
        value,
        level -> new ByteWriter(level, null, SharedRecords.NONE, ByteReader.MAX_DEPTH, maxBytes));
  }

  private byte[] encodeAtLowestLevel(T value, IntFunction<ByteWriter> writerFactory) {
    int level = FeatureLevels.SUPPORTED.min();
    while (true) {
      ByteWriter output = writerFactory.apply(level);
      output.writeByte(level);
      try {
        codec.write(output, value);
        return output.toByteArray();
      } catch (FeatureLevelException e) {
        level = e.getRequiredLevel();
      }
    }
  }

  /**
   * Encodes {@code value} for a reader that knows {@code level}.
   *
   * @throws FeatureLevelException if {@code value} needs a higher level
   */
  public byte[] encode(T value, int level) {
    ByteWriter output = new ByteWriter(level);
    codec.write(output, value);
    return output.toByteArray();
  }

  /**
   * Decodes the result of {@link #encode(Object)}. The bytes may be untrusted: this allocates no
   * more than a constant factor of their length.
   *
   * @throws MalformedMessageException if {@code bytes} is not exactly one encoded value
   */
  public T decode(byte[] bytes) {
    int level = bytes.length == 0 ? 0 : Byte.toUnsignedInt(bytes[0]);
    if (level < FeatureLevels.FIRST_PREFIXED_LEVEL || level > FeatureLevels.SUPPORTED.max()) {
      throw new MalformedMessageException(
          "The %s has feature level %d, but this release supports %s"
              .formatted(type.getSimpleName(), level, FeatureLevels.SUPPORTED));
    }
    return readValue(new ByteReader(level, bytes, 1));
  }

  /** Like {@link #decode(byte[])}, for the result of {@link #encode(Object, int)}. */
  public T decode(byte[] bytes, int level) {
    return readValue(new ByteReader(level, bytes, 0));
  }

  /** Encodes {@code value} without holding all of its bytes in memory. */
  public void writeValue(T value, int level, OutputStream sink, SharedRecords sharedRecords) {
    ByteWriter output =
        new ByteWriter(level, sink, sharedRecords, Integer.MAX_VALUE, Long.MAX_VALUE);
    codec.write(output, value);
    output.flushBuffer();
  }

  /** Decodes what {@link #writeValue} wrote, at any depth. The caller has verified a checksum. */
  public T readValue(
      InputStream source,
      int level,
      Map<Class<?>, RecordMigration<?, ?>> migrations,
      SharedRecords sharedRecords) {
    return readValue(new ByteReader(level, source, migrations, sharedRecords));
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
            FeatureLevels.SUPPORTED.max(),
            OutputStream.nullOutputStream(),
            SharedRecords.NONE,
            ByteReader.MAX_DEPTH,
            maxBytes);
    codec.write(output, value);
    return Math.toIntExact(output.flushBuffer());
  }
}
