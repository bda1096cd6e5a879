package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import io.willow.api.ApiException;
import io.willow.api.BackupApi;
import io.willow.api.CheckReport;
import io.willow.api.CheckRequest;
import io.willow.api.ClusterStatus;
import io.willow.api.ColumnInfo;
import io.willow.api.CoordinatorApi;
import io.willow.api.CoordinatorInfo;
import io.willow.api.ExportRequest;
import io.willow.api.FeatureLevelStatus;
import io.willow.api.JobDetail;
import io.willow.api.JobStatus;
import io.willow.api.JobUpload;
import io.willow.api.JoinInfo;
import io.willow.api.Json;
import io.willow.api.MemoryBudget;
import io.willow.api.MemorySample;
import io.willow.api.NewCoordinator;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.QueueStatus;
import io.willow.api.RunAnalysis;
import io.willow.api.RunIds;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.api.RunSummary;
import io.willow.api.SessionState;
import io.willow.api.TableInfo;
import io.willow.api.TableSource;
import io.willow.api.UserInfo;
import io.willow.client.FailoverTransport.Request;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Java client of the REST API. It is thread-safe and fails over between coordinators. */
public final class WillowClient implements CoordinatorApi {
  /** Covers a leader election with a wide margin. */
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(20);

  private static final int READ_TIMEOUT_MILLIS = 5_000;
  private static final int WRITE_TIMEOUT_MILLIS = 30_000;

  /** The report of a large run has tens of megabytes. */
  private static final int REPORT_TIMEOUT_MILLIS = 30_000;

  private static final int NO_TIMEOUT = 0;
  private static final int CONCURRENT_UPLOAD_COUNT = 4;

  private final FailoverTransport transport;

  public WillowClient(ClusterAddress address) {
    this(address, DEFAULT_RETRY_TIMEOUT);
  }

  /** A call fails once no coordinator has been available for {@code retryTimeout}. */
  public WillowClient(ClusterAddress address, Duration retryTimeout) {
    this.transport = new FailoverTransport(address, retryTimeout);
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return getJson("cluster", ClusterStatus.class);
  }

  @Override
  public List<CoordinatorInfo> listCoordinators() {
    return List.of(getJson("coordinators", CoordinatorInfo[].class));
  }

  @Override
  public JoinInfo addCoordinator(String id, NewCoordinator address) {
    return callJson(
        "PUT", "coordinators/" + encodeSegment(id), address, WRITE_TIMEOUT_MILLIS, JoinInfo.class);
  }

  @Override
  public List<CoordinatorInfo> removeCoordinator(String id) {
    return List.of(
        callJson(
            "DELETE",
            "coordinators/" + encodeSegment(id),
            null,
            WRITE_TIMEOUT_MILLIS,
            CoordinatorInfo[].class));
  }

  @Override
  public FeatureLevelStatus getFeatureLevels() {
    return getJson("feature-levels", FeatureLevelStatus.class);
  }

  @Override
  public BackupApi getBackupApi() {
    return new BackupClient(this);
  }

  @Override
  public List<MemorySample> getMemoryTimeline(String workerId, int minutes) {
    return List.of(
        getJson(
            "workers/" + encodeSegment(workerId) + "/timeline?minutes=" + minutes,
            MemorySample[].class));
  }

  @Override
  public List<RunSummary> listRuns(int limit, long beforeMillis) {
    return List.of(
        getJson("runs?limit=" + limit + "&before_millis=" + beforeMillis, RunSummary[].class));
  }

  @Override
  public RunAnalysis analyzeRun(String runId) {
    return getJson("run-analyses/" + encodeSegment(runId), RunAnalysis.class);
  }

  @Override
  public void setMemoryBudget(String workerId, MemoryBudget budget) {
    callJson(
        "PUT",
        "workers/" + encodeSegment(workerId) + "/memory-budget",
        budget,
        WRITE_TIMEOUT_MILLIS,
        JsonObject.class);
  }

  @Override
  public void setDraining(String workerId, boolean draining) {
    callJson(
        draining ? "PUT" : "DELETE",
        "workers/" + encodeSegment(workerId) + "/drain",
        null,
        WRITE_TIMEOUT_MILLIS,
        JsonObject.class);
  }

