package io.willow.coordinator.http;

import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

  /** Smaller bodies never wait. The limit on threads bounds their sum. */
  private static final int MIN_RESERVED_BYTES = 16 << 10;

  private static final int RESERVATION_TIMEOUT_SECONDS = 30;

  /** A client that stops sending must not keep its reservation. */
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private static final Semaphore FREE_BYTES =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 12, 0, Integer.MAX_VALUE));

  private final Request request;
  private int reservedBytes;

  RequestBody(Request request) {
    this.request = request;
  }

  /** Receives the whole body, and returns a stream over it. */
  InputStream readContent() throws IOException {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    long idleTimeoutMillis = endPoint.getIdleTimeout();
    endPoint.setIdleTimeout(READ_TIMEOUT_MILLIS);
    try {
      InputStream source = Content.Source.asInputStream(request);
      byte[] start = source.readNBytes(MIN_RESERVED_BYTES);
      return new SequenceInputStream(
          new ByteArrayInputStream(start),
          new ByteArrayInputStream(
              start.length < MIN_RESERVED_BYTES ? new byte[0] : readRemainder(source)));
    } finally {
      endPoint.setIdleTimeout(idleTimeoutMillis);
    }
  }

  private byte[] readRemainder(InputStream source) throws IOException {
    long expectedBytes = request.getLength() < 0 ? MAX_BYTES : request.getLength();
    if (expectedBytes > MAX_BYTES || !tryReserveBytes((int) expectedBytes)) {
      // Many clients read the response only after they have sent the whole body.
      source.transferTo(OutputStream.nullOutputStream());
      throw expectedBytes > MAX_BYTES
          ? createSizeError()
          : new ApiException(
              Kind.UNAVAILABLE,
              "unfinished requests fill this coordinator's budget for request bodies; repeat the request when some have ended");
    }
    byte[] remainder = source.readNBytes(MAX_BYTES - MIN_RESERVED_BYTES + 1);
    int totalBytes = MIN_RESERVED_BYTES + remainder.length;
    if (totalBytes > MAX_BYTES) {
      throw createSizeError();
    }
    FREE_BYTES.release(reservedBytes - totalBytes);
    reservedBytes = totalBytes;
    return remainder;
  }

  private boolean tryReserveBytes(int byteCount) throws InterruptedIOException {
    try {
      if (FREE_BYTES.tryAcquire(byteCount, RESERVATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        reservedBytes = byteCount;
      }
      return reservedBytes > 0;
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
    FREE_BYTES.release(reservedBytes);
  }
}
