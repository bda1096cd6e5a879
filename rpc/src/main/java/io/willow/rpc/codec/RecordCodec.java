package io.willow.rpc.codec;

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
    ByteReader input = new ByteReader(bytes, migrations);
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
}
