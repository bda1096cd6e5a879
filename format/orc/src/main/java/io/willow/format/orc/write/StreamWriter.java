package io.willow.format.orc.write;

import io.willow.columnar.Validity;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.orc.stream.RunEncoder;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;
import org.apache.orc.OrcProto;

/** One stream of the current stripe: encoded but not compressed, in spillable pages. */
final class StreamWriter {
  /** An encoding, whose ordinal is the number of its positions after the offset in the stream. */
  enum Layout {
    PLAIN,
    RUNS,
    BITS
  }

  private final OrcProto.Stream.Kind kind;
  private final Layout layout;
  private final PagedBytes bytes;

  // The bits that do not yet fill a byte are the low ones.
  private long pendingBits;
  private int pendingBitCount;

  StreamWriter(OrcProto.Stream.Kind kind, Layout layout, PagedBytes bytes) {
    this.kind = kind;
    this.layout = layout;
    this.bytes = bytes;
  }

  OrcProto.Stream.Kind getKind() {
    return kind;
  }

  PagedBytes getBytes() {
    return bytes;
  }

  /** Returns the offset of the next value, and its position in its run, which always is 0. */
  List<Long> getPositions() {
    return List.of(bytes.getLength(), 0L, (long) pendingBitCount).subList(0, getPositionCount());
  }

  int getPositionCount() {
    return 1 + layout.ordinal();
  }

  void writeIntegers(long longs, int count, boolean isSigned, Scratch scratch) {
    long target = scratch.allocate(RunEncoder.getMaxBytes(count));
    bytes.append(target, RunEncoder.encodeIntegers(longs, count, isSigned, target) - target);
  }

  void writeByteRuns(long source, int count, Scratch scratch) {
    long target = scratch.allocate(2L * count + 1);
    bytes.append(target, RunEncoder.encodeBytes(source, count, target) - target);
  }

  /** {@code bitmap} is a {@link Validity} bitmap, or 0 for bits that are all set. */
  void writeBits(long bitmap, int count, Scratch scratch) {
    long packed = scratch.allocate(count / Byte.SIZE + 1L);
    int byteCount = 0;
    for (int start = 0; start < count; start += Integer.SIZE) {
      int bitCount = Math.min(Integer.SIZE, count - start);
      int bits = bitmap == 0 ? -1 : Integer.reverse(NativeMemory.getInt(bitmap + (start >>> 3)));
      pendingBits =
          pendingBits << bitCount | Integer.toUnsignedLong(bits) >>> (Integer.SIZE - bitCount);
      for (pendingBitCount += bitCount;
          pendingBitCount >= Byte.SIZE;
          pendingBitCount -= Byte.SIZE) {
        NativeMemory.putByte(
            packed + byteCount++, (byte) (pendingBits >>> (pendingBitCount - Byte.SIZE)));
      }
    }
    writeByteRuns(packed, byteCount, scratch);
  }

  /** Pads the last byte of a stream of bits, and writes it as a sequence of one. */
  void flushBits() {
    if (pendingBitCount > 0) {
      bytes.append(new byte[] {-1, (byte) (pendingBits << (Byte.SIZE - pendingBitCount))});
      pendingBitCount = 0;
    }
  }
}
