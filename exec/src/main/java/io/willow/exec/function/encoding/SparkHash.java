package io.willow.exec.function.encoding;

import io.airlift.compress.v3.xxhash.XxHash64Hasher;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.StringView;
import io.willow.columnar.Values;
import io.willow.exec.function.runtime.ElementCursor;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.memory.NativeMemory;
import io.willow.plan.function.TypeCoercion;
import java.util.List;

/**
 * The functions {@code hash} and {@code xxhash64}, with the same results as in Spark, because jobs
 * store them and sample by them. Each non-null scalar is hashed with the previous hash as its seed.
 */
enum SparkHash implements RowFunction.NullAware {
  /** MurmurHash3 x86_32, except that each trailing byte is mixed in as a sign-extended block. */
  MURMUR3 {
    @Override
    long hashBytes(long data, int length, long seed) {
      int hash = (int) seed;
      int offset = 0;
      while (offset < length) {
        boolean isWholeBlock = offset < (length & ~3);
        hash =
            Murmur3.addBlock(
                hash,
                isWholeBlock
                    ? NativeMemory.getInt(data + offset)
                    : NativeMemory.getByte(data + offset));
        offset += isWholeBlock ? 4 : 1;
      }
      return Murmur3.finishHash(hash, length);
    }
  },
  XXHASH64 {
    @Override
    long hashBytes(long data, int length, long seed) {
      return XxHash64Hasher.hash(NativeMemory.asSegment(data, length), seed);
    }
  };

  private static final long INITIAL_SEED = 42;

  abstract long hashBytes(long data, int length, long seed);

  @Override
  public void compute(Invocation call) {
    long hash = INITIAL_SEED;
    for (int index = 0; index < call.getArgumentCount(); index++) {
      hash =
          call.isNull(index)
              ? hash
              : hashValue(call.getType(index), call.getAddress(index), hash, call.getBuffer());
    }
    call.setInteger(hash);
  }

  private long hashValue(DataType type, long address, long seed, ValueBuffer buffer) {
    if (type.equals(TypeCoercion.CALENDAR_INTERVAL)) {
      return hashInterval((List<?>) Values.read(type, address), seed, buffer);
    }
    return switch (type.physicalType()) {
      case BOOLEAN -> hashWord(NativeMemory.getByte(address), 4, seed, buffer);
      case INT32 -> hashBytes(address, 4, seed);
      case INT64 -> hashBytes(address, 8, seed);
      case FLOAT ->
          hashWord(Float.floatToIntBits(NativeMemory.getFloat(address) + 0f), 4, seed, buffer);
      case DOUBLE ->
          hashWord(Double.doubleToLongBits(NativeMemory.getDouble(address) + 0d), 8, seed, buffer);
      case INT128 -> {
        byte[] bytes = Decimals.read(type, address).unscaledValue().toByteArray();
        NativeMemory.copyFromArray(bytes, 0, buffer.getSlot(), bytes.length);
        yield hashBytes(buffer.getSlot(), bytes.length, seed);
      }
      case VIEW ->
          type.isNested()
              ? hashElements(new ElementCursor(type, address, buffer), seed, buffer.next())
              : hashBytes(StringView.dataAddress(address), StringView.length(address), seed);
    };
  }

  /** Spark's generated code hashes the microseconds and the months, but not the days. */
  private long hashInterval(List<?> parts, long seed, ValueBuffer buffer) {
    long hash = hashWord((Long) parts.getLast(), 8, seed, buffer);
    return hashWord((Long) parts.getFirst(), 4, hash, buffer);
  }

  private long hashWord(long word, int byteCount, long seed, ValueBuffer buffer) {
    NativeMemory.putLong(buffer.getSlot(), word);
    return hashBytes(buffer.getSlot(), byteCount, seed);
  }

  private long hashElements(ElementCursor cursor, long seed, ValueBuffer buffer) {
    long hash = seed;
    while (cursor.advance()) {
      hash = cursor.isNull() ? hash : hashValue(cursor.getType(), cursor.getValue(), hash, buffer);
    }
    return hash;
  }
}
