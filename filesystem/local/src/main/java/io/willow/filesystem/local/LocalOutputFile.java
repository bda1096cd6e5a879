package io.willow.filesystem.local;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.OutputFile;
import io.willow.memory.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A new local file. It bypasses the page cache, whose dirty pages count against a worker. */
public final class LocalOutputFile implements OutputFile {
  private final Path path;
  private final FileChannel channel;
  private long length;
  private boolean isFinished;

  public LocalOutputFile(Path path) throws IOException {
    this.path = path;
    channel = openChannel(Files.createFile(path));
  }

  private static FileChannel openChannel(Path path) throws IOException {
    // The JDK aligns direct I/O to the reported block size, which is 1 MB on NFS.
    if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
      try {
        return FileChannel.open(path, StandardOpenOption.WRITE, DirectIo.OPEN_OPTION);
      } catch (FileSystemException | UnsupportedOperationException _) {
        // Some FUSE file systems have no direct I/O.
      }
    }
    return FileChannel.open(path, StandardOpenOption.WRITE);
  }

  @Override
  public void write(ByteBuffer buffer, int byteCount) throws IOException {
    if (buffer.isDirect()) {
      writeFully(buffer);
    } else {
      // JDK 25 leaks the aligned copy that it makes of a heap buffer for direct I/O.
      try (Arena arena = Arena.ofConfined()) {
        writeFully(
            arena.allocate(buffer.remaining(), BLOCK_BYTES).asByteBuffer().put(buffer).flip());
      }
    }
    length += byteCount;
  }

  private void writeFully(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }

  @Override
  public void finish(long rowCount) throws IOException {
    channel.truncate(length);
    channel.force(true);
    syncDirectory(requireNonNull(path.getParent()));
    isFinished = true;
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (!isFinished) {
      Files.deleteIfExists(path);
    }
  }
}
