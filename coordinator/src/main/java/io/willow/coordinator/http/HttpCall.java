package io.willow.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonParseException;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.Json;
import io.willow.api.QueryResult;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/** Reads one HTTP request and writes its response. */
record HttpCall(HttpExchange exchange) {
  /** Holds the 20,000 jobs of a full queue at 3 KB of SQL each. */
  private static final int MAX_REQUEST_BYTES = 64 << 20;

  <T> T readJson(Class<T> type) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES + 1);
    if (body.length > MAX_REQUEST_BYTES) {
      throw new ApiException(
          Kind.TOO_LARGE, "the request exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
    }
    try {
      return Optional.ofNullable(Json.GSON.fromJson(new String(body, UTF_8), type))
          .orElseThrow(() -> new JsonParseException("the body is empty"));
    } catch (JsonParseException failure) {
      throw new ApiException(
          Kind.INVALID_REQUEST, "invalid JSON: " + failure.getMessage(), failure);
    }
  }

  int readIntegerParameter(String name, int defaultValue) {
    for (String pair : requireNonNullElse(exchange.getRequestURI().getQuery(), "").split("&")) {
      if (pair.startsWith(name + "=")) {
        String value = pair.substring(name.length() + 1);
        if (!value.matches("\\d{1,9}")) {
          throw new ApiException(
              Kind.INVALID_REQUEST,
              name + " must be an integer from 0 to 999999999, got '" + value + "'");
        }
        return Integer.parseInt(value);
      }
    }
    return defaultValue;
  }

  void sendJson(int status, Object value) throws IOException {
    sendBytes(status, "application/json", Json.GSON.toJson(value).getBytes(UTF_8));
  }

  void sendBytes(int status, String contentType, byte[] body) throws IOException {
    sendHeaders(status, contentType, body.length).write(body);
  }

  /** Sends the columns as the first line and then one line per row. */
  void sendResult(QueryResult result) throws IOException {
    try (result) {
      OutputStream body = sendHeaders(200, "application/x-ndjson", 0);
      body.write((Json.GSON.toJson(result.columns()) + "\n").getBytes(UTF_8));
      result.rows().transferTo(body);
    }
  }

  private OutputStream sendHeaders(int status, String contentType, long contentLength)
      throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", contentType);
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    exchange.sendResponseHeaders(status, contentLength);
    return exchange.getResponseBody();
  }
}
