package io.willow.filesystem.s3;

import static software.amazon.awssdk.http.SdkHttpMethod.DELETE;
import static software.amazon.awssdk.http.SdkHttpMethod.HEAD;

import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Deletes one version of an object, and bounds how late that can take effect.
 *
 * <p>Some servers ignore {@code If-Match} on {@code DELETE}, and an ETag cannot tell an object from
 * a later one with the same bytes. So a {@code HEAD} checks the version, and the signature of the
 * {@code DELETE} expires shortly after the time in that reply. The server then rejects a request
 * that a network, a proxy or a frozen process has delayed.
 */
final class ExpiringDeletions {
  /** The resolution of HTTP's and the signature's times. */
  private static final Duration CLOCK_RESOLUTION = Duration.ofSeconds(1);

  private final S3Client client;
  private final Duration validity;

  private record Head(String entityTag, Instant serverTime) {}

  ExpiringDeletions(S3Client client, Properties configuration) {
    this.client = client;
    validity =
        Duration.ofSeconds(
            Long.parseLong(configuration.getProperty("s3.deletion-expiry-seconds", "5")));
  }

  /** Returns only when no request that it has sent without a reply can take effect. */
  void deleteVersion(DataFile file) throws IOException {
    AtomicBoolean hasUnknownOutcome = new AtomicBoolean();
    try {
      client.callWithRetries(file.location(), () -> attemptDeletion(file, hasUnknownOutcome));
    } catch (S3Client.ConditionFailedException _) {
      // The version is gone.
    }
    if (hasUnknownOutcome.get()) {
      awaitExpiry();
    }
  }

  private boolean attemptDeletion(DataFile file, AtomicBoolean hasUnknownOutcome)
      throws IOException {
    long startNanos = System.nanoTime();
    Head head =
        client.sendOnce(
            new S3Request(HEAD, file.location()),
            (connection, body) ->
                new Head(
                    S3Client.readEmptyReply(connection, body),
                    Instant.ofEpochMilli(
                        connection.getHeaderFieldDate("Date", System.currentTimeMillis()))));
    if (head.entityTag().isEmpty()) {
      throw new IOException("The reply to HEAD has no ETag");
    }
    if (!S3Client.isSameTag(head.entityTag(), file.version())) {
      return false;
    }
    try {
      var _ =
          client.sendOnce(
              new S3Request(DELETE, file.location())
                  .withHeader("If-Match", file.version())
                  .withValidity(head.serverTime(), validity),
              S3Client::readEmptyReply);
      return true;
    } catch (S3Client.ConditionFailedException _) {
      return false;
    } catch (IOException e) {
      hasUnknownOutcome.set(true);
      throw e;
    } catch (WillowException e) {
      // An expired signature has the error code of a missing permission.
      if (System.nanoTime() - startNanos < validity.minus(CLOCK_RESOLUTION).toNanos()) {
        throw new WillowException(
            e.code(),
            e.getMessage()
                + ". This DELETE is presigned, so the bucket's policy must allow query-string authentication, and the Date header of replies must be within s3.deletion-expiry-seconds of the server's clock",
            e);
      }
      throw new IOException(
          "The DELETE may have taken longer than s3.deletion-expiry-seconds: " + e.getMessage(), e);
    }
  }

  /** Waits until the deletions that any process has signed so far have expired. */
  void awaitExpiry() throws InterruptedIOException {
    try {
      Thread.sleep(validity.plus(CLOCK_RESOLUTION));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The wait for delayed deletions was interrupted");
    }
  }
}
