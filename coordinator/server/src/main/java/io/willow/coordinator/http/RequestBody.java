package io.willow.coordinator.http;

import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;

/** Reads a request's body, which counts against a common budget until the request has ended. */
final class RequestBody implements AutoCloseable {
  /**
   * 64 MB hold the 20,000 jobs of a full queue at 3 KB of SQL each. Parsing one long string takes
   * several times its size.
   */
  private static final int MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 0, 64 << 20);

  /** Each request reads one chunk without a reservation. The limit on threads bounds their sum. */
  private static final int CHUNK_BYTES = 16 << 10;

  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(30);

  /** A client that stops sending must not keep its reservation. */
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private static final BodyBudget BUDGET =
      new BodyBudget(Runtime.getRuntime().maxMemory() / 12, MAX_BYTES, MAX_BYTES / 32);

  private final Request request;
  private final BodyBudget.Reservation reservation =
      new BodyBudget.Reservation(RESERVATION_TIMEOUT);

  RequestBody(Request request) {
    this.request = request;
  }

  /** Receives the whole body, and returns a stream over it. */
  InputStream readContent() throws IOException {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    long idleTimeoutMillis = endPoint.getIdleTimeout();
    endPoint.setIdleTimeout(READ_TIMEOUT_MILLIS);
    try {
      return new SequenceInputStream(
          Collections.enumeration(readChunks(Content.Source.asInputStream(request))));
    } finally {
      endPoint.setIdleTimeout(idleTimeoutMillis);
    }
  }

  private List<InputStream> readChunks(InputStream source) throws IOException {
    long declaredBytes = request.getLength();
    if (declaredBytes > MAX_BYTES) {
      discardRemainder(source);
      throw createSizeError();
    }
    List<InputStream> chunks = new ArrayList<>();
    long receivedBytes = 0;
    boolean isComplete = false;
    while (!isComplete) {
      byte[] chunk = source.readNBytes(CHUNK_BYTES);
      receivedBytes += chunk.length;
      isComplete = chunk.length < CHUNK_BYTES;
      if (receivedBytes > MAX_BYTES) {
        throw createSizeError();
      }
      if (receivedBytes >= CHUNK_BYTES
          && !tryReserveBytes(
              Math.max(declaredBytes, receivedBytes), isComplete || declaredBytes >= 0)) {
        chunks.clear();
        BUDGET.releaseBytes(reservation);
        discardRemainder(source);
        throw new ApiException(
            Kind.UNAVAILABLE,
            "unfinished requests fill this coordinator's budget for request bodies; repeat the request when some have ended");
      }
      chunks.add(new ByteArrayInputStream(chunk));
    }
    return chunks;
  }

  /** Many clients read the response only after they have sent the whole body. */
  private static void discardRemainder(InputStream source) throws IOException {
    source.transferTo(OutputStream.nullOutputStream());
  }

  private boolean tryReserveBytes(long byteCount, boolean isFinal) throws InterruptedIOException {
    try {
      return BUDGET.tryReserveBytes(reservation, byteCount, isFinal);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static ApiException createSizeError() {
    return new ApiException(
        Kind.TOO_LARGE, "the request exceeds the limit of " + MAX_BYTES + " bytes");
  }

  @Override
  public void close() {
    BUDGET.releaseBytes(reservation);
  }
}
