package io.willow.tests.iceberg;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RenameTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/**
 * An Iceberg REST catalog on loopback. Iceberg's own handlers check each commit, and an interceptor
 * can delay it, or lose it or its reply.
 */
public final class RestCatalogServer implements AutoCloseable {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, false)
          .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);

  private static final java.util.logging.Logger LIBRARY_LOG =
      java.util.logging.Logger.getLogger("org.apache.iceberg");

  static {
    LIBRARY_LOG.setLevel(java.util.logging.Level.WARNING);
    RESTSerializers.registerAll(MAPPER);
  }

  /**
   * Runs in place of a commit, a drop or a rename. An {@link IOException} closes the connection
   * without a reply.
   */
  public interface Interceptor {
    Object handleCommit(Supplier<Object> commit) throws IOException;
  }

  /** Becomes a reply with the header Retry-After, and a body that is not the catalog's. */
  static final class GatewayException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final int status;

    GatewayException(int status) {
      this.status = status;
    }
  }

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final HttpServer server;
  private final Map<String, Interceptor> interceptors = new ConcurrentHashMap<>();

  private final Map<Namespace, Interceptor> namespaceInterceptors = new ConcurrentHashMap<>();
  private final Map<String, Interceptor> readInterceptors = new ConcurrentHashMap<>();
  private volatile Interceptor defaultInterceptor = Supplier::get;
  private volatile Runnable loadListener = () -> {};

  public RestCatalogServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/v1/", this::serveRequest);
    server.start();
  }

  /** Serves the warehouse {@code arguments[0]}, and prints its URI. */
  public static void main(String[] arguments) throws IOException {
    RestCatalogServer server = new RestCatalogServer();
    server.setWarehouse(arguments[0]);
    System.out.println(server.getUri());
  }

  public void setWarehouse(String location) {
    catalog.initialize("test", Map.of("warehouse", location));
  }

  public String getUri() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Loads a table of the namespace {@code db} as another engine would. */
  Table loadTable(String name) {
    RESTSessionCatalog client =
        new RESTSessionCatalog(
            _ -> HTTPClient.builder(Map.of()).uri(getUri()).build(), (_, _) -> new LocalFileIo());
    client.initialize("other", Map.of("uri", getUri()));
    return client.loadTable(
        SessionCatalog.SessionContext.createEmpty(), TableIdentifier.of("db", name));
  }

  private static final class LocalFileIo implements FileIO {
    private static final long serialVersionUID = 1L;

    @Override
    public org.apache.iceberg.io.InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public org.apache.iceberg.io.OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      assertThat(Path.of(path).toFile().delete()).isTrue();
    }
  }

  void setLoadListener(Runnable listener) {
    loadListener = listener;
  }

  public void interceptNextCommit(String table, Interceptor interceptor) {
    interceptors.put(table, interceptor);
  }

  /** Intercepts each load of the table, or each listing of the namespace, {@code name}. */
  public void interceptReads(String name, Interceptor interceptor) {
    readInterceptors.put(name, interceptor);
  }

  void interceptEveryCommit(Interceptor interceptor) {
    defaultInterceptor = interceptor;
  }

  /** Also intercepts the creation of tables that are not staged. */
  void interceptNamespace(String namespace, Interceptor interceptor) {
    namespaceInterceptors.put(Namespace.of(namespace), interceptor);
  }

  /** Returns the catalog behind the interceptors. */
  InMemoryCatalog getBackend() {
    return catalog;
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status = 200;
      Object response;
      try {
        response = routeRequest(exchange);
        if (response instanceof LoadTableResponse table && table.metadataLocation() != null) {
          writeMetadataFile(table);
        }
      } catch (GatewayException e) {
        status = e.status;
        response = "gateway error";
        exchange.getResponseHeaders().add("Retry-After", "1");
      } catch (RuntimeException e) {
        status =
            switch (e) {
              case NoSuchTableException _, NoSuchNamespaceException _ -> 404;
              case AlreadyExistsException _, CommitFailedException _ -> 409;
              case ForbiddenException _ -> 403;
              case ValidationException _, IllegalArgumentException _ -> 400;
              case UnsupportedOperationException _ -> 501;
              default -> 500;
            };
        response =
            ErrorResponse.builder()
                .responseCode(status)
                .withType(e.getClass().getSimpleName())
                .withMessage(e.toString())
                .build();
      }
      if (response == null || exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(status == 200 ? 204 : status, -1);
      } else {
        byte[] body = MAPPER.writeValueAsBytes(response);
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  /** The catalog keeps these files in memory, but metadata tables need them. */
  private synchronized void writeMetadataFile(LoadTableResponse table) {
    var file = org.apache.iceberg.Files.localOutput(table.metadataLocation());
    if (!file.toInputFile().exists()) {
      TableMetadataParser.write(table.tableMetadata(), file);
    }
  }

  private Object routeRequest(HttpExchange exchange) throws IOException {
    List<String> path =
        List.of(exchange.getRequestURI().getPath().substring("/v1/".length()).split("/"));
    byte[] body = exchange.getRequestBody().readAllBytes();
    boolean isPost = exchange.getRequestMethod().equals("POST");
    if (path.getFirst().equals("config")) {
      return ConfigResponse.builder().build();
    }
    if (path.getFirst().equals("tables")) {
      RenameTableRequest request = MAPPER.readValue(body, RenameTableRequest.class);
      return interceptChange(request.source(), () -> CatalogHandlers.renameTable(catalog, request));
    }
    if (path.size() == 1) {
      return isPost
          ? CatalogHandlers.createNamespace(
              catalog, MAPPER.readValue(body, CreateNamespaceRequest.class))
          : CatalogHandlers.listNamespaces(
              catalog,
              exchange.getRequestURI().getQuery() instanceof String query
                      && query.matches("(.*&)?parent=.*")
                  ? Namespace.of(query.replaceFirst("(.*&)?parent=([^&]*).*", "$2").split("\u001f"))
                  : Namespace.empty());
    }
    Namespace namespace = Namespace.of(path.get(1).split("\u001f"));
    if (path.size() == 2) {
      return CatalogHandlers.loadNamespace(catalog, namespace);
    }
    if (path.size() == 3 && isPost) {
      CreateTableRequest request = MAPPER.readValue(body, CreateTableRequest.class);
      return request.stageCreate()
          ? CatalogHandlers.stageTableCreate(catalog, namespace, request)
          : namespaceInterceptors
              .getOrDefault(namespace, Supplier::get)
              .handleCommit(() -> CatalogHandlers.createTable(catalog, namespace, request));
    }
    if (path.size() == 3) {
      return interceptRead(
          namespace.toString(), () -> CatalogHandlers.listTables(catalog, namespace));
    }
    TableIdentifier table = TableIdentifier.of(namespace, path.get(3));
    if (path.size() > 4) {
      return null;
    }
    if (isPost) {
      UpdateTableRequest request = MAPPER.readValue(body, UpdateTableRequest.class);
      return interceptCommit(table, () -> CatalogHandlers.updateTable(catalog, table, request));
    }
    if (exchange.getRequestMethod().equals("DELETE")) {
      return interceptChange(table, () -> CatalogHandlers.dropTable(catalog, table));
    }
    loadListener.run();
    return interceptRead(
        table.toString(),
        () -> CatalogHandlers.loadTable(catalog, table, RESTCatalogProperties.SnapshotMode.ALL));
  }

  private Object interceptRead(String name, Supplier<Object> read) throws IOException {
    return readInterceptors.getOrDefault(name, Supplier::get).handleCommit(read);
  }

  private Object interceptChange(TableIdentifier table, Runnable change) throws IOException {
    return interceptCommit(
        table,
        () -> {
          change.run();
          return null;
        });
  }

  private Object interceptCommit(TableIdentifier table, Supplier<Object> commit)
      throws IOException {
    return requireNonNullElse(
            interceptors.remove(table.name()),
            namespaceInterceptors.getOrDefault(table.namespace(), defaultInterceptor))
        .handleCommit(commit);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
