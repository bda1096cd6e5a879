package io.willow.coordinator.service;

import io.willow.coordinator.driver.JobPreparer;
import io.willow.format.io.InputFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.DataClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads a stored file from any worker that has a copy. */
public final class BlockFile implements InputFile {
  private final ControlAccess access;
  private final DataClient dataClient;
  private final BlockId blockId;

  public BlockFile(ControlAccess access, DataClient dataClient, BlockId blockId) {
    this.access = access;
    this.dataClient = dataClient;
    this.blockId = blockId;
  }

  @Override
  public void read(long position, ByteBuffer target) {
    List<WorkerAddress> replicas =
        access.call(
            control -> {
              control.getContext().checkBlockExists(blockId);
              return control.getContext().locateBlock(blockId);
            });
    IOException lastFailure = null;
    for (WorkerAddress replica : replicas) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream(target.remaining());
      try {
        dataClient.readBlock(replica, blockId, position, target.remaining(), bytes);
        target.put(bytes.toByteArray());
        return;
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new JobPreparer.InputUnavailableException(
        "No worker with a copy of file " + blockId + " is reachable", lastFailure);
  }

  @Override
  public void close() {}
}
