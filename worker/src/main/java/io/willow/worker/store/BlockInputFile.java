package io.willow.worker.store;

import io.willow.filesystem.InputFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a block from the first replica that works, and stays with that replica. */
final class BlockInputFile implements InputFile {
  private final BlockStore store;
  private final BlockId blockId;
  private final List<WorkerAddress> replicas;
  private final LocalBlockReader localReader;
  private volatile int firstIndex;

  BlockInputFile(BlockStore store, BlockId blockId, List<WorkerAddress> replicas) {
    this.store = store;
    this.blockId = blockId;
    this.localReader = new LocalBlockReader(store.getDirectory(), blockId);
    this.replicas = new ArrayList<>(replicas);
    this.replicas.sort(Comparator.comparing(replica -> !isLocal(replica)));
  }

  private boolean isLocal(WorkerAddress replica) {
    return replica.id().equals(store.getWorkerId());
  }

  @Override
  public void read(long position, ByteBuffer target) {
    int startIndex = firstIndex;
    List<String> failures = new ArrayList<>();
    while (failures.size() < replicas.size()) {
      int index = (startIndex + failures.size()) % replicas.size();
      WorkerAddress replica = replicas.get(index);
      try {
        if (isLocal(replica)) {
          localReader.readRange(position, target);
        } else {
          readRemote(replica, position, target.slice());
        }
        target.position(target.limit());
        firstIndex = index;
        return;
      } catch (IOException e) {
        failures.add(replica.id() + ": " + e);
      }
    }
    throw new ReplicaUnavailableException(
        "No replica of block " + blockId + " is readable: " + failures);
  }

  @Override
  public @Nullable CompletableFuture<Boolean> tryStartRead(long position, ByteBuffer target) {
    int index = firstIndex;
    CompletableFuture<Boolean> read =
        replicas.isEmpty() || isRemote() ? null : localReader.tryStartRead(position, target);
    return read == null
        ? null
        : read.thenApply(
            isComplete -> {
              if (!isComplete) {
                // The caller's blocking read then tries the local copy last.
                firstIndex = (index + 1) % replicas.size();
              }
              return isComplete;
            });
  }

  private void readRemote(WorkerAddress replica, long position, ByteBuffer target)
      throws IOException {
    try (ConnectionPool.Lease lease = store.getConnections().newLease(replica)) {
      Connection connection =
          lease.sendRequest(
              new DataRequest.ReadBlock(store.getWorkerId(), blockId, position, target.capacity()));
      int length;
      while ((length = ChunkStream.readChunkLength(connection)) > 0
          && length <= target.capacity() - target.position()) {
        connection.readFully(target.limit(target.position() + length));
      }
      if (length != 0 || target.position() != target.capacity()) {
        throw new IOException(
            "The response does not have the requested length " + target.capacity());
      }
      lease.recycle();
    }
  }

  @Override
  public boolean isRemote() {
    return !replicas.isEmpty() && !isLocal(replicas.get(firstIndex));
  }

  /** A read verifies at least one chunk, of which the end of a file fills half on average. */
  @Override
  public int getMinReadBytes() {
    return BlockFileFormat.CHUNK_BYTES / 2;
  }

  /** Each read opens the file, verifies whole chunks and makes the task give up its core. */
  @Override
  public int getPreferredReadBytes() {
    return store.getPreferredReadBytes();
  }

  @Override
  public void close() {}
}
