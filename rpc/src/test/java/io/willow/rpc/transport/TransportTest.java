package io.willow.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.rpc.codec.FeatureLevels;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
  static final String HOST = "127.0.0.1";
  static final String TOKEN = "test-token";

  record Message(int sequence, byte[] payload) {}

  private static void echoMessages(Connection connection) {
    MessageChannel<Message, Message> channel =
        new MessageChannel<>(connection, Message.class, Message.class);
    channel.receiveUntilClosed(channel::send);
  }

  static void assertEchoes(Transport transport, int port) throws Exception {
    BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    try (var channel =
        new MessageChannel<>(transport.connect(HOST, port), Message.class, Message.class)) {
      Thread.startVirtualThread(() -> channel.receiveUntilClosed(received::add));
      Random random = new Random(1);
      List<Message> sent = new ArrayList<>();
      for (int sequence = 0; sequence < 500; sequence++) {
        byte[] payload = new byte[sequence % 100 == 0 ? 300_000 : random.nextInt(100)];
        random.nextBytes(payload);
        sent.add(new Message(sequence, payload));
        channel.send(sent.getLast());
      }
      for (Message expected : sent) {
        Message actual = received.poll(1, TimeUnit.MINUTES);
        assertThat(actual.sequence()).isEqualTo(expected.sequence());
        assertThat(actual.payload()).isEqualTo(expected.payload());
      }
    }
  }

  @Test
  void refusesWrongTokenAndKeepsServing() throws Exception {
    try (Transport transport = new Transport(TOKEN, null);
        Transport otherCluster = new Transport("other-token", null);
        RpcServer server = transport.listen(HOST, 0, TransportTest::echoMessages)) {
      assertThatThrownBy(() -> otherCluster.connect(HOST, server.getPort()))
          .hasMessageContaining("different cluster token");
      assertEchoes(transport, server.getPort());
    }
  }

  @Test
  void usesTheHighestCommonFeatureLevel() throws Exception {
    try (Transport older = new Transport(TOKEN, null, new FeatureLevels(7, 9));
        Transport newer = new Transport(TOKEN, null, new FeatureLevels(8, 10));
        RpcServer server =
            newer.listen(
                HOST,
                0,
                connection ->
                    connection.writeWithHeader(
                        connection.getFeatureLevel(), ByteBuffer.allocate(0)));
        Connection connection = older.connect(HOST, server.getPort())) {
      assertThat(connection.getFeatureLevel()).isEqualTo(9);
      assertThat(connection.readInt()).isEqualTo(9);
    }
  }

  @Test
  void refusesNodeWithoutACommonFeatureLevel() throws Exception {
    try (Transport older = new Transport(TOKEN, null, new FeatureLevels(8, 9));
        Transport newer = new Transport(TOKEN, null, new FeatureLevels(10, 11));
        RpcServer server = newer.listen(HOST, 0, TransportTest::echoMessages)) {
      assertThatThrownBy(() -> older.connect(HOST, server.getPort()))
          .hasMessageContaining("supports feature levels 10 to 11, but this node supports 8 to 9");
    }
  }

  @Test
  void refusesTheProtocolOfThePreviousRelease() throws Exception {
    try (Transport transport = new Transport(TOKEN, null);
        ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Connection> client =
          new FutureTask<>(() -> transport.connect(HOST, server.getLocalPort()));
      Thread.startVirtualThread(client);
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(ByteBuffer.allocate(256).putInt(0x574C5702).array());
        assertThatThrownBy(client::get).hasMessageContaining("uses protocol 574c5702");
      }
    }
  }

  @Test
  void disconnectsClientWithoutHandshake() throws Exception {
    AtomicBoolean isServed = new AtomicBoolean();
    try (Transport transport = new Transport(TOKEN, null);
        RpcServer server = transport.listen(HOST, 0, _ -> isServed.set(true));
        SocketChannel socket =
            SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()))) {
      socket.write(ByteBuffer.wrap("GET ".getBytes(StandardCharsets.UTF_8)));
      assertThat(socket.read(ByteBuffer.allocate(1))).isEqualTo(-1);
      assertThat(isServed).isFalse();
    }
  }

  @Test
  void refusesOversizedFrameAndKeepsServing() throws Exception {
    try (Transport transport = new Transport(TOKEN, null);
        RpcServer server = transport.listen(HOST, 0, TransportTest::echoMessages);
        Connection connection = transport.connect(HOST, server.getPort())) {
      connection.writeWithHeader(Connection.MAX_FRAME_BYTES + 1, ByteBuffer.allocate(0));
      assertThatThrownBy(() -> connection.readFully(ByteBuffer.allocate(100)))
          .isInstanceOf(EOFException.class);
      assertEchoes(transport, server.getPort());
    }
  }

  @Test
  void timesOutOnSilentPeer() throws Exception {
    try (Transport transport = new Transport(TOKEN, null);
        RpcServer server = transport.listen(HOST, 0, Connection::readInt);
        Connection connection = transport.connect(HOST, server.getPort())) {
      connection.setTimeout(Duration.ofMillis(10));
      assertThatThrownBy(connection::readInt).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void acceptsOnlyTheClusterCertificate(@TempDir Path directory) throws Exception {
    try (Transport transport =
            new Transport(TOKEN, createTlsContext(directory.resolve("cluster.p12")));
        Transport otherCluster =
            new Transport(TOKEN, createTlsContext(directory.resolve("other.p12")));
        Transport plaintext = new Transport(TOKEN, null);
        RpcServer server = transport.listen(HOST, 0, TransportTest::echoMessages)) {
      assertThatThrownBy(() -> otherCluster.connect(HOST, server.getPort()))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> plaintext.connect(HOST, server.getPort()))
          .isInstanceOf(IOException.class);
      assertEchoes(transport, server.getPort());
    }
  }

  @Test
  void preservesBytesAcrossBlockingAndNonBlockingTlsTransfers(@TempDir Path directory)
      throws Exception {
    byte[] expected = new byte[8 << 20];
    Random random = new Random(2);
    random.nextBytes(expected);
    CompletableFuture<Integer> unsentByteCount = new CompletableFuture<>();
    RpcServer.Handler sender =
        connection -> {
          connection.setSocketBufferBytes(64 << 10);
          ByteBuffer source = ByteBuffer.wrap(expected);
          connection.tryWrite(source);
          unsentByteCount.complete(source.remaining());
          connection.writeFully(source);
        };
    try (Transport transport =
            new Transport(TOKEN, createTlsContext(directory.resolve("cluster.p12")));
        RpcServer server = transport.listen(HOST, 0, sender);
        Connection connection = transport.connect(HOST, server.getPort())) {
      assertThat(unsentByteCount.get(1, TimeUnit.MINUTES)).isBetween(1, expected.length - 1);
      ByteBuffer actual = ByteBuffer.allocate(expected.length);
      while (actual.position() < expected.length) {
        actual.limit(
            Math.min(expected.length, actual.position() + random.nextInt(1 << random.nextInt(19))));
        if (random.nextBoolean()) {
          connection.tryRead(actual);
        } else {
          connection.readFully(actual);
        }
      }
      assertThat(actual.array()).isEqualTo(expected);
      assertThatThrownBy(connection::readInt).isInstanceOf(EOFException.class);
    }
  }

  static SSLContext createTlsContext(Path keystore) throws Exception {
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=willow",
                "-keystore",
                keystore.toString(),
                "-storepass",
                TOKEN)
            .start();
    assertThat(keytool.waitFor()).isZero();
    return TlsContexts.loadContext(keystore, TOKEN);
  }
}
