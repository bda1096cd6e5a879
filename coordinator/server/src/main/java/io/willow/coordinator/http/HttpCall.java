package io.willow.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonParseException;
import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.CoordinatorApi;
import io.willow.api.Json;
import io.willow.api.QueryResult;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.state.Identity;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Reads one HTTP request and writes its response. */
record HttpCall(Request request, Response response, RequestBody requestBody) {
  private static final int MAX_UNCHUNKED_RESULT_BYTES = 4 << 20;
  private static final String RESULT_TYPE = "application/x-ndjson";

  <T> T readJson(Class<T> type) throws IOException {
    Reader body = new InputStreamReader(requestBody.readContent(), UTF_8);
    try {
      return Optional.ofNullable(Json.GSON.fromJson(body, type))
          .orElseThrow(() -> new JsonParseException("the body is empty"));
    } catch (JsonParseException failure) {
      throw new ApiException(
          Kind.INVALID_REQUEST, "invalid JSON: " + failure.getMessage(), failure);
    }
  }

  String readParameter(String name, String defaultValue) {
    return requireNonNullElse(Request.extractQueryParameters(request).getValue(name), defaultValue);
  }

  long readLongParameter(String name, long defaultValue) {
    String value = readParameter(name, Long.toString(defaultValue));
    if (value.matches("\\d{1,19}") && new BigInteger(value).bitLength() < Long.SIZE) {
      return Long.parseLong(value);
    }
    throw new ApiException(
        Kind.INVALID_REQUEST, name + " must be a non-negative 64-bit integer, got '" + value + "'");
  }

  boolean readBooleanParameter(String name, boolean defaultValue) {
    String value = readParameter(name, Boolean.toString(defaultValue));
    if (value.matches("true|false")) {
      return Boolean.parseBoolean(value);
    }
    throw new ApiException(
        Kind.INVALID_REQUEST, name + " must be true or false, got '" + value + "'");
  }

  int readIntegerParameter(String name, int defaultValue) {
    return Math.clamp(readLongParameter(name, defaultValue), 0, Integer.MAX_VALUE);
  }

  /** {@code authentication} is repeated before each statement of a script. */
  Caller createCaller(Supplier<Identity> authentication) {
    Identity user = authentication.get();
    return new Caller(
        user,
        request.getHeaders().get(CoordinatorApi.CALL_ID_HEADER),
        () -> isConnected() && authentication.get().equals(user));
  }

  private boolean isConnected() {
    try {
      Content.Source.consumeAll(request);
    } catch (IOException _) {
      return false;
    }
    return DisconnectMonitor.probeConnection(
        request.getConnectionMetaData().getConnection().getEndPoint());
  }

  /** Runs {@code action}, whose thread is interrupted if the client closes its connection. */
  <T> T callWhileConnected(Supplier<T> action) {
    try (DisconnectMonitor _ = new DisconnectMonitor(request)) {
      return action.get();
    }
  }

  void sendJson(int status, Object value) throws IOException {
    sendBytes(status, "application/json", Json.GSON.toJson(value).getBytes(UTF_8));
  }

  /** Holds the text of one element at a time. An interrupted array is invalid JSON. */
  void sendJsonArray(List<?> elements) throws IOException {
    setHeaders(200, "application/json");
    Writer body =
        new OutputStreamWriter(
            new BufferedOutputStream(Content.Sink.asOutputStream(response), 64 << 10), UTF_8);
    body.write('[');
    for (int index = 0; index < elements.size(); index++) {
      body.write((index == 0 ? "" : ",") + Json.GSON.toJson(elements.get(index)));
    }
    body.write(']');
    body.close();
  }

  void sendBytes(int status, String contentType, byte[] body) throws IOException {
    setHeaders(status, contentType);
    Content.Sink.write(response, /* last= */ true, ByteBuffer.wrap(body));
  }

  /** Sends the columns as the first line and then one line per row. */
  void sendResult(QueryResult result) throws IOException {
    try (result) {
      byte[] columns = (Json.GSON.toJson(result.columns()) + "\n").getBytes(UTF_8);
      if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0) {
        sendUnchunkedResult(columns, result.rows().readNBytes(MAX_UNCHUNKED_RESULT_BYTES + 1));
        return;
      }
      setHeaders(200, RESULT_TYPE);
      // With "Connection: close", Jetty would end the body by closing, as a failure does.
      response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
      OutputStream body = Content.Sink.asOutputStream(response);
      body.write(columns);
      result.rows().transferTo(body);
    }
  }

  /** In HTTP/1.0 only a Content-Length tells a complete result from an interrupted one. */
  private void sendUnchunkedResult(byte[] columns, byte[] rows) throws IOException {
    if (rows.length > MAX_UNCHUNKED_RESULT_BYTES) {
      throw new ApiException(
          Kind.TOO_LARGE,
          "the script has run, but a result above "
              + MAX_UNCHUNKED_RESULT_BYTES
              + " bytes needs HTTP/1.1, and the client or a proxy uses HTTP/1.0");
    }
    sendBytes(
        200,
        RESULT_TYPE,
        ByteBuffer.allocate(columns.length + rows.length).put(columns).put(rows).array());
  }

  private void setHeaders(int status, String contentType) {
    response.setStatus(status);
    HttpFields.Mutable headers = response.getHeaders();
    headers.put("Content-Type", contentType);
    headers.put("Cache-Control", "no-store");
    headers.put("X-Content-Type-Options", "nosniff");
    headers.put("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  }
}
