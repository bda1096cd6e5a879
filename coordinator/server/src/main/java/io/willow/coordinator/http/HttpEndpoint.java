package io.willow.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.CoordinatorApi;
import io.willow.connect.service.ConnectBackend;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.TokenAuthenticator;
import io.willow.coordinator.state.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.io.WindowRateControl;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's HTTP server: authenticates every request and maps failures to status codes. */
public final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int ACCEPT_BACKLOG = 1024;

  /** A request holds a thread while it waits for its job. */
  private static final int MAX_THREADS = 8_192;

  private static final int THREAD_IDLE_TIMEOUT_MILLIS = 10_000;

  /** For each idle timeout. Jetty's default of one a minute keeps a burst's threads for hours. */
  private static final int MAX_EVICTED_THREADS = 20;

  private static final int MAX_CONTROL_FRAMES_PER_SECOND = 10_000;

  /** Another site cannot make a browser send this header, since no response allows it by CORS. */
  private static final String SAME_ORIGIN_HEADER = "X-Willow-Request";

  private final Server server = new Server(createThreadPool());
  private final TokenAuthenticator authenticator;
  private final Routes routes;

  private HttpEndpoint(TokenAuthenticator authenticator, Routes routes) {
    this.authenticator = authenticator;
    this.routes = routes;
  }

  private static QueuedThreadPool createThreadPool() {
    QueuedThreadPool pool = new QueuedThreadPool(MAX_THREADS, 4, THREAD_IDLE_TIMEOUT_MILLIS);
    pool.setMaxEvictCount(MAX_EVICTED_THREADS);
    return pool;
  }

  /** Serves only {@code api} on {@code address}, over TLS if {@code tlsContext} is given. */
  public static HttpEndpoint start(
      InetSocketAddress address, String token, @Nullable SSLContext tlsContext, CoordinatorApi api)
      throws IOException {
    return start(
        address,
        TokenAuthenticator.ofClusterToken(token),
        tlsContext,
        api,
        null,
        MetricSnapshots::of);
  }

  /** With {@code connectBackends}, the address also serves Spark Connect. */
  public static HttpEndpoint start(
      InetSocketAddress address,
      TokenAuthenticator authenticator,
      @Nullable SSLContext tlsContext,
      CoordinatorApi api,
      @Nullable Function<Identity, ConnectBackend> connectBackends,
      Supplier<MetricSnapshots> jobMetrics)
      throws IOException {
    HttpEndpoint endpoint = new HttpEndpoint(authenticator, new Routes(api, jobMetrics));
    endpoint.listen(address, tlsContext, connectBackends);
    return endpoint;
  }

  private void listen(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      @Nullable Function<Identity, ConnectBackend> connectBackends)
      throws IOException {
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    // A job may take hours, and a client may read its result slowly. Idle connections still close.
    http.setIdleTimeout(0);
    // Ids may contain any character, and no path is mapped to a file.
    http.setUriCompliance(UriCompliance.UNSAFE);
    SslContextFactory.Server tls = null;
    if (tlsContext != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(tlsContext);
      // A load balancer may use a host name that the certificate does not list.
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    ServerConnector connector =
        new ServerConnector(
            server, /* acceptors= */ 1, /* selectors= */ 1, createProtocols(http, tls));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(ACCEPT_BACKLOG);
    try {
      connector.open();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ": " + e.getCause(), e);
    }
    server.addConnector(connector);
    Handler.Sequence handlers = new Handler.Sequence();
    if (connectBackends != null) {
      handlers.addHandler(new GrpcHandler(connectBackends, this::authenticate));
    }
    server.setHandler(handlers);
    handlers.addHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            try (RequestBody body = new RequestBody(request)) {
              serveCall(
                  new HttpCall(
                      request,
                      new AuthenticatedResponse(request, response, () -> authenticate(request)),
                      body));
              callback.succeeded();
            } catch (IOException e) {
              // Dropping the connection without the last chunk marks the response as incomplete.
              request.getConnectionMetaData().getConnection().getEndPoint().close(e);
              callback.failed(new EofException(e));
            }
            return true;
          }
        });
    LifeCycle.start(server);
  }

  /**
   * A client that can choose gets HTTP/1.1, since the REST API ends a broken response by closing
   * the connection. gRPC clients offer only HTTP/2.
   */
  private static ConnectionFactory[] createProtocols(
      HttpConfiguration http, SslContextFactory.@Nullable Server tls) {
    HttpConnectionFactory http1 = new HttpConnectionFactory(http);
    HTTP2ServerConnectionFactory http2 =
        tls != null
            ? new HTTP2ServerConnectionFactory(http)
            : new HTTP2CServerConnectionFactory(http) {
              @Override
              public @Nullable Connection upgradeConnection(
                  Connector connector,
                  EndPoint endPoint,
                  MetaData.Request request,
                  HttpFields.Mutable response101) {
                return request.getHttpVersion() == HttpVersion.HTTP_2
                    ? super.upgradeConnection(connector, endPoint, request, response101)
                    : null;
              }
            };
    // A client may leave a result unread for as long as it likes.
    http2.setStreamIdleTimeout(-1);
    // Each gRPC call may bring a reset, a ping and a window update, which Jetty limits to 128/s.
    http2.setRateControlFactory(new WindowRateControl.Factory(MAX_CONTROL_FRAMES_PER_SECOND));
    if (tls == null) {
      return new ConnectionFactory[] {http1, http2};
    }
    ALPNServerConnectionFactory negotiation = new ALPNServerConnectionFactory("http/1.1", "h2");
    negotiation.setDefaultProtocol(http1.getProtocol());
    return AbstractConnectionFactory.getFactories(tls, negotiation, http1, http2);
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private void serveCall(HttpCall call) throws IOException {
    try {
      ScopedValue.where(Caller.CURRENT, call.createCaller(() -> authenticate(call.request())))
          .call(
              () -> {
                routes.dispatch(call);
                return true;
              });
    } catch (RuntimeException | StackOverflowError failure) {
      if (call.response().isCommitted()) {
        throw new IOException(failure);
      }
      ApiException error = toApiException(failure);
      // A challenge would make the browser prompt, and keep the error from the web UI's script.
      if (error.getKind() == Kind.UNAUTHENTICATED
          && !call.request().getHeaders().contains(SAME_ORIGIN_HEADER)) {
        call.response().getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Basic realm=\"Willow\"");
      }
      call.sendJson(error.getKind().getHttpStatus(), error.toBody());
    }
  }

  private static ApiException toApiException(Throwable failure) {
    // Gson wraps what a request record's constructor throws.
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ApiException error) {
        return error;
      }
    }
    LOG.error("A request failed", failure);
    return new ApiException(Kind.INTERNAL, "internal error: " + failure);
  }

  private Identity authenticate(Request request) {
    return authenticator.authenticate(readToken(request));
  }

  private static String readToken(Request request) {
    String[] header =
        requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), "").split(" +", 2);
    if (header.length < 2) {
      return "";
    }
    // Browsers attach Basic credentials to cross-site requests too, so those may only read.
    if (header[0].equalsIgnoreCase("Basic")
        && (request.getMethod().equals("GET")
            || request.getHeaders().contains(SAME_ORIGIN_HEADER))) {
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
