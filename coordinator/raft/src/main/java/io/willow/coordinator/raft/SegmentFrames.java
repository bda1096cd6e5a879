package io.willow.coordinator.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * Tells a torn write at the end of a Ratis log segment from damage to acknowledged entries.
 *
 * <pre>frame = length (varint) | entry | CRC32C of both (4)</pre>
 */
final class SegmentFrames {
  static final int MAX_SERIALIZED_ENTRY_BYTES = 2 * RaftNode.MAX_ENTRY_BYTES;

  /** The first byte of every entry. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private static final int MAX_LENGTH_BYTES = 4;
  private static final int SECTOR_BYTES = 512;

  private SegmentFrames() {}

  static int getFrameBytes(int entryBytes) {
    return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + Integer.BYTES;
  }

  static byte[] encodeFrame(LogEntryProto entry) throws IOException {
    byte[] frame = new byte[getFrameBytes(entry.getSerializedSize())];
    int checksumOffset = frame.length - Integer.BYTES;
    CodedOutputStream.newInstance(frame).writeMessageNoTag(entry);
    ByteBuffer.wrap(frame).putInt(checksumOffset, computeChecksum(frame, 0, checksumOffset));
    return frame;
  }

  static boolean isZero(byte[] bytes, int start, int end) {
    return IntStream.range(start, end).allMatch(index -> bytes[index] == 0);
  }

  /**
   * Returns whether the invalid frame at {@code offset} is the last one and was written only in
   * part. One power loss can tear an unacknowledged write on every coordinator, so that must not
   * count as a lost log. Segments are preallocated with zeros, so a torn frame has zeros for a
   * suffix or for a whole sector, which a flipped bit does not cause.
   */
  static boolean isTornEntry(byte[] segment, int offset) throws IOException {
    if (hasValidEntryAfter(segment, offset) || hasFlippedLengthBit(segment, offset)) {
      return false;
    }
    // The copies have zeros beyond the end of the file.
    byte[] length =
        Arrays.copyOf(
            Arrays.copyOfRange(segment, offset, offset + MAX_LENGTH_BYTES), MAX_LENGTH_BYTES + 1);
    int entryBytes = openFrame(length, 0).readRawVarint32();
    int endOffset = offset + getFrameBytes(entryBytes);
    return entryBytes <= MAX_SERIALIZED_ENTRY_BYTES
        && isZero(segment, endOffset, segment.length)
        && (hasUnwrittenSuffix(Arrays.copyOfRange(segment, offset, endOffset))
            || hasUnwrittenSector(segment, offset, Math.min(endOffset, segment.length)));
  }

  /** A checksum can end in zeros by chance, so its bytes before them must be the correct ones. */
  private static boolean hasUnwrittenSuffix(byte[] frame) {
    int checksumOffset = frame.length - Integer.BYTES;
    int difference =
        ByteBuffer.wrap(frame).getInt(checksumOffset) ^ computeChecksum(frame, 0, checksumOffset);
    int correctBytes = Integer.numberOfLeadingZeros(difference) / Byte.SIZE;
    return correctBytes < Integer.BYTES
        && isZero(frame, checksumOffset + correctBytes, frame.length);
  }

  private static boolean hasUnwrittenSector(byte[] segment, int start, int end) {
    return IntStream.range(Math.ceilDiv(start, SECTOR_BYTES), end / SECTOR_BYTES)
        .anyMatch(sector -> isZero(segment, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
  }

  /** A larger length extends a complete frame into the preallocated zeros. */
  private static boolean hasFlippedLengthBit(byte[] segment, int offset) {
    byte[] bytes = Arrays.copyOfRange(segment, offset, segment.length);
    for (int bit = 0; bit < Math.min(bytes.length, MAX_LENGTH_BYTES) * Byte.SIZE; bit++) {
      int index = bit / Byte.SIZE;
      bytes[index] ^= (byte) (1 << (bit % Byte.SIZE));
      if (isValidFrame(bytes, 0)) {
        return true;
      }
      bytes[index] = segment[offset + index];
    }
    return false;
  }

  /** Tries every later offset, because the length at {@code offset} may be the corrupt part. */
  private static boolean hasValidEntryAfter(byte[] segment, int offset) {
    return IntStream.range(offset + 1, segment.length)
        .anyMatch(start -> segment[start] != 0 && isValidFrame(segment, start));
  }

  private static boolean isValidFrame(byte[] bytes, int start) {
    CodedInputStream frame = openFrame(bytes, start);
    try {
      int entryBytes = frame.readRawVarint32();
      if (frame.readRawByte() != TERM_TAG) {
        return false;
      }
      frame.skipRawBytes(entryBytes - 1);
      int expected = computeChecksum(bytes, start, frame.getTotalBytesRead());
      return expected == ByteBuffer.wrap(frame.readRawBytes(Integer.BYTES)).getInt();
    } catch (IOException invalidLength) {
      return false;
    }
  }

  private static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }

  private static CodedInputStream openFrame(byte[] bytes, int start) {
    return CodedInputStream.newInstance(bytes, start, bytes.length - start);
  }
}
