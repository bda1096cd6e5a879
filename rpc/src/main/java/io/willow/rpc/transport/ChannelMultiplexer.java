package io.willow.rpc.transport;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.codec.MalformedMessageException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link MessageChannel}s of many peers on one thread, for one event loop. Waking a
 * thread costs more than a message, so each <em>round</em> reads and writes all ready sockets, and
 * hands the loop their messages together. Thread-safe. See journal/task-cost.md.
 */
public final class ChannelMultiplexer implements AutoCloseable {
  /**
   * Under sustained load, rounds are this far apart. It is the longest delay that batching adds.
   */
  private static final long ROUND_INTERVAL_NANOS = 500_000;

  /** After an idle period, this many rounds have no delay. */
  private static final int BURST_ROUND_COUNT = 64;

  /** The period of the search for due keepalives, and for connections that have timed out. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);

  /** A channel is not read beyond this backlog, which pushes back through TCP. */
  static final int MAX_UNHANDLED_MESSAGES = 256;

  private static final int MAX_MESSAGES_PER_ACTION = 32;
  private static final int READ_BUFFER_BYTES = 32 << 10;

  private final Executor loop;
  private final Selector selector = Selector.open();
  private final Set<Channel<?, ?>> channels = ConcurrentHashMap.newKeySet();
  private final Queue<Channel<?, ?>> changedChannels = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWakeupQueued = new AtomicBoolean();
  private volatile boolean isSelecting;
  private volatile boolean isClosed;

  // Confined to the multiplexer's thread.
  private final ByteBuffer readBuffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
  private final Set<Channel<?, ?>> pausedChannels = new HashSet<>();
  private final List<Runnable> deliveries = new ArrayList<>();

  /**
   * @param loop runs its actions in order, one at a time
   * @param failureHandler receives an error that has ended all channels
   */
  public ChannelMultiplexer(Executor loop, Consumer<Throwable> failureHandler) throws IOException {
    this.loop = loop;
    Thread.ofPlatform().daemon().name("rpc-select").start(() -> runRounds(failureHandler));
  }

  /** Takes over {@code connection}, whose blocking operations must not be used any more. */
  public <I, O> Channel<I, O> openChannel(
      Connection connection, Class<I> incomingType, Class<O> outgoingType) throws IOException {
    var channel =
        new Channel<>(
            connection, MessageChannel.createWithoutWriter(connection, incomingType, outgoingType));
    channels.add(channel);
    if (isClosed) {
      channel.finish();
    }
    return channel;
  }

  private void runRounds(Consumer<Throwable> failureHandler) {
    try (selector) {
      long nextRoundNanos = System.nanoTime() - BURST_ROUND_COUNT * ROUND_INTERVAL_NANOS;
      long lastSweepNanos = System.nanoTime();
      while (!isClosed) {
        runRound();
        long nowNanos = System.nanoTime();
        if (nowNanos - lastSweepNanos >= SWEEP_INTERVAL.toNanos()) {
          lastSweepNanos = nowNanos;
          channels.forEach(channel -> channel.transfer(/* isReadable= */ false));
        }
        flushDeliveries();
        long delayNanos =
            Math.max(nextRoundNanos - nowNanos, -BURST_ROUND_COUNT * ROUND_INTERVAL_NANOS)
                + ROUND_INTERVAL_NANOS;
        nextRoundNanos = nowNanos + delayNanos;
        LockSupport.parkNanos(delayNanos);
      }
    } catch (IOException | RuntimeException | Error e) {
      failureHandler.accept(e);
    } finally {
      isClosed = true;
      channels.forEach(Channel::finish);
    }
  }

  private void runRound() throws IOException {
    // A sender adds its channel before its wakeup reads the flag, so one of the two sees the other.
    isSelecting = true;
    if (changedChannels.isEmpty()) {
      selector.select(pausedChannels.isEmpty() ? SWEEP_INTERVAL.toMillis() : 1);
    } else {
      selector.selectNow();
    }
    isSelecting = false;
    for (SelectionKey key : selector.selectedKeys()) {
      ((Channel<?, ?>) key.attachment()).transfer(/* isReadable= */ true);
    }
    selector.selectedKeys().clear();
    flushDeliveries();
    for (int count = channels.size();
        count >= 0 && changedChannels.poll() instanceof Channel<?, ?> channel;
        count--) {
      channel.isChanged.set(false);
      channel.transfer(/* isReadable= */ false);
    }
    if (!pausedChannels.isEmpty()) {
      List.copyOf(pausedChannels).forEach(channel -> channel.transfer(/* isReadable= */ false));
    }
  }

  private void addDelivery(Runnable delivery) {
    deliveries.add(delivery);
    if (deliveries.size() == MAX_MESSAGES_PER_ACTION) {
      flushDeliveries();
    }
  }

  private void flushDeliveries() {
    if (!deliveries.isEmpty()) {
      List<Runnable> batch = List.copyOf(deliveries);
      deliveries.clear();
      loop.execute(() -> batch.forEach(Runnable::run));
    }
  }

  private void wakeSelector() {
    isWakeupQueued.set(false);
    if (isSelecting && !changedChannels.isEmpty()) {
      selector.wakeup();
    }
  }

