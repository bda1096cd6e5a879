package io.willow.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.BackupRequest;
import io.willow.api.CheckRequest;
import io.willow.api.ClusterStatus;
import io.willow.api.CoordinatorApi;
import io.willow.api.CoordinatorInfo;
import io.willow.api.ExportRequest;
import io.willow.api.JobUpload;
import io.willow.api.Liveness;
import io.willow.api.MemoryBudget;
import io.willow.api.NewCoordinator;
import io.willow.api.NodeStatus;
import io.willow.api.QueryRequest;
import io.willow.api.QueueStatus;
import io.willow.api.RunRequest;
import io.willow.api.TableSource;
import io.willow.coordinator.request.Caller;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Maps paths to {@link CoordinatorApi} calls. web/openapi.yaml documents them. */
final class Routes {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("html", "text/html; charset=utf-8", "css", "text/css", "js", "text/javascript");

  /**
   * The routes that named users may call; every other one needs the administrator. The service
   * checks each of these against the caller's privileges, or it shows nothing of tables and jobs.
   */
  private static final Set<String> USER_ROUTES =
      Set.of(
          "GET /api/v1/cluster",
          "GET /api/v1/workers/(.+)/timeline",
          "POST /api/v1/runs",
          "POST /api/v1/uploads",
          "GET /api/v1/runs/(.+)",
          "GET /api/v1/runs",
          "GET /api/v1/run-analyses/(.+)",
          "DELETE /api/v1/runs/(.+)",
          "GET /api/v1/queues",
          "GET /api/v1/jobs",
          "GET /api/v1/jobs/(.+)",
          "DELETE /api/v1/jobs/(.+)",
          "POST /api/v1/queries",
          "POST /api/v1/sessions",
          "POST /api/v1/checks",
          "GET /api/v1/tables",
          "GET /api/v1/tables/(.+)",
          "POST /api/v1/attachments",
          "POST /api/v1/imports",
          "POST /api/v1/exports",
          "GET /metrics",
          "GET /health/live",
          "GET /health/ready",
          "GET /openapi.yaml",
          "GET /",
          "GET /([a-z-]+\\.(?:css|js))");

  /** {@code name} is the part of the path that the route's group matched. */
  private interface Handler {
    void handle(HttpCall call, String name) throws IOException;
  }

  private interface JsonHandler {
    Object computeResponse(HttpCall call, String name) throws IOException;
  }

