package io.willow.worker.shuffle.send;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.ForwardTarget;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.SliceSender;
import io.willow.worker.shuffle.TaskOutput;
import io.willow.worker.shuffle.chunk.StageKey;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends each finished map output's partitions to the workers that are expected to read them, while
 * later maps still run. It is best effort: a reader pulls whatever has not arrived. Thread-safe.
 */
public final class OutputForwarder {
  /** Enough to fill a link despite round trips, and few enough not to overflow its queues. */
  private static final int MAX_CONCURRENT_TRANSFERS = 6;

  /** A larger range has a hot key, whose rows are divided among readers on all workers. */
  private static final int MAX_RANGE_RATIO = 2;

  /**
   * The ranges of a sort are equal only over all maps, so one map may exceed the ratio by this
   * share.
   */
  private static final double MAX_EXCESS_FRACTION = 0.25;

  /** Bounds the request, which lists the end offset of each partition in each run. */
  private static final int MAX_INDEX_ENTRIES = 64 << 10;

  private static final class ForwardedStage {
    final List<ForwardTarget> targets;
    final Set<ForwardTarget> failedTargets = ConcurrentHashMap.newKeySet();

    /**
     * By target: how far the pieces so far exceed their mean size times {@link #MAX_RANGE_RATIO}.
     */
    final Map<ForwardTarget, Double> excessBytes = new HashMap<>();

    ForwardedStage(List<ForwardTarget> targets) {
      this.targets = targets;
    }
  }

  private static final class PendingOutput {
    final TaskAttemptId id;
    final ForwardedStage stage;

    /** Random, so that the workers do not all send to the same target at once. */
    final int firstTargetIndex;

    int sentCount;

    PendingOutput(TaskAttemptId id, ForwardedStage stage) {
      this.id = id;
      this.stage = stage;
      firstTargetIndex = ThreadLocalRandom.current().nextInt(stage.targets.size());
    }
  }

  private record Piece(TaskAttemptId id, ForwardedStage stage, ForwardTarget target) {}

  private final ShuffleStore store;
  private final ConnectionPool connections;

  @GuardedBy("this")
  private final Map<StageKey, ForwardedStage> stages = new HashMap<>();

  @GuardedBy("this")
  private final ArrayDeque<PendingOutput> pendingOutputs = new ArrayDeque<>();

  @GuardedBy("this")
  private int senderCount;

  public OutputForwarder(ShuffleStore store, ConnectionPool connections) {
    this.store = store;
    this.connections = connections;
  }

  /** Forwards the stage's later outputs, and accepts those of other workers. */
  public synchronized void startStage(WorkerCommand.ForwardOutputs command) {
    StageKey key = new StageKey(command.jobId(), command.stageId());
    store.getForwardedCopies().openStage(key);
    List<ForwardTarget> targets =
        command.targets().stream()
            .filter(target -> !target.worker().id().equals(store.getWorkerId()))
            .toList();
    if (!targets.isEmpty()) {
      stages.put(key, new ForwardedStage(targets));
    }
  }

  private synchronized void stopSending(long jobId, int stageId) {
    ForwardedStage stage = stages.remove(new StageKey(jobId, stageId));
    if (stage != null) {
      pendingOutputs.removeIf(output -> output.stage == stage);
    }
  }

  /** Stops sending, and frees the copies that this worker has received. */
  public void releaseStage(long jobId, int stageId) {
    stopSending(jobId, stageId);
    store.getForwardedCopies().closeStage(new StageKey(jobId, stageId));
  }

  /** Does nothing unless the output's stage is forwarded. Never blocks. */
  public synchronized void forwardOutput(TaskAttemptId id) {
    ForwardedStage stage = stages.get(StageKey.of(id));
    if (stage != null) {
      pendingOutputs.add(new PendingOutput(id, stage));
      for (; senderCount < MAX_CONCURRENT_TRANSFERS; senderCount++) {
        Thread.startVirtualThread(this::sendPieces);
      }
    }
  }

  /** Returns null, and counts the calling sender as ended, if nothing is pending. */
  private synchronized @Nullable Piece takePiece() {
    PendingOutput output = pendingOutputs.peek();
    if (output == null) {
      senderCount--;
      return null;
    }
    List<ForwardTarget> targets = output.stage.targets;
    ForwardTarget target =
        targets.get((output.firstTargetIndex + output.sentCount) % targets.size());
    if (++output.sentCount == targets.size()) {
      pendingOutputs.remove();
    }
    return new Piece(output.id, output.stage, target);
  }

  private void sendPieces() {
    for (Piece piece; (piece = takePiece()) != null; ) {
      try {
        if (!piece.stage.failedTargets.contains(piece.target)) {
          sendPiece(piece.id, piece.target);
        }
      } catch (IOException _) {
        piece.stage.failedTargets.add(piece.target);
      } catch (RuntimeException _) {
        // The output was released or is unreadable. Its readers find that out for themselves.
      }
    }
  }

  private synchronized boolean isHotRange(
      TaskOutput output, DataRequest.ForwardOutput piece, ForwardTarget target) {
    ForwardedStage stage = stages.get(StageKey.of(piece.attemptId()));
    double allowedBytes =
        (double) MAX_RANGE_RATIO
            * output.getEncodedBytes()
            * piece.partitionCount()
            / output.partitionCount();
    return stage == null
        || stage.excessBytes.merge(target, piece.getTotalBytes() - allowedBytes, Double::sum)
            > MAX_EXCESS_FRACTION * output.getEncodedBytes();
  }

  /** Returns whether the target has stored the piece. */
  boolean sendPiece(TaskAttemptId id, ForwardTarget target) throws IOException {
    TaskOutput output = store.getOutput(id);
    int partitionCount = target.endPartition() - target.firstPartition();
    if ((long) partitionCount * output.runs().size() > MAX_INDEX_ENTRIES) {
      return false;
    }
    int[] endOffsets = store.readRelativeOffsets(output, target.firstPartition(), partitionCount);
    DataRequest.ForwardOutput request =
        new DataRequest.ForwardOutput(id, target.firstPartition(), partitionCount, endOffsets);
    if (isHotRange(output, request, target)) {
      return false;
    }
    try (ConnectionPool.Lease lease = connections.newLease(target.worker())) {
      Connection connection = lease.sendRequest(request);
      boolean isAccepted = connection.readInt() == DataRequest.ForwardOutput.ACCEPTED;
      if (isAccepted) {
        SliceSender sender = new SliceSender(connection);
        sender.appendStream(
            store.openCursor(
                new DataRequest.FetchShuffle(
                    id.jobId(),
                    id.stageId(),
                    target.firstPartition(),
                    target.endPartition(),
                    new int[] {id.taskIndex()},
                    new long[] {id.attempt()},
                    /* hasAllMaps= */ false,
                    0)));
        sender.finishStreams();
        ChunkStream.readChunkLength(connection);
      }
      lease.recycle();
      return isAccepted;
    }
  }
}
