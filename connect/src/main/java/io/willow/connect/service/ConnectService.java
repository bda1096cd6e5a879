package io.willow.connect.service;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.willow.api.ApiException;
import io.willow.connect.plan.PlanErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.connect.proto.*;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Serves the calls of {@code spark.connect.SparkConnectService}. */
public final class ConnectService implements AutoCloseable {
  private static final String SERVICE_PREFIX = "spark.connect.SparkConnectService/";
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(30);

  private final ConnectBackend backend;
  private final Map<String, ConnectSession> sessions = new ConcurrentHashMap<>();
  private final ScheduledExecutorService expiry =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("connect-expiry").factory());

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the service closes.
  public ConnectService(ConnectBackend backend) {
    this.backend = backend;
    expiry.scheduleWithFixedDelay(
        () ->
            sessions
                .keySet()
                .forEach(
                    id ->
                        sessions.computeIfPresent(
                            id, (_, session) -> session.expireOperations() ? null : session)),
        EXPIRY_INTERVAL.toSeconds(),
        EXPIRY_INTERVAL.toSeconds(),
        TimeUnit.SECONDS);
  }

  /** Answers a call whose token is invalid, or cannot be verified now. */
  public static void rejectCall(Request request, Response response, ApiException cause)
      throws IOException {
    RpcException error =
        cause.getKind() == ApiException.Kind.UNAUTHENTICATED
            ? new RpcException(
                Code.UNAUTHENTICATED,
                "The token is missing or wrong, or has been revoked. Add /;token=TOKEN to the URL")
            : RpcException.fromFailure(cause);
    new GrpcCall(request, response).finish(error.toStatus());
  }

  /** Serves an authenticated call on the current thread. Throws if the client is gone. */
  public void serveCall(Request request, Response response) throws IOException {
    GrpcCall call = new GrpcCall(request, response);
    Status status = Status.getDefaultInstance();
    try {
      dispatchCall(call);
    } catch (RuntimeException | StackOverflowError failure) {
      status = RpcException.fromFailure(failure).toStatus();
    }
    call.finish(status);
  }

  private void dispatchCall(GrpcCall call) throws IOException {
    switch (call.getMethodName().replace(SERVICE_PREFIX, "")) {
      case "ExecutePlan" -> {
        ExecutePlanRequest request = call.readRequest(ExecutePlanRequest.parser());
        getSession(request.getSessionId())
            .startOperation(request, call::isConnected)
            .streamResponses(call, "");
      }
      case "ReattachExecute" -> {
        ReattachExecuteRequest request = call.readRequest(ReattachExecuteRequest.parser());
        getSession(request.getSessionId())
            .reattachOperation(request.getOperationId())
            .streamResponses(call, request.getLastResponseId());
      }
      case "ReleaseExecute" ->
          call.sendResponse(releaseOperation(call.readRequest(ReleaseExecuteRequest.parser())));
      case "Interrupt" ->
          call.sendResponse(interruptOperations(call.readRequest(InterruptRequest.parser())));
      case "AnalyzePlan" -> {
        AnalyzePlanRequest request = call.readRequest(AnalyzePlanRequest.parser());
        call.sendResponse(
            new PlanAnalyzer(getSession(request.getSessionId()), backend)
                .analyzePlan(request, call::isConnected));
      }
      case "Config" -> {
        ConfigRequest request = call.readRequest(ConfigRequest.parser());
        call.sendResponse(
            new SettingCalls(getSession(request.getSessionId()))
                .applyOperation(request, call::isConnected));
      }
      case "ReleaseSession" ->
          call.sendResponse(releaseSession(call.readRequest(ReleaseSessionRequest.parser())));
      case "AddArtifacts", "ArtifactStatus" -> throw PlanErrors.createUnsupported("addArtifact");
      default ->
          throw new RpcException(
              Code.UNIMPLEMENTED, "The call " + call.getMethodName() + " is not supported");
    }
  }

  private ConnectSession getSession(String sessionId) {
    return sessions.compute(
        ConnectSession.checkUuid(sessionId),
        (id, session) -> (session == null ? new ConnectSession(id, backend) : session).markUsed());
  }

  private Message releaseOperation(ReleaseExecuteRequest request) {
    ConnectSession session = getSession(request.getSessionId());
    if (request.hasReleaseUntil()) {
      session
          .findOperation(request.getOperationId())
          .ifPresent(
              operation -> operation.releaseResponses(request.getReleaseUntil().getResponseId()));
    } else {
      session.releaseOperation(request.getOperationId());
    }
    return ReleaseExecuteResponse.newBuilder()
        .setSessionId(session.id)
        .setServerSideSessionId(session.serverSideId)
        .setOperationId(request.getOperationId())
        .build();
  }

  private Message interruptOperations(InterruptRequest request) {
    ConnectSession session = getSession(request.getSessionId());
    // The client of a write may not have reattached yet.
    session.resumeWrites();
    List<String> interruptedIds =
        session.listOperations().stream()
            .filter(
                operation ->
                    switch (request.getInterruptType()) {
                      case INTERRUPT_TYPE_ALL -> true;
                      case INTERRUPT_TYPE_TAG -> operation.tags.contains(request.getOperationTag());
                      default -> operation.id.equals(request.getOperationId());
                    })
            .filter(Operation::tryCancel)
            .map(operation -> operation.id)
            .toList();
    return InterruptResponse.newBuilder()
        .setSessionId(session.id)
        .setServerSideSessionId(session.serverSideId)
        .addAllInterruptedIds(interruptedIds)
        .build();
  }

  private Message releaseSession(ReleaseSessionRequest request) {
    ConnectSession session = getSession(request.getSessionId());
    session.resumeWrites();
    session.listOperations().forEach(operation -> session.releaseOperation(operation.id));
    session.deleteLog();
    sessions.remove(session.id);
    return ReleaseSessionResponse.newBuilder()
        .setSessionId(session.id)
        .setServerSideSessionId(session.serverSideId)
        .build();
  }

  @Override
  public void close() {
    expiry.shutdownNow();
  }
}
