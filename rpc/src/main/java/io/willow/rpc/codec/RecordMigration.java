package io.willow.rpc.codec;

import java.util.function.Function;

/**
 * Decodes a record that was encoded before its components changed.
 *
 * @param encodedType a record with the components that {@code type} had when it was encoded
 */
public record RecordMigration<T extends Record, E extends Record>(
    Class<T> type, Class<E> encodedType, Function<E, T> conversion) {
  T read(ByteReader input) {
    return conversion.apply(encodedType.cast(CompositeCodecs.getCodec(encodedType).read(input)));
  }
}
