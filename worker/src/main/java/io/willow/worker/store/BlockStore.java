package io.willow.worker.store;

import io.willow.filesystem.InputFile;
import io.willow.memory.MemoryManager;
import io.willow.memory.NativeMemory;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailure;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.Transport;
import io.willow.worker.disk.DataDisks;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves, receives, copies and verifies a worker's blocks. Thread-safe. Methods block, and pass
 * file I/O to platform threads, so that virtual threads may call them.
 */
public final class BlockStore implements AutoCloseable {
  /** The longest gap between chunks of an upload. Its task may be paused meanwhile. */
  private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** The size and checksum of a block's content. */
  record BlockSummary(long dataBytes, int checksum) {}

  private final String workerId;
  private final BlockDirectories directory;
  private final ConnectionPool connections;
  private final String host;
  private final DataDisks disks;
  private final LaggingPeers laggingPeers = new LaggingPeers();
  private final Set<Long> storedJobIds = ConcurrentHashMap.newKeySet();

  private final int preferredReadBytes;

  // Senders wait for receivers while they hold a buffer, so the two must not share buffers.
  private final TransferBuffers sendBuffers;
  private final TransferBuffers receiveBuffers;

  /** {@code corruptionListener} is told about each local block that fails a checksum. */
  public BlockStore(
      String workerId,
      String host,
      DataDisks disks,
      MemoryManager memory,
      int cores,
      ConnectionPool connections,
      Consumer<BlockId> corruptionListener)
      throws IOException {
    this.workerId = workerId;
    this.host = host;
    this.disks = disks;
    this.directory = new BlockDirectories(disks, 2 * cores + 2, corruptionListener);
    this.connections = connections;
    long coreBytes = memory.getStatistics().grants().poolBytes() / cores;
    this.preferredReadBytes = memory.pageBytes() * (coreBytes >= 1L << 30 ? 4 : 1);
    this.sendBuffers = new TransferBuffers(memory, "block sending", Math.max(2, cores));
    this.receiveBuffers = new TransferBuffers(memory, "block receiving", Math.max(2, cores));
  }

  String getWorkerId() {
    return workerId;
  }

  BlockDirectories getDirectory() {
    return directory;
  }

  TransferBuffers getReceiveBuffers() {
    return receiveBuffers;
  }

  LaggingPeers getLaggingPeers() {
    return laggingPeers;
  }

  ConnectionPool getConnections() {
    return connections;
  }

  /** See {@link WorkerEvent.Heartbeat#storedJobIds}. */
  public List<Long> listStoredJobIds() {
    return List.copyOf(storedJobIds);
  }

  public void forgetJobs(List<Long> jobIds) {
    jobIds.forEach(storedJobIds::remove);
  }

  BlockDirectory.PendingBlock createBlock(BlockId blockId, @Nullable DiskId sourceDisk)
      throws IOException {
    storedJobIds.add(blockId.getJobId());
    return directory.createBlock(sourceDisk);
  }

  public long getStoredBytes() {
    return directory.getStoredBytes();
  }

  ReplicaUpload newUpload(BlockId blockId, BlockDirectory source, WorkerAddress target) {
    DiskId sourceDisk = target.host().equals(host) ? source.getDisk().getId() : null;
    return new ReplicaUpload(
        connections,
        new DataRequest.WriteBlock(workerId, blockId, disks.getEpochCount(), sourceDisk),
        target);
  }

  /** Opens a block for a scan, which reads the local copy or else one of {@code replicas}. */
  public InputFile openBlock(BlockId blockId, List<WorkerAddress> replicas) {
    return new BlockInputFile(this, blockId, replicas);
  }

  @FunctionalInterface
  interface ChunkConsumer {
    void accept(ByteBuffer chunk) throws IOException;
  }

  int getPreferredReadBytes() {
    return preferredReadBytes;
  }

  void readChunks(String peerId, BlockId blockId, long offset, long length, ChunkConsumer consumer)
      throws IOException {
    LocalBlockReader reader = new LocalBlockReader(directory, blockId);
    for (long done = 0; done < length; done += TransferBuffers.BUFFER_BYTES) {
      long position = offset + done;
      int count = (int) Math.min(length - done, TransferBuffers.BUFFER_BYTES);
      sendBuffers.useBuffer(
          peerId,
          address -> {
            ByteBuffer chunk = NativeMemory.asByteBuffer(address, count);
            reader.readRange(position, chunk);
            consumer.accept(chunk);
          });
    }
  }

  BlockSummary readSummary(BlockId blockId) throws IOException {
    return directory.readBlock(
        blockId, reader -> new BlockSummary(reader.getDataBytes(), reader.readBlockChecksum()));
  }

  /** Copies the local block to {@code target}, and returns once it is synced there. */
  public void copyBlock(BlockId blockId, WorkerAddress target) throws IOException {
    BlockSummary summary = readSummary(blockId);
    try (ReplicaUpload upload = newUpload(blockId, directory.findDirectory(blockId), target)) {
      readChunks(target.id(), blockId, 0, summary.dataBytes, upload::sendChunk);
      upload.finish(summary.checksum);
    }
  }

