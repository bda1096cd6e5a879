package io.willow.rpc.transport;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;

/**
 * Sends on many channels for a thread that cannot afford to wake their writers, which costs more
 * than encoding a message. Thread-safe. See journal/control-plane-scale.md.
 */
public final class BatchingSender implements AutoCloseable {
  /** The longest delay of a message. The first one after an idle interval is flushed at once. */
  private static final Duration BATCH_INTERVAL = Duration.ofNanos(250_000);

  private final BlockingQueue<MessageChannel<?, ?>> unflushedChannels = new LinkedTransferQueue<>();
  private final Thread flusher =
      Thread.ofPlatform().daemon().name("rpc-flush").start(this::flushChannels);

  /** Behaves like {@link MessageChannel#send}. */
  public <O> void send(MessageChannel<?, O> channel, O message) {
    channel.enqueue(message);
    unflushedChannels.add(channel);
  }

  private void flushChannels() {
    try {
      while (true) {
        Set<MessageChannel<?, ?>> batch = new LinkedHashSet<>();
        batch.add(unflushedChannels.take());
        unflushedChannels.drainTo(batch);
        batch.forEach(MessageChannel::flush);
        Thread.sleep(BATCH_INTERVAL);
      }
    } catch (InterruptedException _) {
      // Only close() interrupts this thread.
    }
  }

  @Override
  public void close() {
    flusher.interrupt();
  }
}
