package io.willow.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound of the last applied index, which tells damage to the end of the log from a torn
 * write. It is written after the entry is synced, so it holds without being synced itself.
 *
 * <pre>file = index (8) | its complement (8)</pre>
 */
final class AppliedIndexFile {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedIndexFile.class);
  private static final int FILE_BYTES = 2 * Long.BYTES;

  private final Path path;

  AppliedIndexFile(Path directory) {
    path = directory.resolve("applied-index");
  }

  long readIndex() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    return bytes.limit() == FILE_BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)
        ? bytes.getLong(0)
        : RaftLog.INVALID_LOG_INDEX;
  }

  /** A failure leaves an earlier bound or none. */
  void raiseIndex(long index) {
    try {
      if (index <= readIndex()) {
        return;
      }
      Files.write(
          path,
          ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).array(),
          CREATE,
          WRITE);
    } catch (IOException e) {
      LOG.debug("Cannot write {}", path, e);
    }
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