  /** Moves a block from {@code sourceDisk} to a separate disk, if there is one with free space. */
  void moveBlock(BlockId blockId, DiskId sourceDisk) throws IOException {
    BlockDirectory source = directory.findDirectory(blockId);
    if (!source.getDisk().getId().equals(sourceDisk)) {
      return;
    }
    BlockSummary summary = readSummary(blockId);
    List<BlockDirectory> targets = directory.listSeparate(sourceDisk, summary.dataBytes);
    if (targets.isEmpty()) {
      return;
    }
    BlockDirectory.PendingBlock writer = BlockDirectories.chooseDirectory(targets).createBlock();
    try (writer) {
      readChunks(
          workerId,
          blockId,
          0,
          summary.dataBytes,
          chunk -> writer.append(MemorySegment.ofBuffer(chunk).address(), chunk.remaining()));
      if (writer.endData() != summary.checksum) {
        throw new IOException("Block " + blockId + " fails its checksum after the move");
      }
      writer.publish(blockId);
    }
    BlockingIo.runOperation(
        source.getWriteExecutor(),
        () -> {
          // Two data directories may be links to the same one.
          if (!Files.isSameFile(
              source.getDisk().getBlockDirectory(),
              writer.getDirectory().getDisk().getBlockDirectory())) {
            source.deleteBlock(blockId);
          }
        });
    // The leader may meanwhile have had the other copy moved to the same disk.
    writer.getDirectory().getDisk().recordColocatedWrite();
  }

  /** Reads a whole local block, calling {@code throttle} with the length of each part. */
  void verifyBlock(BlockId blockId, IntConsumer throttle) throws IOException {
    long dataBytes = readSummary(blockId).dataBytes;
    for (long offset = 0; offset < dataBytes; offset += TransferBuffers.BUFFER_BYTES) {
      int length = (int) Math.min(dataBytes - offset, TransferBuffers.BUFFER_BYTES);
      readChunks(workerId, blockId, offset, length, _ -> {});
      throttle.accept(length);
    }
  }

  public void serveRead(DataRequest.ReadBlock request, Connection connection) throws IOException {
    try {
      readChunks(
          request.clientId(),
          request.blockId(),
          request.offset(),
          request.length(),
          chunk -> ChunkStream.writeChunk(connection, chunk));
      ChunkStream.writeEnd(connection);
    } catch (IOException e) {
      // If the connection failed and not the disk, this write fails too.
      ChunkStream.writeFailure(
          connection,
          new RemoteFailure(
              "%s cannot read block %s: %s".formatted(workerId, request.blockId(), e), List.of()));
    }
  }

  /**
   * Receives a replica. After a failure the rest of the upload is unread, so the caller
   * disconnects.
   */
  public void serveWrite(DataRequest.WriteBlock request, Connection connection) throws IOException {
    disks.awaitEpochCount(request.epochCount());
    DiskId sourceDisk = request.sourceDisk();
    try (BlockDirectory.PendingBlock writer = createBlock(request.blockId(), sourceDisk)) {
      for (int chunkBytes; (chunkBytes = awaitChunk(connection)) > 0; ) {
        receiveChunk(request.clientId(), connection, chunkBytes, writer);
      }
      if (connection.readInt() != writer.endData()) {
        ChunkStream.writeFailure(
            connection,
            new RemoteFailure(
                "Block " + request.blockId() + " fails its checksum after the transfer",
                List.of()));
        return;
      }
      writer.publish(request.blockId());
      if (sourceDisk != null && directory.isSameDisk(writer.getDirectory(), sourceDisk)) {
        writer.getDirectory().getDisk().recordColocatedWrite();
      }
      ChunkStream.writeEnd(connection);
    }
  }

  private static int awaitChunk(Connection connection) throws IOException {
    connection.setTimeout(UPLOAD_IDLE_TIMEOUT);
    int chunkBytes = ChunkStream.readChunkLength(connection);
    connection.setTimeout(Transport.DEFAULT_TIMEOUT);
    return chunkBytes;
  }

  private void receiveChunk(
      String peerId, Connection connection, int chunkBytes, BlockDirectory.PendingBlock writer)
      throws IOException {
    for (int remaining = chunkBytes; remaining > 0; remaining -= TransferBuffers.BUFFER_BYTES) {
      int length = Math.min(remaining, TransferBuffers.BUFFER_BYTES);
      receiveBuffers.useBuffer(
          peerId,
          address -> {
            connection.readFully(NativeMemory.asByteBuffer(address, length));
            writer.append(address, length);
          });
    }
  }

  /** Waits for transfers, whose connections must have been closed. */
  @Override
  public void close() throws IOException {
    sendBuffers.close();
    receiveBuffers.close();
  }
}
