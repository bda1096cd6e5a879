package io.willow.filesystem.hadoop;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.InputFile;
import io.willow.plan.file.DataFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.jspecify.annotations.Nullable;

/**
 * One version of a file. The first read asks the NameNode for its blocks. Reads may be concurrent.
 */
final class HdfsInputFile implements InputFile {
  private static final int READ_BYTES = 1 << 20;

  private final HdfsClients clients;
  private final HdfsLocation location;
  private final DataFile file;

  /** Unlike a monitor, it lets a cancelled read stop waiting for another that opens the file. */
  private final Semaphore openPermit = new Semaphore(1);

  private final AtomicReference<@Nullable FSDataInputStream> sharedStream = new AtomicReference<>();

  HdfsInputFile(HdfsClients clients, HdfsLocation location, DataFile file) {
    this.clients = clients;
    this.location = location;
    this.file = file;
  }

  /** A retry requests only the bytes that {@code target} still lacks. */
  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long end = position + target.remaining();
    while (target.hasRemaining()) {
      int count = readWithRetries(end - target.remaining(), target);
      if (count < 0) {
        throw new WillowException(
            ErrorCode.FILE_CHANGED, "File " + location + " ends before position " + end);
      }
      target.position(target.position() + count);
    }
  }

  private int readWithRetries(long position, ByteBuffer target) throws IOException {
    try {
      return clients.callWithRetries(
          location, client -> readRange(client, position, target.slice()));
    } catch (IOException e) {
      // The DataNodes have had the timeout to return, and no other worker could read the block.
      if (e.getCause() instanceof BlockMissingException
          && clients
              .callOnce(
                  location,
                  client -> client.getLocatedBlocks(getPath(), position, target.remaining()))
              .getLocatedBlocks()
              .stream()
              .anyMatch(block -> block.getLocations().length == 0)) {
        throw new WillowException(
            ErrorCode.CORRUPT_FILE,
            "File %s has a missing block near position %d: no DataNode had a replica within hdfs.retry-timeout-seconds; run 'hdfs fsck'"
                .formatted(location, position),
            e);
      }
      throw e;
    }
  }

  private int readRange(DFSClient client, long position, ByteBuffer target) throws IOException {
    try {
      FSDataInputStream stream = getStream(client);
      try {
        return stream.read(position, target);
      } catch (IOException e) {
        // The stream remembers failed DataNodes. Positioned reads leave it nothing to close.
        sharedStream.compareAndSet(stream, null);
        if (e instanceof BlockMissingException || e instanceof ChecksumException) {
          checkChecksums(client, position, target.clear());
        }
        throw e;
      }
    } catch (FileNotFoundException e) {
      throw newChangedError(e);
    }
  }

  /**
   * A positioned read reports corrupt replicas like unreachable ones, but a sequential one does
   * not.
   */
  private void checkChecksums(DFSClient client, long position, ByteBuffer scratch)
      throws IOException {
    try (FSDataInputStream stream = openStream(client)) {
      stream.seek(position);
      while (scratch.hasRemaining() && stream.read(scratch) > 0) {}
    } catch (ChecksumException e) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE,
          "File %s has a corrupt block near position %d: no reachable replica matches its checksum; run 'hdfs fsck'"
              .formatted(location, position),
          e);
    }
  }

  private FSDataInputStream getStream(DFSClient client) throws IOException {
    try {
      openPermit.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The read of " + location + " was interrupted");
    }
    try {
      FSDataInputStream stream = sharedStream.get();
      if (stream == null) {
        stream = openStream(client);
        sharedStream.set(stream);
      }
      return stream;
    } finally {
      openPermit.release();
    }
  }

  private FSDataInputStream openStream(DFSClient client) throws IOException {
    if (!namesInode()) {
      return client.createWrappedInputStream(client.open(location.getAbsolutePath()));
    }
    // The stream asks for the blocks of this path again after a DataNode's failure.
    FileVersion version = FileVersion.parse(file.version());
    // Opening a path handle would save a request, but the NameNode checks no read permission then.
    DFSInputStream stream = client.open(version.getInodePath());
    if (client.getFileInfo(version.getInodePath()) instanceof HdfsFileStatus status
        && FileVersion.ofStatus(status).equals(version)) {
      return client.createWrappedInputStream(stream);
    }
    stream.close();
    throw new FileNotFoundException(location + " no longer has the version " + version);
  }

  @Override
  public void checkComplete() throws IOException {
    if (!clients.callWithRetries(location, this::isComplete)) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          "File %s was open for writing, and its listed length %d is within a record. Close it, run 'hdfs debug recoverLease' if its writer has ended, or exclude it with the option pathGlobFilter"
              .formatted(location, file.length()));
    }
  }

  private boolean isComplete(DFSClient client) throws IOException {
    String path = getPath();
    try {
      // In this order, because closing the file sets its final length.
      return client.isFileClosed(path)
          && (!(client.getFileInfo(path) instanceof HdfsFileStatus status)
              || status.getLen() == file.length());
    } catch (FileNotFoundException e) {
      throw newChangedError(e);
    }
  }

  private String getPath() {
    return namesInode() ? FileVersion.parse(file.version()).getInodePath() : location.path();
  }

  private boolean namesInode() {
    return !file.version().isEmpty() && !location.path().contains("/.snapshot/");
  }

  private WillowException newChangedError(FileNotFoundException cause) {
    return new WillowException(
        ErrorCode.FILE_CHANGED,
        "File " + location + " changed or was deleted while the job was running",
        cause);
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public int getPreferredReadBytes() {
    return READ_BYTES;
  }

  @Override
  public void close() throws IOException {
    if (sharedStream.getAndSet(null) instanceof FSDataInputStream stream) {
      stream.close();
    }
  }
}