  private record Route(Pattern requestLine, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();

  Routes(CoordinatorApi api, Supplier<MetricSnapshots> jobMetrics) {
    addJson("GET /api/v1/cluster", (_, _) -> api.getClusterStatus());
    addJson("GET /api/v1/coordinators", (_, _) -> api.listCoordinators());
    addJson(
        "PUT /api/v1/coordinators/(.+)",
        (call, id) -> api.addCoordinator(id, call.readJson(NewCoordinator.class)));
    addJson("DELETE /api/v1/coordinators/(.+)", (_, id) -> api.removeCoordinator(id));
    addJson("GET /api/v1/feature-levels", (_, _) -> api.getFeatureLevels());
    addJson(
        "GET /api/v1/workers/(.+)/timeline",
        (call, id) ->
            api.getMemoryTimeline(
                id, call.readIntegerParameter("minutes", CoordinatorApi.DEFAULT_TIMELINE_MINUTES)));
    addAction("PUT /api/v1/workers/(.+)/drain", (_, id) -> api.setDraining(id, true));
    addAction("DELETE /api/v1/workers/(.+)/drain", (_, id) -> api.setDraining(id, false));
    addAction("PUT /api/v1/workers/(.+)/forced-drain", (_, id) -> api.forceDrain(id));
    addAction("DELETE /api/v1/catalogs/(.+)", (_, name) -> api.forgetCatalog(name));
    addAction(
        "PUT /api/v1/workers/(.+)/memory-budget",
        (call, id) -> api.setMemoryBudget(id, call.readJson(MemoryBudget.class)));
    addAction("POST /api/v1/runs", (call, _) -> api.submitRun(call.readJson(RunRequest.class)));
    addJson("POST /api/v1/uploads", (call, _) -> api.uploadJobs(call.readJson(JobUpload.class)));
    addJson(
        "GET /api/v1/runs/(.+)",
        (call, id) -> api.getRun(id, call.readIntegerParameter("wait_millis", 0)));
    addJson(
        "GET /api/v1/runs",
        (call, _) ->
            api.listRuns(
                call.readIntegerParameter("limit", 50),
                call.readLongParameter("before_millis", Long.MAX_VALUE)));
    addJson("GET /api/v1/run-analyses/(.+)", (_, id) -> api.analyzeRun(id));
    addAction("DELETE /api/v1/runs/(.+)", (_, id) -> api.cancelRun(id));
    addJson("GET /api/v1/queues", (_, _) -> api.listQueues());
    addAction(
        "PUT /api/v1/queues/(.+)",
        (call, name) -> api.setQueueWeight(name, call.readJson(QueueStatus.Weight.class)));
    addAction(
        "PUT /api/v1/queue-caps/(.+)",
        (call, name) -> api.setQueueCap(name, call.readJson(QueueStatus.Cap.class)));
    addJson(
        "GET /api/v1/jobs", (call, _) -> api.listJobs(call.readIntegerParameter("limit", 1000)));
    addJson("GET /api/v1/jobs/(.+)", (_, id) -> api.getJob(id));
    addJson("DELETE /api/v1/jobs/(.+)", (_, id) -> api.cancelJob(id));
    addJson("POST /api/v1/jobs/(.+)/resume", (_, id) -> api.resumeJob(id));
    addRoute(
        "POST /api/v1/queries",
        (call, _) -> {
          QueryRequest query = call.readJson(QueryRequest.class);
          call.sendResult(call.callWhileConnected(() -> api.executeQuery(query)));
        });
    addJson(
        "POST /api/v1/sessions",
        (call, _) -> api.resolveSession(call.readJson(QueryRequest.class)));
    addJson(
        "POST /api/v1/checks",
        (call, _) -> {
          CheckRequest check = call.readJson(CheckRequest.class);
          return call.callWhileConnected(() -> api.checkJobs(check));
        });
    addJson("GET /api/v1/users", (_, _) -> api.listUsers());
    addAction("PUT /api/v1/users/(.+)", (_, name) -> api.createUser(name));
    addAction("DELETE /api/v1/users/(.+)", (_, name) -> api.dropUser(name));
    addJson("POST /api/v1/users/(.+)/tokens", (_, name) -> api.createToken(name));
    addAction("DELETE /api/v1/tokens/(.+)", (_, id) -> api.revokeToken(id));

    addRoute(
        "GET /api/v1/tables",
        (call, _) ->
            call.sendJsonArray(
                api.listTables(
                    call.readParameter("pattern", "%"),
                    call.readBooleanParameter("columns", true))));
    addJson("GET /api/v1/tables/(.+)", (_, name) -> api.getTable(name));
    addJson(
        "POST /api/v1/attachments", (call, _) -> api.attachTable(call.readJson(TableSource.class)));
    addJson("POST /api/v1/imports", (call, _) -> api.importTable(call.readJson(TableSource.class)));
    addAction(
        "POST /api/v1/exports", (call, _) -> api.exportTable(call.readJson(ExportRequest.class)));
    addBackupRoutes(api);
    String instanceId = UUID.randomUUID().toString();
    addJson(
        "GET /health/live",
        (call, _) -> {
          call.response().getHeaders().put(CoordinatorApi.COORDINATORS_HEADER, joinVoterUrls(api));
          return new Liveness(
              "live",
              call.request().getConnectionMetaData().getLocalSocketAddress().toString(),
              instanceId);
        });
    addJson("GET /health/ready", (_, _) -> checkReadiness(api.getClusterStatus()));
    addRoute("GET /metrics", (call, _) -> Metrics.sendMetrics(call, api, jobMetrics.get()));
    addRoute(
        "GET /openapi.yaml",
        (call, _) -> call.sendBytes(200, "application/yaml", describeApi().getBytes(UTF_8)));
    addRoute("GET /", (call, _) -> sendAsset(call, "index.html"));
    addRoute("GET /([a-z-]+\\.(?:css|js))", Routes::sendAsset);
  }

  private void addBackupRoutes(CoordinatorApi api) {
    addJson(
        "POST /api/v1/backup-operations",
        (call, _) -> api.getBackupApi().startOperation(call.readJson(BackupRequest.class)));
    addJson("GET /api/v1/backup-operations", (_, _) -> api.getBackupApi().listOperations());
    addJson("GET /api/v1/backup-operations/(.+)", (_, id) -> api.getBackupApi().getOperation(id));
    addJson(
        "DELETE /api/v1/backup-operations/(.+)", (_, id) -> api.getBackupApi().cancelOperation(id));
    addAction("PUT /api/v1/restore-confirmation", (_, _) -> api.getBackupApi().confirmRestore());
    addJson(
        "GET /api/v1/backups",
        (call, _) -> api.getBackupApi().listBackups(call.readParameter("location", "")));
  }

  void dispatch(HttpCall call) throws IOException {
    String requestLine =
        call.request().getMethod() + " " + decodePath(call.request().getHttpURI().getPath());
    for (Route route : routes) {
      Matcher matcher = route.requestLine().matcher(requestLine);
      if (matcher.matches()) {
        if (!Caller.getUser().isAdministrator()
            && !USER_ROUTES.contains(route.requestLine().pattern())) {
          throw new ApiException(
              Kind.FORBIDDEN,
              "Permission denied: " + requestLine + " needs the administrator's token");
        }
        route.handler().handle(call, matcher.group(matcher.groupCount()));
        return;
      }
    }
    throw new ApiException(
        Kind.NOT_FOUND, "no endpoint matches " + requestLine + "; see /openapi.yaml");
  }

  private static String decodePath(String path) {
    return URLDecoder.decode(path.replace("+", "%2B"), UTF_8);
  }

  private void addRoute(String requestLine, Handler handler) {
    routes.add(new Route(Pattern.compile(requestLine, Pattern.DOTALL), handler));
  }

  private void addJson(String requestLine, JsonHandler handler) {
    addRoute(requestLine, (call, name) -> call.sendJson(200, handler.computeResponse(call, name)));
  }

  private void addAction(String requestLine, Handler handler) {
    addJson(
        requestLine,
        (call, name) -> {
          handler.handle(call, name);
          return Map.of();
        });
  }

  private static String joinVoterUrls(CoordinatorApi api) {
    return api.listCoordinators().stream()
        .filter(coordinator -> coordinator.phase() == CoordinatorInfo.Phase.VOTING)
        .map(CoordinatorInfo::url)
        .collect(Collectors.joining(","));
  }

  private static Map<String, String> checkReadiness(ClusterStatus status) {
    if (status.nodes().stream().noneMatch(NodeStatus::leader)) {
      throw new ApiException(Kind.UNAVAILABLE, "the coordinators have no leader");
    }
    if (status.nodes().stream()
        .noneMatch(
            node -> node.role() == NodeStatus.Role.WORKER && node.state() == NodeStatus.State.UP)) {
      throw new ApiException(Kind.UNAVAILABLE, "no worker is up");
    }
    return Map.of("status", "ready");
  }

  static String describeApi() throws IOException {
    return OpenApiDocument.appendSchemas(new String(readAsset("openapi.yaml"), UTF_8));
  }

  /** Returns the pattern of each route's method and path. */
  List<String> listRequestLines() {
    return routes.stream().map(route -> route.requestLine().pattern()).toList();
  }

  private static void sendAsset(HttpCall call, String name) throws IOException {
    call.sendBytes(
        200,
        requireNonNull(CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1))),
        readAsset(name));
  }

  private static byte[] readAsset(String name) throws IOException {
    try (InputStream asset = Routes.class.getResourceAsStream("/web/" + name)) {
      if (asset == null) {
        throw new ApiException(Kind.NOT_FOUND, "no asset is named " + name);
      }
      return asset.readAllBytes();
    }
  }
}
