package io.willow.connect.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.rpc.Code;
import io.willow.api.RunIds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.jspecify.annotations.Nullable;

/**
 * One ExecutePlan call. It runs on a thread of its own, so that it outlives the client's stream,
 * and keeps each response until the client releases it.
 */
final class Operation {
  private static final long MAX_UNRELEASED_BYTES = 4 << 20;

  /**
   * A stream without responses ends after this long, and the client's reattaching shows it lives.
   */
  private static final Duration STREAM_IDLE_TIMEOUT = Duration.ofSeconds(15);

  /** A client that returns later to an operation without responses only sends its plan again. */
  private static final Duration DETACHED_TIMEOUT = Duration.ofMinutes(1);

  /** With toLocalIterator, a client can take long to work through the rows that it has. */
  private static final Duration PAUSED_READER_TIMEOUT = Duration.ofHours(1);

  /** Plans are translated recursively. */
  private static final long STACK_BYTES = 16 << 20;

  private static final String COMPLETION_ID = "complete";

  interface Action {
    void run() throws IOException;
  }

  final String id;

  /** The idempotency key of the operation's jobs. */
  final String requestId;

  final List<String> tags;
  private final ConnectSession session;
  private final ConnectBackend backend;
  private final boolean isReattachable;

  /**
   * Tells the executions of a query apart, whose rows may differ in order and batches. A command
   * has at most one response, so any execution can continue another.
   */
  private final String responseIdPrefix;

  /** The response at index i has the number {@code releasedCount + i} in its id. */
  @GuardedBy("this")
  private final List<ExecutePlanResponse> responses = new ArrayList<>();

  @GuardedBy("this")
  private long releasedCount;

  @GuardedBy("this")
  private long unreleasedBytes;

  @GuardedBy("this")
  private boolean isFinished;

  @GuardedBy("this")
  private @Nullable RpcException failure;

  @GuardedBy("this")
  private boolean isCancelled;

  @GuardedBy("this")
  private @Nullable Thread interruptibleThread;

  @GuardedBy("this")
  private int streamCount;

  @GuardedBy("this")
  private long detachedAtNanos = System.nanoTime();

  Operation(
      String id,
      ConnectSession session,
      ConnectBackend backend,
      List<String> tags,
      boolean isReattachable,
      boolean isQuery) {
    this.id = id;
    this.session = session;
    this.backend = backend;
    this.tags = tags;
    this.isReattachable = isReattachable;
    responseIdPrefix = isQuery ? UUID.randomUUID() + "/" : "";
    requestId = formatRequestId(id);
  }

  static String formatRequestId(String operationId) {
    return RunIds.formatGeneratedId("connect-" + operationId);
  }

  Operation start(Action action) {
    Thread.ofPlatform()
        .daemon()
        .name("connect-" + id)
        .stackSize(STACK_BYTES)
        .start(
            () -> {
              try {
                action.run();
                finish(null);
              } catch (IOException | RuntimeException | Error error) {
                finish(RpcException.fromFailure(error));
              }
            });
    return this;
  }

  synchronized boolean isRunning() {
    return !isFinished;
  }

  private synchronized void finish(@Nullable RpcException error) {
    isFinished = true;
    failure =
        error != null && isCancelled && !error.isUnavailable() ? createCancellationError() : error;
    notifyAll();
  }

  private static RpcException createCancellationError() {
    return RpcException.createWithCondition(
        "OPERATION_CANCELED", "The operation has been cancelled");
  }

  /**
   * Blocks while the client is behind. The first response is accepted even after a cancellation,
   * because a write that has committed must say so.
   */
  synchronized void addResponse(ExecutePlanResponse.Builder response) {
    while (unreleasedBytes >= MAX_UNRELEASED_BYTES && !isCancelled) {
      awaitChange(STREAM_IDLE_TIMEOUT.toNanos());
    }
    long index = releasedCount + responses.size();
    if (isCancelled && index > 0) {
      throw createCancellationError();
    }
    responses.add(addIds(response, responseIdPrefix + index));
    unreleasedBytes += responses.getLast().getSerializedSize();
    notifyAll();
  }

  private ExecutePlanResponse addIds(ExecutePlanResponse.Builder response, String responseId) {
    return response
        .setSessionId(session.id)
        .setServerSideSessionId(session.serverSideId)
        .setOperationId(id)
        .setResponseId(responseId)
        .build();
  }

