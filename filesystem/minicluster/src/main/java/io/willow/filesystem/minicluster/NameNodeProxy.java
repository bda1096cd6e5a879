package io.willow.filesystem.minicluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Passes the RPCs of clients without Kerberos to a NameNode on this host, through an interceptor.
 * Each request has an upstream connection to itself, so a held one delays no other.
 */
public final class NameNodeProxy implements AutoCloseable {
  private static final int CONNECTION_HEADER_BYTES = 7;

  /** Runs in place of each request. Null closes the client's connection without a reply. */
  @FunctionalInterface
  public interface Interceptor {
    byte @Nullable [] handleRequest(Request request);
  }

  private final ServerSocket server;
  private final int upstreamPort;
  private final Interceptor interceptor;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Queue<Socket> idleUpstreams = new ConcurrentLinkedQueue<>();

  /** All clients must be of one user, because they share upstream connections. */
  public NameNodeProxy(int upstreamPort, Interceptor interceptor) throws IOException {
    this.upstreamPort = upstreamPort;
    this.interceptor = interceptor;
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    startThread(
        () -> {
          while (true) {
            Socket client = server.accept();
            sockets.add(client);
            startThread(() -> serveClient(client));
          }
        });
  }

  /** An I/O error means that a socket was closed, and ends the thread. */
  private static void startThread(Callable<?> action) {
    Thread.startVirtualThread(new FutureTask<>(action));
  }

  public int getPort() {
    return server.getLocalPort();
  }

  private boolean serveClient(Socket client) throws IOException {
    try (client) {
      client.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(client.getInputStream());
      ByteArrayOutputStream handshake = new ByteArrayOutputStream();
      handshake.write(input.readNBytes(CONNECTION_HEADER_BYTES));
      writeFrame(handshake, readFrame(input));
      while (true) {
        Request request = new Request(handshake.toByteArray(), readFrame(input));
        if (!request.getMethod().isEmpty()) {
          startThread(() -> sendReply(client, interceptor.handleRequest(request)));
        }
      }
    } finally {
      sockets.remove(client);
    }
  }

  private static boolean sendReply(Socket client, byte @Nullable [] reply) throws IOException {
    synchronized (client) {
      if (reply == null) {
        client.close();
      } else {
        writeFrame(client.getOutputStream(), reply);
      }
      return true;
    }
  }

  private static byte[] readFrame(DataInputStream input) throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return frame;
  }

  private static void writeFrame(OutputStream output, byte[] frame) throws IOException {
    output.write(
        ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(frame.length).put(frame).array());
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** A frame of length-delimited messages: RpcRequestHeaderProto, RequestHeaderProto, arguments. */
  public final class Request {
    private final byte[] handshake;
    private final byte[] frame;
    private final int callId;
    private final String method;

    private Request(byte[] handshake, byte[] frame) {
      this.handshake = handshake;
      this.frame = frame;
      ByteBuffer input = ByteBuffer.wrap(frame);
      int headerEnd = readVarint(input) + input.position();
      // The fields rpcKind and rpcOp, and the tag of the zigzag-encoded callId.
      callId = readVarint(input.position(input.position() + 5)) >>> 1;
      if (input.position(headerEnd).hasRemaining()) {
        var _ = readVarint(input);
        int length = readVarint(input.position(input.position() + 1));
        method = new String(frame, input.position(), length, UTF_8);
      } else {
        method = "";
      }
    }

    private static int readVarint(ByteBuffer input) {
      byte first = input.get();
      return first >= 0 ? first : (first & 0x7F) | readVarint(input) << 7;
    }

    /** Returns a method of ClientNamenodeProtocol, such as {@code rename2}; empty for a ping. */
    public String getMethod() {
      return method;
    }

    /** Delivers the request and returns the reply. May be called at any time, and repeatedly. */
    public byte[] send() {
      try {
        Socket upstream = idleUpstreams.poll();
        if (upstream == null) {
          upstream = new Socket(InetAddress.getLoopbackAddress(), upstreamPort);
          sockets.add(upstream);
          upstream.setTcpNoDelay(true);
          upstream.getOutputStream().write(handshake);
        }
        writeFrame(upstream.getOutputStream(), frame);
        byte[] reply = readFrame(new DataInputStream(upstream.getInputStream()));
        idleUpstreams.add(upstream);
        return reply;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns the RpcResponseHeaderProto of a server that has thrown {@code exceptionClass}. */
    public byte[] createErrorReply(String exceptionClass) {
      ByteArrayOutputStream header = new ByteArrayOutputStream();
      header.write(0x08);
      int remaining = callId;
      for (; remaining > 0x7F; remaining >>>= 7) {
        header.write(remaining | 0x80);
      }
      header.write(remaining);
      // The status ERROR and the errorDetail ERROR_APPLICATION, then the exceptionClassName.
      header.writeBytes(new byte[] {0x10, 1, 0x30, 1, 0x22, (byte) exceptionClass.length()});
      header.writeBytes(exceptionClass.getBytes(UTF_8));
      return ByteBuffer.allocate(1 + header.size())
          .put((byte) header.size())
          .put(header.toByteArray())
          .array();
    }
  }
}
