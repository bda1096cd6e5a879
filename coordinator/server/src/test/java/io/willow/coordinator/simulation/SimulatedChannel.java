package io.willow.coordinator.simulation;

import io.willow.coordinator.WorkerConnection;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayDeque;
import java.util.Queue;

/** A TCP connection from a worker to a coordinator: ordered, delayed, and lossy only by closing. */
final class SimulatedChannel {
  private static final long TIMEOUT_MILLIS = 8_000;

  private final SimulatedCluster cluster;
  private final Direction toCoordinator;
  private final WorkerConnection coordinatorEnd;
  private boolean isClosed;

  SimulatedChannel(SimulatedWorker worker, SimulatedCoordinator coordinator) {
    cluster = worker.cluster;
    toCoordinator = new Direction(worker, coordinator);
    Direction toWorker = new Direction(coordinator, worker);
    coordinatorEnd =
        new WorkerConnection(
            coordinator.controlPlane,
            command -> toWorker.send(() -> worker.handleCommand(this, command)),
            this::close);
  }

  void send(WorkerEvent event) {
    toCoordinator.send(() -> coordinatorEnd.onEvent(event));
  }

  boolean isClosed() {
    return isClosed || toCoordinator.receiver.isKilled();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      toCoordinator.receiver.schedule(cluster.drawDelayMillis(), coordinatorEnd::onClosed);
    }
  }

  private final class Direction {
    private final SimulatedNode source;
    private final SimulatedNode target;
    private final SimulatedProcess receiver;
    private final Queue<Runnable> inFlight = new ArrayDeque<>();

    Direction(SimulatedNode source, SimulatedNode target) {
      this.source = source;
      this.target = target;
      receiver = target.process;
    }

    void send(Runnable delivery) {
      if (inFlight.isEmpty()) {
        receiver.schedule(cluster.drawDelayMillis(), () -> deliver(0));
      }
      inFlight.add(delivery);
    }

    private void deliver(long blockedMillis) {
      if (cluster.canSend(source, target)) {
        while (!isClosed && !inFlight.isEmpty()) {
          inFlight.remove().run();
          if (cluster.drawFault(0.002)) {
            close();
          }
        }
      } else if (blockedMillis < TIMEOUT_MILLIS) {
        receiver.schedule(500, () -> deliver(blockedMillis + 500));
      } else {
        close();
      }
    }
  }
}
