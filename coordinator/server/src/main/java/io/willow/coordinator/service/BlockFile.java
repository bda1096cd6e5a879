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
import java.util.List;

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

  private final EventLoopClient access;
  private final BlockLocator locator;
  private final DataClient dataClient;
  private final BlockId blockId;

  public BlockFile(
      EventLoopClient access, BlockLocator locator, DataClient dataClient, BlockId blockId) {
    this.locator = locator;
    this.access = access;
    this.dataClient = dataClient;
    this.blockId = blockId;
  }

  @Override
  public void read(long position, ByteBuffer target) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(target.remaining());
    copyRange(position, target.remaining(), new CountingStream(bytes));
    target.put(bytes.toByteArray());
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
    for (WorkerSession replica : replicas) {
      List<Runnable> cancellations = new ArrayList<>();
      try {
        dataClient.readBlock(
            replica.getInfo().address(),
            blockId,
            position + target.writtenBytes,
            length - target.writtenBytes,
            target,
            connection -> {
              cancellations.add(connection::close);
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

  @Override
  public void close() {}
}
