package io.willow.tests.hive;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Consumer;
import org.apache.thrift.TApplicationException;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.protocol.TMessageType;
import org.apache.thrift.protocol.TProtocol;
import org.apache.thrift.protocol.TProtocolUtil;
import org.apache.thrift.protocol.TType;
import org.apache.thrift.transport.TIOStreamTransport;

/** Forwards Thrift requests to a metastore on loopback, through a replaceable interceptor. */
final class MetastoreProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  /** A request or a reply. */
  record Message(TMessage header, byte[] bytes) {}

  /** Returns the reply, or null to close the connection. */
  interface Interceptor {
    Message handleRequest(Message request);
  }

  private final ServerSocket server = new ServerSocket(0, 50, LOOPBACK);
  private final ServerSocket brokenServer = new ServerSocket(0, 50, LOOPBACK);
  private final int metastorePort;
  private volatile Interceptor interceptor = this::forwardRequest;

  MetastoreProxy(int metastorePort) throws IOException {
    this.metastorePort = metastorePort;
    acceptConnections(server, this::serveConnection);
    acceptConnections(brokenServer, _ -> {});
  }

  private static void acceptConnections(ServerSocket listener, Consumer<Socket> handler) {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              Thread.startVirtualThread(
                  () -> {
                    try (socket) {
                      handler.accept(socket);
                    } catch (IOException _) {
                      // The client has gone.
                    }
                  });
            }
          } catch (IOException _) {
            // The proxy was closed.
          }
        });
  }

  String getUri() {
    return "thrift://127.0.0.1:" + server.getLocalPort();
  }

  String getBrokenUri() {
    return "thrift://127.0.0.1:" + brokenServer.getLocalPort();
  }

  void setInterceptor(Interceptor replacement) {
    interceptor = replacement;
  }

  private void serveConnection(Socket client) {
    try {
      InputStream input = new BufferedInputStream(client.getInputStream());
      while (handleRequest(readMessage(input)) instanceof Message reply) {
        client.getOutputStream().write(reply.bytes);
      }
    } catch (IOException | TException _) {
      // The client has gone.
    }
  }

  /** Reads the interceptor only once the request has arrived. */
  private Message handleRequest(Message request) {
    return interceptor.handleRequest(request);
  }

  Message forwardRequest(Message request) {
    try (Socket socket = new Socket(LOOPBACK, metastorePort)) {
      socket.getOutputStream().write(request.bytes);
      return readMessage(new BufferedInputStream(socket.getInputStream()));
    } catch (IOException | TException e) {
      throw new IllegalStateException(e);
    }
  }

  static Message createError(Message request, String reason) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      TProtocol protocol = new TBinaryProtocol(new TIOStreamTransport(bytes));
      TMessage header =
          new TMessage(request.header.name, TMessageType.EXCEPTION, request.header.seqid);
      protocol.writeMessageBegin(header);
      new TApplicationException(TApplicationException.INTERNAL_ERROR, reason).write(protocol);
      return new Message(header, bytes.toByteArray());
    } catch (TException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Message readMessage(InputStream input) throws TException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    InputStream recording =
        new FilterInputStream(input) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            bytes.write(buffer, offset, Math.max(0, count));
            return count;
          }
        };
    TProtocol protocol = new TBinaryProtocol(new TIOStreamTransport(recording));
    TMessage header = protocol.readMessageBegin();
    TProtocolUtil.skip(protocol, TType.STRUCT);
    return new Message(header, bytes.toByteArray());
  }

  @Override
  public void close() throws IOException {
    server.close();
    brokenServer.close();
  }
}
