package io.willow.filesystem.hadoop;

import io.willow.filesystem.OutputFile;
import io.willow.filesystem.RetryPolicy;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.util.EnumSet;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * A new file. It is written under a hidden name that only one request creates, and renamed when it
 * is complete. A delayed creation therefore cannot truncate it, or restore it after a move.
 */
final class HdfsOutputFile implements OutputFile {
  private static final int COPY_BYTES = 16 << 10;

  /** An erasure-coded stream has 9 MB of buffers and nine pipelines. */
  private static final EnumSet<CreateFlag> FLAGS =
      EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK, CreateFlag.SHOULD_REPLICATE);

  private final HdfsClients clients;
  private final DFSClient streamClient;
  private final HdfsLocation location;
  private final String temporaryPath;
  private final long inodeId;
  private final OutputStream stream;
  private final Semaphore finishPermits;
  private final byte[] copyBuffer = new byte[COPY_BYTES];
  private long length;
  private boolean isComplete;
  private boolean isPublished;

  /** Runs within a call of {@code clients}, which repeats the construction after an I/O error. */
  HdfsOutputFile(HdfsClients clients, HdfsLocation location, Semaphore finishPermits)
      throws IOException {
    this.clients = clients;
    this.location = location;
    this.finishPermits = finishPermits;
    temporaryPath = location.getParent().resolveChild("." + UUID.randomUUID()).path();
    streamClient = clients.getStreamClient(location);
    DFSOutputStream created;
    try {
      created = createStream(streamClient, temporaryPath, /* createsParent= */ false);
    } catch (FileNotFoundException _) {
      // A directory that a file's creation adds has its parent's mode instead of the umask's. That
      // suits only hidden ones, which whoever may replace a table's files must be able to delete.
      streamClient.mkdirs(
          location.getVisibleAncestor().getAbsolutePath(),
          /* permission= */ null,
          /* createParent= */ true);
      created = createStream(streamClient, temporaryPath, /* createsParent= */ true);
    }
    inodeId = created.getFileId();
    stream = streamClient.createWrappedOutputStream(created, /* statistics= */ null);
  }

  private static DFSOutputStream createStream(DFSClient client, String path, boolean createsParent)
      throws IOException {
    return client.create(
        path,
        /* permission= */ null,
        FLAGS,
        createsParent,
        client.getConf().getDefaultReplication(),
        client.getConf().getDefaultBlockSize(),
        /* progress= */ null,
        client.getConf().getIoBufferSize(),
        /* checksumOpt= */ null);
  }

  @Override
  public void write(ByteBuffer buffer, int byteCount) throws IOException {
    clients.callOnce(
        location,
        _ -> {
          for (int offset = 0; offset < byteCount; offset += COPY_BYTES) {
            int count = Math.min(COPY_BYTES, byteCount - offset);
            buffer.get(buffer.position() + offset, copyBuffer, 0, count);
            stream.write(copyBuffer, 0, count);
          }
          return true;
        });
    length += byteCount;
  }

  @Override
  public void finish(long rowCount) throws IOException {
    complete();
    if (!publishIfAbsent()) {
      throw new FileAlreadyExistsException(location.toString());
    }
  }

  /** Waits until the DataNodes have synced the bytes. After an error the file must be rewritten. */
  void complete() throws IOException {
    finishPermits.acquireUninterruptibly();
    try {
      clients.callOnce(
          location,
          _ -> {
            stream.close();
            isComplete = true;
            // Closing ignores a ClosedChannelException, and can so return without the last bytes.
            if (!(streamClient.getFileInfo(temporaryPath) instanceof HdfsFileStatus status)
                || status.getLen() != length) {
              throw new IOException(location + " does not have the " + length + " written bytes");
            }
            return true;
          });
    } finally {
      finishPermits.release();
    }
  }

  /** Gives the complete file its name, and returns false if another file has that. */
  boolean publishIfAbsent() throws IOException {
    isPublished =
        clients.callWithRetries(
            location,
            client -> {
              try {
                client.rename(temporaryPath, location.path(), Options.Rename.NONE);
                return true;
              } catch (FileNotFoundException | org.apache.hadoop.fs.FileAlreadyExistsException e) {
                // An earlier attempt may have succeeded.
                if (client.getFileInfo(location.path()) instanceof HdfsFileStatus status) {
                  return status.getFileId() == inodeId;
                }
                throw new RetryPolicy.FinalFailureException(
                    location + " was deleted while it was written: " + e.getMessage());
              }
            });
    return isPublished;
  }

  @Override
  public void close() throws IOException {
    if (isComplete && !isPublished) {
      deleteTemporaryFile();
    } else if (!isPublished) {
      // The cause may be an outage, which the task need not wait for.
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                try (stream) {
                  return deleteTemporaryFile();
                }
              }));
    }
  }

  private boolean deleteTemporaryFile() throws IOException {
    return clients.callWithRetries(
        location, client -> client.delete(temporaryPath, /* recursive= */ false));
  }
}
