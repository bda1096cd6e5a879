package io.willow.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.CoordinatorApi;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A coordinator's HTTP server: authenticates every request and maps failures to status codes. */
public final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOGGER = Logger.getLogger(HttpEndpoint.class.getName());
  private static final int ACCEPT_BACKLOG = 1024;

  private final HttpServer server;
  private final byte[] token;
  private final Routes routes;

  private HttpEndpoint(HttpServer server, String token, CoordinatorApi api) {
    this.server = server;
    this.token = token.getBytes(UTF_8);
    this.routes = new Routes(api);
  }

  /** Serves {@code api} on {@code address}, over TLS if {@code tlsContext} is given. */
  public static HttpEndpoint start(
      InetSocketAddress address, String token, @Nullable SSLContext tlsContext, CoordinatorApi api)
      throws IOException {
    // Headers and body are separate writes; Nagle's algorithm would add 40 ms to each response.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "60");
    HttpServer server;
    if (tlsContext == null) {
      server = HttpServer.create(address, ACCEPT_BACKLOG);
    } else {
      HttpsServer tlsServer = HttpsServer.create(address, ACCEPT_BACKLOG);
      tlsServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
      server = tlsServer;
    }
    HttpEndpoint endpoint = new HttpEndpoint(server, token, api);
    server.setExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("http-", 0).factory()));
    server.createContext("/", endpoint::handleExchange);
    server.start();
    return endpoint;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    HttpCall call = new HttpCall(exchange);
    try {
      authenticate(exchange);
      routes.dispatch(call);
    } catch (RuntimeException failure) {
      if (exchange.getResponseCode() != -1) {
        // Dropping the connection without the last chunk marks the response as incomplete.
        throw failure;
      }
      ApiException error = toApiException(failure);
      call.sendJson(error.getKind().getHttpStatus(), error.toBody());
    }
    exchange.close();
  }

  private static ApiException toApiException(RuntimeException failure) {
    // Gson wraps what a request record's constructor throws.
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ApiException error) {
        return error;
      }
    }
    LOGGER.log(Level.SEVERE, "request failed", failure);
    return new ApiException(Kind.INTERNAL, "internal error: " + failure);
  }

  private void authenticate(HttpExchange exchange) {
    if (!MessageDigest.isEqual(token, readToken(exchange).getBytes(UTF_8))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Willow\"");
      throw new ApiException(Kind.UNAUTHENTICATED, "the cluster token is missing or wrong");
    }
  }

  private static String readToken(HttpExchange exchange) {
    String[] header =
        requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
            .split(" +", 2);
    if (header.length < 2) {
      return "";
    }
    // Browsers attach Basic credentials to cross-site requests too, so those may only read.
    if (header[0].equalsIgnoreCase("Basic") && exchange.getRequestMethod().equals("GET")) {
      try {
        String credentials = new String(Base64.getDecoder().decode(header[1]), UTF_8);
        return credentials.substring(credentials.indexOf(':') + 1);
      } catch (IllegalArgumentException malformed) {
        return "";
      }
    }
    return header[0].equalsIgnoreCase("Bearer") ? header[1] : "";
  }
}
