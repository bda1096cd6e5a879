package io.willow.format.parquet.read;

import io.willow.columnar.StringView;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** Decodes DELTA_LENGTH_BYTE_ARRAY, and DELTA_BYTE_ARRAY, which adds shared prefixes to it. */
final class DeltaStringDecoder implements ValueDecoder {
  private final ByteWindow input;
  private final @Nullable Buffer prefixLengths;
  private final Buffer suffixLengths;
  private final Buffer strings;
  private final int valueCount;
  private int nextIndex;
  private long previousOffset;
  private int previousLength;

  /** Creates a decoder; {@code prefixLengths} is null for DELTA_LENGTH_BYTE_ARRAY. */
  DeltaStringDecoder(
      ByteWindow input,
      int maxCount,
      @Nullable Buffer prefixLengths,
      Buffer suffixLengths,
      Buffer strings) {
    this.input = input;
    this.prefixLengths = prefixLengths;
    this.suffixLengths = suffixLengths;
    this.strings = strings;
    int prefixCount =
        prefixLengths == null ? maxCount : readLengths(input, maxCount, prefixLengths);
    valueCount = readLengths(input, prefixCount, suffixLengths);
  }

  private static int readLengths(ByteWindow input, int maxCount, Buffer target) {
    DeltaIntegerDecoder decoder = new DeltaIntegerDecoder(input, Integer.BYTES);
    long count = decoder.getRemainingCount();
    if (count > maxCount) {
      throw new MalformedDataException(
          "a page of " + maxCount + " values has " + count + " lengths");
    }
    decoder.decodeTo((int) count, target.ensureCapacity(decoder.getTargetBytes(count)));
    return (int) count;
  }

  private static long getLength(@Nullable Buffer lengths, int index) {
    return lengths == null
        ? 0
        : Integer.toUnsignedLong(NativeMemory.getInt(lengths.getAddress() + 4L * index));
  }

  private long sumLengths(Buffer lengths, int count) {
    long sum = 0;
    for (int index = nextIndex; index < nextIndex + count; index++) {
      sum += getLength(lengths, index);
    }
    return sum;
  }

  @Override
  public int prepare(int maxCount) {
    long bytes = 0;
    for (int count = 0; count < Math.min(maxCount, valueCount - nextIndex); count++) {
      bytes += getLength(prefixLengths, nextIndex + count);
      bytes += getLength(suffixLengths, nextIndex + count);
      if (bytes > PageReader.WINDOW_BYTES / 2) {
        return Math.max(1, count);
      }
    }
    return maxCount;
  }

  @Override
  public long decode(int count, Scratch scratch) {
    if (count > valueCount - nextIndex) {
      throw new MalformedDataException("a delta-encoded page has too few strings");
    }
    long views = scratch.allocate((long) count * StringView.BYTES);
    long suffixBytes = sumLengths(suffixLengths, count);
    long suffixes = input.take(suffixBytes);
    if (prefixLengths == null) {
      createViews(suffixes, count, views);
    } else {
      NativeMemory.copy(
          strings.getAddress() + previousOffset, strings.getAddress(), previousLength);
      previousOffset = 0;
      long bytes = previousLength + suffixBytes + sumLengths(prefixLengths, count);
      strings.ensureCapacity(bytes, previousLength);
      joinPrefixes(suffixes, count, views);
    }
    nextIndex += count;
    return views;
  }

  private void createViews(long suffixes, int count, long views) {
    long data = suffixes;
    for (int index = 0; index < count; index++) {
      int length = (int) getLength(suffixLengths, nextIndex + index);
      StringView.set(views + (long) index * StringView.BYTES, data, length);
      data += length;
    }
  }

  private void joinPrefixes(long suffixes, int count, long views) {
    long suffix = suffixes;
    for (int index = 0; index < count; index++) {
      long prefixLength = getLength(prefixLengths, nextIndex + index);
      long suffixLength = getLength(suffixLengths, nextIndex + index);
      if (prefixLength > previousLength) {
        throw new MalformedDataException(
            "a prefix of " + prefixLength + " bytes is longer than the previous string");
      }
      long previous = strings.getAddress() + previousOffset;
      long data = previous + previousLength;
      NativeMemory.copy(previous, data, prefixLength);
      NativeMemory.copy(suffix, data + prefixLength, suffixLength);
      suffix += suffixLength;
      previousOffset += previousLength;
      previousLength = (int) (prefixLength + suffixLength);
      StringView.set(views + (long) index * StringView.BYTES, data, previousLength);
    }
  }
}
