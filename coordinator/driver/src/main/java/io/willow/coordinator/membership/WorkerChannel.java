package io.willow.coordinator.membership;

import io.willow.rpc.control.WorkerCommand;

/** The sending side of one connection from a worker. Neither method blocks. */
public interface WorkerChannel {
  void send(WorkerCommand command);

  void close();
}
