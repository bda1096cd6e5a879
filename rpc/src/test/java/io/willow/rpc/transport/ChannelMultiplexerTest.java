package io.willow.rpc.transport;

import static io.willow.rpc.transport.TransportTest.HOST;
import static io.willow.rpc.transport.TransportTest.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.transport.TransportTest.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelMultiplexerTest {
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ChannelMultiplexer multiplexer = new ChannelMultiplexer(loop, failures::add);
  private final Transport transport = new Transport(TOKEN, null);

  /** Has an element for each channel that has ended. */
  private final BlockingQueue<Connection> endedConnections = new LinkedBlockingQueue<>();

  ChannelMultiplexerTest() throws IOException {}

  @AfterEach
  void closeMultiplexer() {
    assertThat(failures).isEmpty();
    multiplexer.close();
    transport.close();
  }

  private void echoMessages(Connection connection) throws IOException {
    var channel = multiplexer.openChannel(connection, Message.class, Message.class);
    channel.receiveUntilClosed(channel::send);
    endedConnections.add(connection);
  }

  private void awaitEndedChannel() throws InterruptedException {
    assertThat(endedConnections.poll(1, TimeUnit.MINUTES)).isNotNull();
  }

  @Test
  void keepsEachChannelsOrder(@TempDir Path directory) throws Exception {
    try (Transport encrypted =
        new Transport(TOKEN, TransportTest.createTlsContext(directory.resolve("keys.p12")))) {
      for (Transport current : List.of(transport, encrypted, encrypted)) {
        try (RpcServer server = current.listen(HOST, 0, this::echoMessages)) {
          TransportTest.assertEchoes(current, server.getPort());
          awaitEndedChannel();
        }
      }
    }
  }

  @Test
  void peerThatDoesNotReadDelaysNoOtherAndTimesOut() throws Exception {
    CompletableFuture<Connection> stalled = new CompletableFuture<>();
    RpcServer.Handler flooder =
        connection -> {
          connection.setSocketBufferBytes(64 << 10);
          var channel = multiplexer.openChannel(connection, Message.class, Message.class);
          IntStream.range(0, 12)
              .forEach(index -> channel.send(new Message(index, new byte[1 << 20])));
          stalled.complete(connection);
          channel.receiveUntilClosed(_ -> {});
          endedConnections.add(connection);
        };
    try (RpcServer floodServer = transport.listen(HOST, 0, flooder);
        RpcServer echoServer = transport.listen(HOST, 0, this::echoMessages);
        var client =
            new MessageChannel<>(
                transport.connect(HOST, floodServer.getPort()), Message.class, Message.class)) {
      Connection connection = stalled.get(1, TimeUnit.MINUTES);
      TransportTest.assertEchoes(transport, echoServer.getPort());
      awaitEndedChannel();
      connection.setTimeout(Duration.ofMillis(500));
      // The client keeps sending, so only the write can time out.
      do {
        client.send(new Message(0, new byte[0]));
      } while (endedConnections.poll(10, TimeUnit.MILLISECONDS) == null);
      assertThat(connection.isOpen()).isFalse();
    }
  }

  @Test
  void silentPeerGetsKeepalivesAndTimesOut() throws Exception {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    try (RpcServer server =
            transport.listen(
                HOST,
                0,
                connection -> {
                  accepted.complete(connection);
                  echoMessages(connection);
                });
        Connection client = transport.connect(HOST, server.getPort())) {
      assertThat(client.readInt()).as("length of a frame without messages").isEqualTo(2);
      accepted.join().setTimeout(Duration.ofMillis(1));
      awaitEndedChannel();
    }
  }

  @Test
  void malformedFrameEndsOnlyItsChannel() throws Exception {
    try (RpcServer server = transport.listen(HOST, 0, this::echoMessages)) {
      for (int length : new int[] {-1, Connection.MAX_FRAME_BYTES + 1, 0, 1}) {
        try (Connection client = transport.connect(HOST, server.getPort())) {
          client.writeWithHeader(length, ByteBuffer.wrap(new byte[] {7}));
          awaitEndedChannel();
        }
      }
      TransportTest.assertEchoes(transport, server.getPort());
    }
  }

  @Test
  void blockedLoopPausesReadsAndLosesNoMessage() throws Exception {
    int messageCount = 8 * ChannelMultiplexer.MAX_UNHANDLED_MESSAGES;
    BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
    List<Integer> received = new ArrayList<>();
    try (ChannelMultiplexer manual = new ChannelMultiplexer(actions::add, failures::add);
        RpcServer server =
            transport.listen(
                HOST,
                0,
                connection ->
                    manual
                        .openChannel(connection, Message.class, Message.class)
                        .receiveUntilClosed(message -> received.add(message.sequence())));
        var client =
            new MessageChannel<>(
                transport.connect(HOST, server.getPort()), Message.class, Message.class)) {
      IntStream.range(0, messageCount)
          .forEach(index -> client.send(new Message(index, new byte[4_000])));
      while (received.size() < messageCount) {
        // The loop runs only once the multiplexer has stopped queueing actions.
        List<Runnable> backlog = new ArrayList<>();
        while (actions.poll(20, TimeUnit.MILLISECONDS) instanceof Runnable action) {
          backlog.add(action);
        }
        int previousCount = received.size();
        backlog.forEach(Runnable::run);
        assertThat(received.size() - previousCount).isLessThan(messageCount / 2);
      }
      assertThat(received).isEqualTo(IntStream.range(0, messageCount).boxed().toList());
    }
  }
}
