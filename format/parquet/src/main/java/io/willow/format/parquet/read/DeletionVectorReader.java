package io.willow.format.parquet.read;

import io.willow.format.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;

/**
 * Streams the positions of a {@code deletion-vector-v1} blob of Iceberg's Puffin format: a 64-bit
 * Roaring bitmap in the portable layout. The Roaring library would hold all of it on the heap.
 */
final class DeletionVectorReader {
  private static final int MAGIC = 0x6439D3D1;
  private static final int COOKIE_WITHOUT_RUNS = 12346;
  private static final int COOKIE_WITH_RUNS = 12347;
  private static final int MIN_CONTAINERS_WITH_OFFSETS = 4;
  private static final int MAX_ARRAY_CARDINALITY = 4096;
  private static final int CONTAINER_SIZE = 1 << 16;

  private final InputStream input;
  private final LongConsumer positions;

  private DeletionVectorReader(InputStream input, LongConsumer positions) {
    this.input = input;
    this.positions = positions;
  }

  static void readPositions(InputStream blob, long length, LongConsumer positions)
      throws IOException {
    DeletionVectorReader frame = new DeletionVectorReader(blob, positions);
    int contentLength = frame.readBytes(Integer.BYTES).order(ByteOrder.BIG_ENDIAN).getInt();
    CRC32 checksum = new CRC32();
    DeletionVectorReader content =
        new DeletionVectorReader(new CheckedInputStream(blob, checksum), positions);
    check(
        contentLength == length - 2 * Integer.BYTES && content.readInt() == MAGIC,
        "length or magic number");
    for (long count = content.readBytes(Long.BYTES).getLong(); count > 0; count--) {
      content.readBitmap((long) content.readInt() << Integer.SIZE);
    }
    check(
        frame.readBytes(Integer.BYTES).order(ByteOrder.BIG_ENDIAN).getInt()
            == (int) checksum.getValue(),
        "checksum");
  }

  private void readBitmap(long base) throws IOException {
    int cookie = readInt();
    boolean hasRuns = (cookie & 0xFFFF) == COOKIE_WITH_RUNS;
    check(hasRuns || cookie == COOKIE_WITHOUT_RUNS, "cookie");
    int containerCount = hasRuns ? (cookie >>> 16) + 1 : readInt();
    check(containerCount >= 0 && containerCount <= CONTAINER_SIZE, "container count");
    BitSet runContainers =
        BitSet.valueOf(readBytes(hasRuns ? Math.ceilDiv(containerCount, Byte.SIZE) : 0));
    ByteBuffer headers = readBytes(4 * containerCount);
    if (!hasRuns || containerCount >= MIN_CONTAINERS_WITH_OFFSETS) {
      readBytes(4 * containerCount);
    }
    for (int index = 0; index < containerCount; index++) {
      long start = base + ((long) headers.getChar() << 16);
      int cardinality = headers.getChar() + 1;
      if (runContainers.get(index)) {
        for (ByteBuffer runs = readBytes(4 * readBytes(2).getChar()); runs.hasRemaining(); ) {
          long first = start + runs.getChar();
          LongStream.rangeClosed(first, first + runs.getChar()).forEach(positions);
        }
      } else if (cardinality <= MAX_ARRAY_CARDINALITY) {
        for (ByteBuffer values = readBytes(2 * cardinality); values.hasRemaining(); ) {
          positions.accept(start + values.getChar());
        }
      } else {
        BitSet.valueOf(readBytes(CONTAINER_SIZE / Byte.SIZE)).stream()
            .forEach(bit -> positions.accept(start + bit));
      }
    }
  }

  private int readInt() throws IOException {
    return readBytes(Integer.BYTES).getInt();
  }

  private ByteBuffer readBytes(int count) throws IOException {
    byte[] bytes = input.readNBytes(count);
    check(bytes.length == count, "length");
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void check(boolean isValid, String part) {
    if (!isValid) {
      throw new MalformedDataException("a deletion vector has an invalid " + part);
    }
  }
}
