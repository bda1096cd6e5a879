package io.willow.rpc.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.rpc.codec.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Ordered one-way messages in both directions over one connection.
 *
 * <p>{@link #send} never blocks. Messages that queue up during a write share the next frame, so
 * batching grows with load and adds no latency. An idle side sends empty frames, so that both sides
 * detect a partition, even a one-way one, within the connection's timeout.
 *
 * @param <I> the type of incoming messages
 * @param <O> the type of outgoing messages
 */
public final class MessageChannel<I, O> implements AutoCloseable {
  private record Frame(List<byte[]> messages) {}

  private static final RecordCodec<Frame> FRAME_CODEC = RecordCodec.of(Frame.class);
  private static final int TARGET_FRAME_BYTES = 64 << 10;
  public static final int MAX_MESSAGE_BYTES = Connection.MAX_FRAME_BYTES - 4 * TARGET_FRAME_BYTES;
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(5);

  /** A peer that is this far behind is disconnected, and resynchronizes when it reconnects. */
  private static final long MAX_QUEUED_BYTES = 2L * Connection.MAX_FRAME_BYTES;

  private final Connection connection;
  private final RecordCodec<I> incomingCodec;
  private final RecordCodec<O> outgoingCodec;

  /** Not a monitor, from which the JVM wakes a virtual thread only through a further thread. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Condition queueChanged = lock.newCondition();

  @GuardedBy("lock")
  private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

  @GuardedBy("lock")
  private long queuedBytes;

  public MessageChannel(Connection connection, Class<I> incomingType, Class<O> outgoingType) {
    this(connection, incomingType, outgoingType, Thread.ofVirtual());
  }

  /** Writes frames on a thread from {@code writerThreads}. */
  public MessageChannel(
      Connection connection,
      Class<I> incomingType,
      Class<O> outgoingType,
      Thread.Builder writerThreads) {
    this.connection = connection;
    this.incomingCodec = RecordCodec.of(incomingType);
    this.outgoingCodec = RecordCodec.of(outgoingType);
    writerThreads.name("rpc-send").start(this::writeFrames);
  }

  /**
   * Encodes and queues a message, or drops it if the channel is closed. Thread-safe.
   *
   * @throws IllegalArgumentException if the encoded message exceeds the frame limit
   */
  public void send(O message) {
    enqueue(message);
    flush();
  }

  /** Queues a message without waking the writer. */
  void enqueue(O message) {
    byte[] bytes = outgoingCodec.encode(message, connection.getFeatureLevel());
    if (bytes.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "A %s message of %d bytes exceeds the limit of %d bytes"
              .formatted(message.getClass().getSimpleName(), bytes.length, MAX_MESSAGE_BYTES));
    }
    lock.lock();
    try {
      if (queuedBytes > MAX_QUEUED_BYTES) {
        close();
      } else if (isOpen()) {
        queue.add(bytes);
        queuedBytes += bytes.length;
      }
    } finally {
      lock.unlock();
    }
  }

  /** Wakes the writer if a message is queued. */
  void flush() {
    lock.lock();
    try {
      if (!queue.isEmpty()) {
        queueChanged.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the queue is short or the channel is closed: back-pressure for bulk senders. */
  public void awaitCapacity() throws InterruptedException {
    lock.lock();
    try {
      while (queuedBytes > TARGET_FRAME_BYTES) {
        queueChanged.await();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Passes each incoming message to {@code handler} on this thread, until the channel closes. */
  public void receiveUntilClosed(Consumer<I> handler) {
    try {
      while (true) {
        for (byte[] message : connection.readMessage(FRAME_CODEC).messages()) {
          handler.accept(incomingCodec.decode(message, connection.getFeatureLevel()));
        }
      }
    } catch (IOException _) {
      // Returning reports the disconnection; its cause does not change the recovery.
    } finally {
      close();
    }
  }

  private void writeFrames() {
    try {
      while (true) {
        connection.writeMessage(FRAME_CODEC, takeFrame());
      }
    } catch (IOException | InterruptedException _) {
      close();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // A spurious wakeup only sends a keepalive early.
  private Frame takeFrame() throws InterruptedException {
    lock.lock();
    try {
      if (queue.isEmpty() && isOpen()) {
        var _ = queueChanged.awaitNanos(KEEPALIVE_INTERVAL.toNanos());
      }
      List<byte[]> messages = new ArrayList<>();
      int frameBytes = 0;
      while (!queue.isEmpty() && frameBytes < TARGET_FRAME_BYTES) {
        messages.add(queue.remove());
        frameBytes += messages.getLast().length;
      }
      queuedBytes -= frameBytes;
      queueChanged.signalAll();
      return new Frame(messages);
    } finally {
      lock.unlock();
    }
  }

  public boolean isOpen() {
    return connection.isOpen();
  }

  /** Closes the connection and drops unsent messages. Idempotent and thread-safe. */
  @Override
  public void close() {
    connection.close();
    lock.lock();
    try {
      queue.clear();
      queuedBytes = 0;
      queueChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
