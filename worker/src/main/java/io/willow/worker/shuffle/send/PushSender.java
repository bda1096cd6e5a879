package io.willow.worker.shuffle.send;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.worker.shuffle.ReceiveBuffers;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.SliceSender;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Pushes this worker's map outputs to the {@link PushMerger}s of other workers. Thread-safe. */
public final class PushSender {
  /** One worker never holds all receive buffers of a merger. */
  private static final int MAX_CONCURRENT_PUSHES = ReceiveBuffers.MIN_TRANSFER_COUNT - 1;

  private final ShuffleStore store;
  private final ConnectionPool connections;

  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_PUSHES, true);

  public PushSender(ShuffleStore store, ConnectionPool connections) {
    this.store = store;
    this.connections = connections;
  }

  /** Pushes in the background. Only a merger can report success, so this reports failures. */
  public void startPushes(
      WorkerCommand.PushOutputs command, Consumer<WorkerEvent> failureListener) {
    AtomicInteger nextStep = new AtomicInteger();
    int targetCount = command.targets().size();
    for (int thread = 0; thread < Math.min(MAX_CONCURRENT_PUSHES, targetCount); thread++) {
      Thread.startVirtualThread(
          () -> {
            for (int step; (step = nextStep.getAndIncrement()) < targetCount; ) {
              // Each source starts at another target, which spreads the load over the mergers.
              MergeTarget target =
                  command.targets().get((command.sourceIndex() + step) % targetCount);
              try {
                pushPartitions(command, target);
              } catch (IOException | RuntimeException e) {
                failureListener.accept(new WorkerEvent.MergeEnded(target.outputId(), e.toString()));
              }
            }
          });
    }
  }

  void pushPartitions(WorkerCommand.PushOutputs command, MergeTarget target) throws IOException {
    TaskAttemptId firstOutputId = createFetch(command, target, 0).getAttemptId(0);
    if (store.getOutput(firstOutputId).usesDictionary()) {
      throw new IOException(
          "The chunks of " + firstOutputId + " refer to this worker's dictionary");
    }
    permits.acquireUninterruptibly();
    try (ConnectionPool.Lease lease = connections.newLease(target.worker())) {
      try {
        sendPartitions(command, target, lease);
      } catch (IOException _) {
        // A busy merger closes idle connections, possibly the pooled one just now.
        sendPartitions(command, target, lease);
      }
      lease.recycle();
    } finally {
      permits.release();
    }
  }

  private void sendPartitions(
      WorkerCommand.PushOutputs command, MergeTarget target, ConnectionPool.Lease lease)
      throws IOException {
    Connection connection =
        lease.sendRequest(new DataRequest.PushShuffle(target.outputId(), command.sourceIndex()));
    SliceSender sender = new SliceSender(connection);
    for (int partition = target.firstPartition(); partition < target.endPartition(); partition++) {
      sender.appendStream(store.openCursor(createFetch(command, target, partition)));
    }
    sender.finishStreams();
    if (ChunkStream.readChunkLength(connection) != 0) {
      throw new IOException(connection.getPeerName() + " answered a push with data");
    }
  }

  private static DataRequest.FetchShuffle createFetch(
      WorkerCommand.PushOutputs command, MergeTarget target, int partition) {
    return new DataRequest.FetchShuffle(
        command.jobId(),
        target.outputId().stageId(),
        partition,
        partition + 1,
        command.taskIndexes(),
        command.attempts(),
        true,
        0);
  }
}
