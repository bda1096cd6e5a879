package io.willow.coordinator.service;

import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.filesystem.InputFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.data.DataClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a stored file from any worker that has a copy. */
public final class BlockFile implements InputFile {
  /** Remembers how far a copy got, so that another replica can continue it. */
  private static final class CountingStream extends OutputStream {
    private final OutputStream target;
    private long writtenBytes;

    CountingStream(OutputStream target) {
      this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      target.write(bytes, offset, length);
      writtenBytes += length;
    }
  }

  /** Each read takes a round trip, so a usual footer is fetched together with its length. */
  private static final int TAIL_BYTES = 32 << 10;

  private final EventLoopClient access;
  private final BlockLocator locator;
  private final DataClient dataClient;
  private final BlockId blockId;
  private final long fileLength;
  private volatile byte @Nullable [] tail;

  public BlockFile(
      EventLoopClient access,
      BlockLocator locator,
      DataClient dataClient,
      BlockId blockId,
      long fileLength) {
    this.fileLength = fileLength;
    this.locator = locator;
    this.access = access;
    this.dataClient = dataClient;
    this.blockId = blockId;
  }

  @Override
  public void read(long position, ByteBuffer target) {
    long tailStart = Math.max(0, fileLength - TAIL_BYTES);
    if (position < tailStart || position + target.remaining() > fileLength) {
      target.put(readRange(position, target.remaining()));
      return;
    }
    byte[] bytes = tail;
    if (bytes == null) {
      bytes = readRange(tailStart, (int) (fileLength - tailStart));
      tail = bytes;
    }
    target.put(bytes, (int) (position - tailStart), target.remaining());
  }

  private byte[] readRange(long position, int length) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(length);
    copyRange(position, length, new CountingStream(bytes));
    return bytes.toByteArray();
  }

  /** Copies what {@code target} still lacks of the {@code length} bytes at {@code position}. */
  private void copyRange(long position, long length, CountingStream target) {
    List<WorkerSession> replicas =
        access.callOnLoop(
            () -> {
              locator.checkBlockExists(blockId);
              return locator.findReplicas(blockId);
            });
    IOException lastFailure = null;
    for (WorkerSession replica : sortConnectedFirst(replicas)) {
      List<Runnable> cancellations = new ArrayList<>();
      try {
        dataClient.readBlock(
            replica.getInfo().address(),
            blockId,
            position + target.writtenBytes,
            length - target.writtenBytes,
            target,
            cancellation -> {
              cancellations.add(cancellation);
              replica.getReadCancellations().addAll(cancellations);
            });
        return;
      } catch (IOException e) {
        lastFailure = e;
      } finally {
        cancellations.forEach(replica.getReadCancellations()::remove);
      }
    }
    throw new JobPreparer.InputUnavailableException(
        "No worker with a copy of file " + blockId + " is reachable", lastFailure);
  }

  private List<WorkerSession> sortConnectedFirst(List<WorkerSession> replicas) {
    List<WorkerSession> sorted = new ArrayList<>();
    for (WorkerSession replica : replicas) {
      boolean isConnected = dataClient.hasIdleConnection(replica.getInfo().address());
      sorted.add(isConnected ? 0 : sorted.size(), replica);
    }
    sorted.sort(Comparator.comparing(WorkerSession::isSlow));
    return sorted;
  }

  @Override
  public void close() {}
}
