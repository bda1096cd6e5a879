package io.willow.worker.task;

import io.willow.rpc.control.WorkerEvent;

/** The channel to the coordinator that sent a command. */
public interface EventSink {
  /** Queues {@code event}, or drops it if the channel is closed. Never blocks. */
  void send(WorkerEvent event);

  boolean isOpen();

  /** Like {@link #send}, but first waits until the queue is short. For long answers. */
  void sendWithBackPressure(WorkerEvent event);
}