  /** Closes every channel. */
  @Override
  public void close() {
    isClosed = true;
    selector.wakeup();
  }

  /** Has the contract of a {@link MessageChannel}, but its handler runs on the loop. */
  public final class Channel<I, O> implements AutoCloseable {
    private final Connection connection;
    private final MessageChannel<I, O> messages;
    private final SelectionKey key;
    private final AtomicBoolean isChanged = new AtomicBoolean();
    private final AtomicInteger unhandledCount = new AtomicInteger();
    private final CompletableFuture<@Nullable Void> finished = new CompletableFuture<>();
    private volatile @Nullable Consumer<I> handler;

    // Confined to the multiplexer's thread.
    private final ByteBuffer incomingHeader = ByteBuffer.allocate(Integer.BYTES);
    private @Nullable ByteBuffer incomingBody;
    private @Nullable ByteBuffer outgoingFrame;
    private long lastFrameNanos = System.nanoTime();
    private boolean isReading;

    private Channel(Connection connection, MessageChannel<I, O> messages) throws IOException {
      this.connection = connection;
      this.messages = messages;
      key = connection.registerSelector(selector, this);
    }

    /** Behaves like {@link MessageChannel#send}. */
    public void send(O message) {
      messages.send(message);
      markChanged();
    }

    /** The wakeup follows the loop's queued actions, whose messages then share a frame. */
    private void markChanged() {
      if (!isChanged.getAndSet(true)) {
        changedChannels.add(this);
        if (!isWakeupQueued.getAndSet(true)) {
          loop.execute(ChannelMultiplexer.this::wakeSelector);
        }
      }
    }

    /** Returns once the channel has closed, and the loop has been given its last message. */
    public void receiveUntilClosed(Consumer<I> newHandler) {
      handler = newHandler;
      markChanged();
      finished.join();
    }

    /** Does all that is possible without blocking. */
    private void transfer(boolean isReadable) {
      if (connection.isOpen()) {
        try {
          // After a pause, the input may be in the TLS buffer, which the selector does not see.
          if (handler != null && (isReadable || !isReading)) {
            readFrames();
          }
          boolean isDrained = writeFrames();
          key.interestOps(
              (isReading ? SelectionKey.OP_READ : 0) | (isDrained ? 0 : SelectionKey.OP_WRITE));
          return;
        } catch (IOException | CancelledKeyException _) {
          // The end of the channel reports the disconnection, whose cause changes no recovery.
        } catch (MalformedMessageException e) {
          System.getLogger(ChannelMultiplexer.class.getName())
              .log(Level.WARNING, "Malformed message from " + connection.getPeerName(), e);
        }
      }
      pausedChannels.remove(this);
      flushDeliveries();
      finish();
    }

    private void readFrames() throws IOException {
      if (unhandledCount.get() >= MAX_UNHANDLED_MESSAGES) {
        pauseReading();
        return;
      }
      if (!isReading) {
        isReading = true;
        pausedChannels.remove(this);
      }
      while (connection.pollInput(readBuffer.clear()) > 0) {
        for (readBuffer.flip(); readBuffer.hasRemaining(); ) {
          consumeInput();
        }
        if (!connection.hasBufferedInput()) {
          return;
        }
        if (unhandledCount.get() >= MAX_UNHANDLED_MESSAGES) {
          pauseReading();
          return;
        }
      }
    }

    private void pauseReading() {
      isReading = false;
      pausedChannels.add(this);
      connection.suspendReadTimeout();
    }

    private void consumeInput() throws IOException {
      if (incomingBody == null) {
        if (!tryFill(incomingHeader)) {
          return;
        }
        incomingBody = ByteBuffer.allocate(connection.checkFrameLength(incomingHeader.getInt(0)));
        incomingHeader.clear();
      }
      if (tryFill(incomingBody)) {
        messages.decodeFrame(incomingBody.array(), this::deliverMessage);
        incomingBody = null;
      }
    }

    private boolean tryFill(ByteBuffer target) {
      int count = Math.min(target.remaining(), readBuffer.remaining());
      target.put(readBuffer.array(), readBuffer.position(), count);
      readBuffer.position(readBuffer.position() + count);
      return !target.hasRemaining();
    }

    private void deliverMessage(I message) {
      Consumer<I> receiver = requireNonNull(handler);
      unhandledCount.incrementAndGet();
      addDelivery(
          () -> {
            unhandledCount.decrementAndGet();
            receiver.accept(message);
          });
    }

    /** Returns false if the socket does not accept all queued messages. */
    private boolean writeFrames() throws IOException {
      while (true) {
        if (outgoingFrame == null) {
          long nowNanos = System.nanoTime();
          outgoingFrame = messages.pollFrame(nowNanos - lastFrameNanos);
          if (outgoingFrame == null) {
            return true;
          }
          lastFrameNanos = nowNanos;
        }
        if (!connection.offerOutput(outgoingFrame)) {
          return false;
        }
        outgoingFrame = null;
      }
    }

    private void finish() {
      messages.close();
      channels.remove(this);
      finished.complete(null);
    }

    /** Behaves like {@link MessageChannel#close}. */
    @Override
    public void close() {
      messages.close();
      markChanged();
    }
  }
}
