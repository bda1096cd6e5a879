package io.willow.coordinator.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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
  /** The first byte of every entry. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private SegmentFrames() {}

  static int getFrameBytes(int entryBytes) {
    return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + Integer.BYTES;
  }

  /**
   * Returns whether only preallocated zeros follow the invalid entry at {@code offset}. One power
   * loss can tear an unacknowledged write on every coordinator, so that must not count as a lost
   * log.
   */
  static boolean isTornEntry(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int endOffset = offset + getFrameBytes(openFrame(bytes, offset).readRawVarint32());
    return IntStream.range(endOffset, bytes.length).allMatch(index -> bytes[index] == 0)
        && !hasValidEntryAfter(file, offset);
  }

  /** Tries every later offset, because the length at {@code offset} may be the corrupt part. */
  static boolean hasValidEntryAfter(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    return IntStream.range(offset + 1, bytes.length)
        .anyMatch(start -> bytes[start] != 0 && isValidFrame(bytes, start));
  }

  private static boolean isValidFrame(byte[] bytes, int start) {
    CodedInputStream frame = openFrame(bytes, start);
    try {
      int entryBytes = frame.readRawVarint32();
      if (frame.readRawByte() != TERM_TAG) {
        return false;
      }
      frame.skipRawBytes(entryBytes - 1);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, start, frame.getTotalBytesRead());
      return (int) checksum.getValue()
          == ByteBuffer.wrap(frame.readRawBytes(Integer.BYTES)).getInt();
    } catch (IOException invalidLength) {
      return false;
    }
  }

  private static CodedInputStream openFrame(byte[] bytes, int start) {
    return CodedInputStream.newInstance(bytes, start, bytes.length - start);
  }
}
