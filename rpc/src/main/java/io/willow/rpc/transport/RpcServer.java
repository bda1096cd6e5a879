package io.willow.rpc.transport;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** A listening socket. A failure of one connection closes only that connection. */
public final class RpcServer implements AutoCloseable {
  /** Serves one authenticated connection, which is closed when the handler returns. */
  @FunctionalInterface
  public interface Handler {
    void serve(Connection connection) throws IOException;
  }

  /** Bounds the memory that unauthenticated peers can hold. */
  private static final int MAX_CONCURRENT_HANDSHAKES = 256;

  private static final int BACKLOG = 4096;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final Transport transport;
  private final Handler handler;
  private final ServerSocketChannel listener;
  private final Semaphore connectionPermits;
  private final Semaphore handshakePermits = new Semaphore(MAX_CONCURRENT_HANDSHAKES);

  RpcServer(Transport transport, InetSocketAddress address, int maxConnections, Handler handler)
      throws IOException {
    this.connectionPermits = new Semaphore(maxConnections);
    this.transport = transport;
    this.handler = handler;
    this.listener = ServerSocketChannel.open();
    try {
      listener.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("Cannot listen on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofVirtual().name("rpc-accept").start(this::acceptConnections);
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  private void acceptConnections() {
    while (listener.isOpen()) {
      try {
        SocketChannel socket = listener.accept();
        connectionPermits.acquireUninterruptibly();
        handshakePermits.acquireUninterruptibly();
        Thread.ofVirtual().name("rpc-serve").start(() -> serveSocket(socket));
      } catch (ClosedChannelException _) {
        return;
      } catch (IOException e) {
        System.getLogger(RpcServer.class.getName())
            .log(Level.WARNING, "Cannot accept a connection", e);
        LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
      }
    }
  }

  private void serveSocket(SocketChannel socket) {
    boolean isAuthenticated = false;
    try (socket;
        Connection connection =
            transport.registerConnection(socket, String.valueOf(socket.getRemoteAddress()))) {
      transport.performHandshake(connection, false);
      isAuthenticated = true;
      handshakePermits.release();
      handler.serve(connection);
    } catch (IOException _) {
      // The peer disconnected, timed out or was refused. It sees the failure and reports it.
    } finally {
      connectionPermits.release();
      if (!isAuthenticated) {
        handshakePermits.release();
      }
    }
  }

  /** Stops accepting. Open connections end with their {@link Transport}. */
  @Override
  public void close() throws IOException {
    listener.close();
  }
}
