package io.willow.worker.store;

import io.willow.filesystem.OutputFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a block locally and streams it to a replica at the same time.
 *
 * <p>The task never waits long for the replica: a stream that stalls or fails is dropped, and the
 * finished block is copied instead. Syncing and copying happen after the task has moved on.
 */
final class BlockOutputFile implements OutputFile {
  private static final Duration STREAMING_TIMEOUT = Duration.ofSeconds(2);

  private final BlockStore store;
  private final BlockId blockId;
  private final Map<String, String> partitionValues;
  private final List<WorkerAddress> replicaCandidates;
  private final Consumer<CompletableFuture<WrittenBlock>> finishListener;
  private final BlockDirectory.PendingBlock writer;
  private @Nullable ReplicaUpload stream;
  private long sizeBytes;
  private boolean isFinished;

  BlockOutputFile(
      BlockStore store,
      BlockId blockId,
      Map<String, String> partitionValues,
      List<WorkerAddress> replicaCandidates,
      Consumer<CompletableFuture<WrittenBlock>> finishListener)
      throws IOException {
    this.store = store;
    this.blockId = blockId;
    this.partitionValues = partitionValues;
    this.replicaCandidates = replicaCandidates;
    this.finishListener = finishListener;
    this.writer = store.createBlock(blockId, null);
    this.stream =
        replicaCandidates.isEmpty()
            ? null
            : store.newUpload(blockId, writer.getDirectory(), replicaCandidates.getFirst());
  }

  @Override
  public void write(ByteBuffer buffer, int length) throws IOException {
    if (stream != null) {
      try {
        stream.setTimeout(STREAMING_TIMEOUT);
        stream.sendChunk(buffer.slice(0, length));
      } catch (IOException _) {
        stream.close();
        stream = null;
      }
    }
    writer.append(MemorySegment.ofBuffer(buffer).address(), length);
    sizeBytes += length;
  }

  @Override
  public void finish(long rowCount) {
    isFinished = true;
    int checksum = writer.endData();
    CompletableFuture<?> localCopy = writer.startPublication(blockId);
    finishListener.accept(
        BlockingIo.startCall(
            BlockingIo.VIRTUAL_THREADS,
            () ->
                new WrittenBlock(
                    blockId,
                    sizeBytes,
                    rowCount,
                    partitionValues,
                    awaitCopies(localCopy, checksum))));
  }

  /** Returns the workers that have synced the block. */
  private List<String> awaitCopies(CompletableFuture<?> localCopy, int checksum)
      throws IOException {
    boolean isStreamed = tryFinishStream(checksum);
    BlockingIo.awaitWhileUsable(writer.getDirectory().getDisk(), localCopy);
    if (replicaCandidates.isEmpty()) {
      return List.of(store.getWorkerId());
    }
    return List.of(
        store.getWorkerId(),
        (isStreamed ? replicaCandidates.getFirst() : copyToAnyCandidate()).id());
  }

  private boolean tryFinishStream(int checksum) {
    if (stream == null) {
      return false;
    }
    try (ReplicaUpload upload = stream) {
      upload.finish(checksum);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private WorkerAddress copyToAnyCandidate() {
    List<String> failures = new ArrayList<>();
    // The first candidate has just failed, so it comes last.
    for (int index = 1; index <= replicaCandidates.size(); index++) {
      WorkerAddress candidate = replicaCandidates.get(index % replicaCandidates.size());
      try {
        store.copyBlock(blockId, candidate);
        return candidate;
      } catch (IOException e) {
        failures.add(candidate.id() + ": " + e);
      }
    }
    throw new ReplicaUnavailableException("Cannot replicate block " + blockId + ": " + failures);
  }

  @Override
  public void close() throws IOException {
    if (!isFinished) {
      if (stream != null) {
        stream.close();
      }
      writer.close();
    }
  }
}