  private synchronized void awaitChange(long timeoutNanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RpcException(Code.UNAVAILABLE, "The coordinator is stopping");
    }
  }

  /** Sends the responses after {@code lastResponseId}, or all of them if that is empty. */
  void streamResponses(GrpcCall call, String lastResponseId) throws IOException {
    if (!lastResponseId.isEmpty() && !lastResponseId.startsWith(responseIdPrefix)) {
      throw RpcException.createWithCondition(
          "INVALID_HANDLE.OPERATION_NOT_FOUND",
          "Response " + lastResponseId + " belongs to another execution of operation " + id);
    }
    changeStreamCount(1);
    try {
      for (long index = parseIndex(lastResponseId) + 1;
          awaitResponse(index) instanceof ExecutePlanResponse response;
          index++) {
        if (response.hasResultComplete()) {
          if (isReattachable) {
            call.sendResponse(response);
          }
          return;
        }
        call.sendResponse(response);
        if (!isReattachable) {
          releaseResponses(response.getResponseId());
        }
      }
    } catch (RpcException error) {
      if (error.isUnavailable()) {
        // The client reattaches, and so finds the logged write or sends its plan again.
        session.removeOperation(this);
        abandon();
      }
      throw error;
    } finally {
      changeStreamCount(-1);
      if (!isReattachable) {
        session.removeOperation(this);
        abandon();
      }
    }
  }

  /** Returns -1 unless {@code responseId} is that of one of this execution's responses. */
  private long parseIndex(String responseId) {
    return responseId.matches(responseIdPrefix + "\\d{1,18}")
        ? Long.parseLong(responseId.substring(responseIdPrefix.length()))
        : -1;
  }

  private synchronized void changeStreamCount(int change) {
    streamCount += change;
    detachedAtNanos = System.nanoTime();
  }

  /** Returns null if the stream should end without completing the operation. */
  private synchronized @Nullable ExecutePlanResponse awaitResponse(long index) {
    long deadline = System.nanoTime() + STREAM_IDLE_TIMEOUT.toNanos();
    while (index >= releasedCount + responses.size() && !isFinished) {
      if (isReattachable && deadline - System.nanoTime() <= 0) {
        return null;
      }
      awaitChange(isReattachable ? deadline - System.nanoTime() : STREAM_IDLE_TIMEOUT.toNanos());
    }
    if (index < releasedCount) {
      throw RpcException.createWithCondition(
          "INVALID_CURSOR.POSITION_NOT_AVAILABLE", "Response " + index + " has been released");
    }
    if (index < releasedCount + responses.size()) {
      return responses.get((int) (index - releasedCount));
    }
    if (failure != null) {
      throw failure;
    }
    return addIds(
        ExecutePlanResponse.newBuilder()
            .setResultComplete(ExecutePlanResponse.ResultComplete.getDefaultInstance()),
        COMPLETION_ID);
  }

  /** Frees the responses up to and including {@code responseId}. */
  synchronized void releaseResponses(String responseId) {
    for (long index = parseIndex(responseId);
        releasedCount <= index && !responses.isEmpty();
        releasedCount++) {
      unreleasedBytes -= responses.removeFirst().getSerializedSize();
    }
    notifyAll();
  }

  /** Call on the operation's thread once it only waits for queries, which an interrupt cancels. */
  synchronized void allowInterruption() {
    interruptibleThread = Thread.currentThread();
  }

  /** Ends a query. A write goes on, as it does without its coordinator. */
  synchronized void abandon() {
    markCancelled();
    if (interruptibleThread != null && !isFinished) {
      interruptibleThread.interrupt();
    }
  }

  private synchronized void markCancelled() {
    isCancelled = true;
    notifyAll();
  }

  /** Returns false if the operation has already finished. */
  boolean tryCancel() {
    synchronized (this) {
      if (isFinished) {
        return false;
      }
      markCancelled();
    }
    backend.cancelRequest(requestId);
    return true;
  }

  synchronized boolean isAbandoned() {
    Duration timeout =
        releasedCount == 0 && responses.isEmpty() && failure == null && !isFinished
            ? DETACHED_TIMEOUT
            : PAUSED_READER_TIMEOUT;
    return streamCount == 0 && System.nanoTime() - detachedAtNanos > timeout.toNanos();
  }
}
