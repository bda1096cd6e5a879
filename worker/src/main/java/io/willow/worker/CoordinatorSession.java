package io.willow.worker;

import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.codec.Tags;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.transport.MessageChannel;
import io.willow.rpc.transport.Transport;
import io.willow.worker.task.EventSink;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The control channel to one coordinator. It reconnects until it is closed. */
final class CoordinatorSession implements AutoCloseable {
  private static final long MIN_RECONNECT_MILLIS = 50;
  private static final long MAX_RECONNECT_MILLIS = 800;

  /** Bound to one channel, so that events never precede the resynchronization of the next. */
  private record ChannelSink(MessageChannel<WorkerCommand, WorkerEvent> channel)
      implements EventSink {
    @Override
    public void send(WorkerEvent event) {
      channel.send(event);
    }

    /** Omits a kind of event that the coordinator's release lacks. */
    void sendIfSupported(WorkerEvent event) {
      if (channel.getFeatureLevel() >= Tags.getLevel(event.getClass())) {
        send(event);
      }
    }

    @Override
    public boolean isOpen() {
      return channel.isOpen();
    }

    @Override
    public void sendWithBackPressure(WorkerEvent event) {
      try {
        channel.awaitCapacity();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      channel.send(event);
    }
  }

  private final CoordinatorAddress coordinator;
  private final Transport transport;
  private final Supplier<List<WorkerEvent>> initialEvents;
  private final BiConsumer<WorkerCommand, EventSink> commandHandler;
  private final Thread thread;
  private volatile @Nullable ChannelSink current;

  /** {@code initialEvents} supplies the first messages of each channel. */
  CoordinatorSession(
      CoordinatorAddress coordinator,
      Transport transport,
      Supplier<List<WorkerEvent>> initialEvents,
      BiConsumer<WorkerCommand, EventSink> commandHandler) {
    this.coordinator = coordinator;
    this.transport = transport;
    this.initialEvents = initialEvents;
    this.commandHandler = commandHandler;
    this.thread =
        Thread.ofVirtual().name("control-" + coordinator.id()).start(this::maintainChannel);
  }

  private void maintainChannel() {
    long delayMillis = MIN_RECONNECT_MILLIS;
    while (!Thread.currentThread().isInterrupted()) {
      try (var channel =
          new MessageChannel<>(
              transport.connect(coordinator.host(), coordinator.rpcPort()),
              WorkerCommand.class,
              WorkerEvent.class,
              // On an overloaded host, heartbeats must not queue behind transfers for a carrier.
              Thread.ofPlatform().daemon())) {
        delayMillis = MIN_RECONNECT_MILLIS;
        ChannelSink sink = new ChannelSink(channel);
        synchronized (this) {
          initialEvents.get().forEach(sink::sendIfSupported);
          current = sink;
        }
        channel.receiveUntilClosed(command -> commandHandler.accept(command, sink));
      } catch (IOException e) {
        if (delayMillis == MAX_RECONNECT_MILLIS / 2) { // Once per outage.
          getLogger()
              .log(
                  Level.INFO,
                  "Coordinator "
                      + coordinator.id()
                      + " is unreachable; retrying. "
                      + e.getMessage());
        }
        delayMillis = Math.min(2 * delayMillis, MAX_RECONNECT_MILLIS);
      } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError e) {
        getLogger().log(Level.WARNING, "Cannot handle a command from " + coordinator.id(), e);
      }
      // The jitter keeps a thousand workers from reconnecting at the same instant.
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(
              ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis)));
    }
  }

  private static Logger getLogger() {
    return System.getLogger(CoordinatorSession.class.getName());
  }

  void sendIfConnected(WorkerEvent event) {
    ChannelSink sink = current;
    if (sink != null) {
      sink.sendIfSupported(event);
    }
  }

  /** Never leaves a channel with only the older initial events. */
  synchronized void replaceRegistration(WorkerEvent registration) {
    sendIfConnected(registration);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
