package io.willow.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound of the last applied index, which tells damage to the end of the log from a torn
 * write. It is written after the entry is synced, so it holds without being synced itself.
 *
 * <pre>file = CRC32C (4) | {@link AppliedHistory}</pre>
 */
final class AppliedIndexFile {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedIndexFile.class);

  private final Path path;

  AppliedIndexFile(Path directory) {
    path = directory.resolve("applied-index");
  }

  AppliedHistory readHistory() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    return bytes.limit() > Integer.BYTES && bytes.getInt() == computeChecksum(bytes.duplicate())
        ? AppliedHistory.decode(bytes)
        : AppliedHistory.EMPTY;
  }

  /** Overwrites the file in place. A failure leaves an earlier history or none. */
  void writeHistory(AppliedHistory history) {
    byte[] body = history.encode();
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + body.length);
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      channel.write(bytes.putInt(computeChecksum(ByteBuffer.wrap(body))).put(body).flip());
      channel.truncate(bytes.limit()); // An inherited history can have fewer terms.
    } catch (IOException e) {
      LOG.debug("Cannot write {}", path, e);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
