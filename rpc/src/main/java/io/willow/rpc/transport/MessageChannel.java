package io.willow.rpc.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.rpc.codec.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    this(connection, RecordCodec.of(incomingType), RecordCodec.of(outgoingType));
    writerThreads.name("rpc-send").start(this::writeFrames);
  }

  private MessageChannel(
      Connection connection, RecordCodec<I> incomingCodec, RecordCodec<O> outgoingCodec) {
    this.connection = connection;
    this.incomingCodec = incomingCodec;
    this.outgoingCodec = outgoingCodec;
  }

  /** The caller transfers the frames, with {@link #pollFrame} and {@link #decodeFrame}. */
  static <I, O> MessageChannel<I, O> createWithoutWriter(
      Connection connection, Class<I> incomingType, Class<O> outgoingType) {
    return new MessageChannel<>(
        connection, RecordCodec.of(incomingType), RecordCodec.of(outgoingType));
  }

  /**
   * Encodes and queues a message, or drops it if the channel is closed. Thread-safe.
   *
   * @throws IllegalArgumentException if the encoded message exceeds the frame limit
   */
  public void send(O message) {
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
        decodeMessages(connection.readMessage(FRAME_CODEC), handler);
      }
    } catch (IOException _) {
      // Returning reports the disconnection; its cause does not change the recovery.
    } finally {
      close();
    }
  }

  /** Passes each message in the {@code body} of a frame to {@code handler}. */
  void decodeFrame(byte[] body, Consumer<I> handler) {
    decodeMessages(FRAME_CODEC.decode(body, connection.getFeatureLevel()), handler);
  }

  private void decodeMessages(Frame frame, Consumer<I> handler) {
    for (byte[] message : frame.messages()) {
      handler.accept(incomingCodec.decode(message, connection.getFeatureLevel()));
    }
  }

  /**
   * Returns the next frame with its header, or null if no message is queued, and {@code idleNanos}
   * since the last frame call for no keepalive.
   */
  @Nullable ByteBuffer pollFrame(long idleNanos) {
    Frame frame;
    lock.lock();
    try {
      if (queue.isEmpty() && idleNanos < KEEPALIVE_INTERVAL.toNanos()) {
        return null;
      }
      frame = dequeueFrame();
    } finally {
      lock.unlock();
    }
    byte[] body = FRAME_CODEC.encode(frame, connection.getFeatureLevel());
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).flip();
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
      return dequeueFrame();
    } finally {
      lock.unlock();
    }
  }

  @GuardedBy("lock")
  private Frame dequeueFrame() {
    List<byte[]> messages = new ArrayList<>();
    int frameBytes = 0;
    while (!queue.isEmpty() && frameBytes < TARGET_FRAME_BYTES) {
      messages.add(queue.remove());
      frameBytes += messages.getLast().length;
    }
    queuedBytes -= frameBytes;
    queueChanged.signalAll();
    return new Frame(messages);
  }

  /** See {@link Connection#getFeatureLevel}. */
  public int getFeatureLevel() {
    return connection.getFeatureLevel();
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