  @Override
  public void forgetCatalog(String name) {
    callJson(
        "DELETE", "catalogs/" + encodeSegment(name), null, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public void forceDrain(String workerId) {
    callJson(
        "PUT",
        "workers/" + encodeSegment(workerId) + "/forced-drain",
        null,
        WRITE_TIMEOUT_MILLIS,
        JsonObject.class);
  }

  /** Uploads the jobs first if they are too large for one request. */
  @Override
  public void submitRun(RunRequest request) {
    List<JobUpload> parts = divideJobs(request.jobs());
    RunRequest submission =
        parts.size() <= 1
            ? request
            : request.withJobs(
                List.of(),
                Stream.concat(uploadParts(parts).stream(), request.uploadIds().stream()).toList());
    // Ordering takes time in proportion to the jobs.
    int timeoutMillis = submission.uploadIds().isEmpty() ? WRITE_TIMEOUT_MILLIS : NO_TIMEOUT;
    callWithId(
        request.id(), () -> callJson("POST", "runs", submission, timeoutMillis, JsonObject.class));
  }

  /** Returns the ids in order. Most of an upload's time goes to encoding and logging it. */
  private List<String> uploadParts(List<JobUpload> parts) {
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_UPLOAD_COUNT);
    try {
      List<CompletableFuture<String>> ids =
          parts.stream()
              .map(part -> CompletableFuture.supplyAsync(() -> uploadJobs(part).id(), executor))
              .toList();
      return ids.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdownNow();
    }
  }

  private static List<JobUpload> divideJobs(List<RunRequest.JobSource> jobs) {
    List<JobUpload> parts = new ArrayList<>();
    int start = 0;
    long characterCount = 0;
    for (int index = 0; index < jobs.size(); index++) {
      int length = jobs.get(index).name().length() + jobs.get(index).sql().length();
      if (index > start && characterCount + length > JobUpload.TARGET_CHARACTERS) {
        parts.add(new JobUpload(jobs.subList(start, index)));
        start = index;
        characterCount = 0;
      }
      characterCount += length;
    }
    parts.add(new JobUpload(jobs.subList(start, jobs.size())));
    return parts;
  }

  @Override
  public JobUpload.Receipt uploadJobs(JobUpload upload) {
    return callJson("POST", "uploads", upload, WRITE_TIMEOUT_MILLIS, JobUpload.Receipt.class);
  }

  @Override
  public RunReport getRun(String runId, long waitMillis) {
    return callJson(
        "GET",
        "runs/" + encodeSegment(runId) + "?wait_millis=" + waitMillis,
        null,
        Math.toIntExact(waitMillis + REPORT_TIMEOUT_MILLIS),
        RunReport.class);
  }

  @Override
  public void cancelRun(String runId) {
    callJson(
        "DELETE", "runs/" + encodeSegment(runId), null, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public List<QueueStatus> listQueues() {
    return List.of(getJson("queues", QueueStatus[].class));
  }

  @Override
  public void setQueueWeight(String queue, QueueStatus.Weight weight) {
    callJson(
        "PUT", "queues/" + encodeSegment(queue), weight, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public void setQueueCap(String queue, QueueStatus.Cap cap) {
    callJson(
        "PUT", "queue-caps/" + encodeSegment(queue), cap, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public List<JobStatus> listJobs(int limit) {
    return List.of(getJson("jobs?limit=" + limit, JobStatus[].class));
  }

  @Override
  public JobDetail getJob(String idOrName) {
    return getJson("jobs/" + encodeSegment(idOrName), JobDetail.class);
  }

  @Override
  public JobStatus resumeJob(String idOrName) {
    return callJson(
        "POST",
        "jobs/" + encodeSegment(idOrName) + "/resume",
        null,
        WRITE_TIMEOUT_MILLIS,
        JobStatus.class);
  }

  @Override
  public JobStatus cancelJob(String idOrName) {
    return callJson(
        "DELETE", "jobs/" + encodeSegment(idOrName), null, WRITE_TIMEOUT_MILLIS, JobStatus.class);
  }

  @Override
  public QueryResult executeQuery(QueryRequest request) {
    return callWithId(
        request.id(),
        () ->
            transport.send(
                new Request("POST", "/api/v1/queries", request, NO_TIMEOUT),
                WillowClient::readResult));
  }

  /** Runs a statement without parameters under a new idempotency key. */
  public QueryResult executeQuery(String sql) {
    return executeQuery(new QueryRequest(RunIds.generateId(), sql, Map.of()));
  }

  @Override
  public CheckReport checkJobs(CheckRequest request) {
    return callJson("POST", "checks", request, NO_TIMEOUT, CheckReport.class);
  }

  @Override
  public SessionState resolveSession(QueryRequest request) {
    return callJson("POST", "sessions", request, WRITE_TIMEOUT_MILLIS, SessionState.class);
  }

  @Override
  public List<UserInfo> listUsers() {
    return List.of(getJson("users", UserInfo[].class));
  }

  @Override
  public void createUser(String name) {
    callJson("PUT", "users/" + encodeSegment(name), null, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public void dropUser(String name) {
    callJson(
        "DELETE", "users/" + encodeSegment(name), null, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public UserInfo.NewToken createToken(String userName) {
    return callJson(
        "POST",
        "users/" + encodeSegment(userName) + "/tokens",
        null,
        WRITE_TIMEOUT_MILLIS,
        UserInfo.NewToken.class);
  }

  @Override
  public void revokeToken(String tokenId) {
    callJson(
        "DELETE", "tokens/" + encodeSegment(tokenId), null, WRITE_TIMEOUT_MILLIS, JsonObject.class);
  }

  @Override
  public List<TableInfo> listTables(String namePattern, boolean includesColumns) {
    String path =
        "/api/v1/tables?pattern=%s&columns=%b"
            .formatted(encodeSegment(namePattern), includesColumns);
    return transport.send(
        new Request("GET", path, null, READ_TIMEOUT_MILLIS),
        response -> {
          try (Reader json = new InputStreamReader(response, UTF_8)) {
            return List.of(Json.GSON.getAdapter(TableInfo[].class).fromJson(json));
          }
        });
  }

  @Override
  public TableInfo getTable(String name) {
    return getJson("tables/" + encodeSegment(name), TableInfo.class);
  }

  @Override
  public TableInfo attachTable(TableSource source) {
    return callWithId(
        source.id(), () -> callJson("POST", "attachments", source, NO_TIMEOUT, TableInfo.class));
  }

  @Override
  public TableInfo importTable(TableSource source) {
    return callWithId(
        source.id(), () -> callJson("POST", "imports", source, NO_TIMEOUT, TableInfo.class));
  }

  @Override
  public void exportTable(ExportRequest request) {
    callWithId(
        request.id(), () -> callJson("POST", "exports", request, NO_TIMEOUT, JsonObject.class));
  }

  private static <T> T callWithId(String id, Supplier<T> call) {
    try {
      return call.get();
    } catch (ApiException error) {
      if (error.getKind() != ApiException.Kind.UNAVAILABLE) {
        throw error;
      }
      throw new ApiException(
          error.getKind(),
          error.getMessage() + ". The outcome is unknown; repeat the request with the id " + id,
          error.getCause());
    }
  }

  private <T> T getJson(String path, Class<T> type) {
    return callJson("GET", path, null, READ_TIMEOUT_MILLIS, type);
  }

  <T> T callJson(
      String method, String path, @Nullable Object body, int timeoutMillis, Class<T> type) {
    return transport.send(
        new Request(method, "/api/v1/" + path, body, timeoutMillis),
        response -> {
          try (response) {
            return Json.GSON.fromJson(new String(response.readAllBytes(), UTF_8), type);
          }
        });
  }

  private static QueryResult readResult(InputStream response) throws IOException {
    InputStream input = new BufferedInputStream(response);
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the response ended before its column list");
      }
      header.write(next);
    }
    return new QueryResult(
        List.of(Json.GSON.fromJson(header.toString(UTF_8), ColumnInfo[].class)), input);
  }

  static String encodeSegment(String segment) {
    return URLEncoder.encode(segment, UTF_8).replace("+", "%20");
  }
}
