package io.willow.connect.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.willow.connect.plan.ConnectFormat;
import io.willow.connect.plan.Messages;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One gRPC call on an HTTP/2 stream: length-prefixed messages, and a status in the trailers. */
final class GrpcCall {
  private static final int PREFIX_BYTES = 5;

  private final Request request;
  private final Response response;
  private final HttpFields.Mutable trailers = HttpFields.build();

  private final EndPoint connection;
  private volatile boolean isReset;

  GrpcCall(Request request, Response response) {
    connection = request.getConnectionMetaData().getConnection().getEndPoint();
    request.addFailureListener(_ -> isReset = true);
    this.request = request;
    this.response = response;
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/grpc");
    response.setTrailersSupplier(() -> trailers);
  }

  /** Stays true after the call's normal end, as long as its connection is open. */
  boolean isConnected() {
    return !isReset && connection.isOpen() && !connection.isInputShutdown();
  }

  /** Returns the service and method, separated by a slash. */
  String getMethodName() {
    return request.getHttpURI().getPath().substring(1);
  }

  <T> T readRequest(Parser<T> parser) throws IOException {
    DataInputStream input = new DataInputStream(Content.Source.asInputStream(request));
    if (input.readByte() != 0) {
      throw new RpcException(Code.UNIMPLEMENTED, "Compressed messages are not supported");
    }
    int length = input.readInt();
    if (length < 0 || length > ConnectFormat.MAX_BYTES) {
      input.transferTo(OutputStream.nullOutputStream());
      throw ConnectFormat.createSizeError("The request");
    }
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length || input.read() >= 0) {
      throw new RpcException(
          Code.INTERNAL, "The request is not one message of " + length + " bytes");
    }
    return Messages.parseMessage(parser, bytes);
  }

  /** Blocks while the client's flow-control window is full. */
  void sendResponse(Message message) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(PREFIX_BYTES + message.getSerializedSize());
    frame.put((byte) 0).putInt(message.getSerializedSize()).put(message.toByteArray());
    Content.Sink.write(response, /* last= */ false, frame.flip());
  }

  void finish(Status status) throws IOException {
    trailers.put("grpc-status", status.getCode());
    if (status.getCode() != Code.OK_VALUE) {
      trailers.put("grpc-message", escapeMessage(status.getMessage()));
      trailers.put(
          "grpc-status-details-bin",
          Base64.getEncoder().withoutPadding().encodeToString(status.toByteArray()));
    }
    Content.Sink.write(response, /* last= */ true, ByteBuffer.allocate(0));
  }

  /** HTTP strips the spaces at the ends of a value. */
  private static String escapeMessage(String message) {
    StringBuilder text = new StringBuilder();
    byte[] bytes = message.getBytes(UTF_8);
    for (int index = 0; index < bytes.length; index++) {
      byte value = bytes[index];
      boolean isInnerSpace = value == ' ' && index > 0 && index < bytes.length - 1;
      if (isInnerSpace || (value > ' ' && value < 127 && value != '%')) {
        text.append((char) value);
      } else {
        text.append('%').append(HexFormat.of().withUpperCase().toHexDigits(value));
      }
    }
    return text.toString();
  }
}
