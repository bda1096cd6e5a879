package io.willow.filesystem;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_MOVED_PERM;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends path-style S3 requests, retries them and classifies their errors. The endpoint and the
 * credentials come from the node's configuration only, never from the environment or an instance
 * metadata service.
 *
 * <p>The library's retries are off because they see only the status. S3 also reports transient
 * errors in the body of a 200 or 400 response, and a body can be truncated.
 */
final class S3Client {
  static final String SCHEME = "s3://";

  private static final int MAX_ATTEMPTS = 6;
  private static final long INITIAL_BACKOFF_MILLIS = 100;
  private static final int TIMEOUT_SECONDS = 20;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  /** One attempt of a request. */
  interface Attempt<T> {
    T run() throws IOException;
  }

  private final Client client;

  S3Client(Properties configuration) {
    String endpoint = getSetting(configuration, "s3.endpoint");
    String accessKey = getSetting(configuration, "s3.access-key");
    String secretKey = getSetting(configuration, "s3.secret-key");
    String sessionToken = configuration.getProperty("s3.session-token");
    client =
        Client.s3()
            .region(configuration.getProperty("s3.region", "us-east-1"))
            .credentials(
                sessionToken == null
                    ? Credentials.of(accessKey, secretKey)
                    : Credentials.of(accessKey, secretKey, sessionToken))
            .baseUrlFactory((_, _) -> endpoint)
            .connectTimeout(TIMEOUT_SECONDS, SECONDS)
            .readTimeout(TIMEOUT_SECONDS, SECONDS)
            .retryMaxAttempts(1)
            .build();
  }

  private static String getSetting(Properties configuration, String key) {
    String value = configuration.getProperty(key);
    if (value == null) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "S3 is not configured; start the cluster with --set " + key + "=VALUE");
    }
    return value;
  }

  /** Returns a GET request for the bucket or object at {@code location}. */
  Request newRequest(String location) {
    return client.path(location.split("://", 2)[1].split("/", -1));
  }

  Response sendRequest(String location, Request request) throws IOException {
    return callWithRetries(location, () -> sendOnce(location, request));
  }

  XmlElement requestXml(String location, Request request) throws IOException {
    return callWithRetries(
        location,
        () -> {
          Response response = sendOnce(location, request);
          XmlElement root = XmlElement.parse(response.contentUtf8());
          if (root.name().equals("Error")) {
            throw newStatusError(location, response.statusCode(), response.content());
          }
          return root;
        });
  }

  private static Response sendOnce(String location, Request request) throws IOException {
    Response response = request.response();
    if (!response.isOk()) {
      throw newStatusError(location, response.statusCode(), response.content());
    }
    return response;
  }

  /** Retries I/O errors, except {@link NoSuchFileException}, with exponential backoff. */
  <T> T callWithRetries(String location, Attempt<T> attempt) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.run();
      } catch (NoSuchFileException e) {
        throw e;
      } catch (IOException
          | UncheckedIOException
          | XmlParseException
          | MaxAttemptsExceededException e) {
        if (attemptCount == MAX_ATTEMPTS) {
          throw new IOException(
              "The S3 request for %s failed %d times: %s"
                  .formatted(
                      location,
                      attemptCount,
                      Objects.requireNonNullElse(e.getCause(), e).getMessage()),
              e);
        }
      }
      long backoffMillis = INITIAL_BACKOFF_MILLIS << (attemptCount - 1);
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The S3 request for " + location + " was interrupted");
      }
    }
  }

  /** Throws an error that fails the job, and returns any other. */
  static IOException newStatusError(String location, int statusCode, byte[] body) {
    // The body can repeat the request's session token, so only its error code is reported.
    Matcher matcher = ERROR_CODE.matcher(new String(body, UTF_8));
    String code = matcher.find() ? matcher.group(1) : "";
    String status = ("status " + statusCode + " " + code).strip();
    String refusal = "S3 refused the request for " + location + " (" + status + "); ";
    return switch (code) {
      case "RequestTimeout" -> new IOException(status);
      case "NoSuchUpload" -> new NoSuchFileException(location, null, "its upload was aborted");
      case "NoSuchBucket" ->
          throw new WillowException(
              ErrorCode.FILE_NOT_FOUND, "The bucket of " + location + " does not exist");
      case "InvalidObjectState" ->
          throw new WillowException(
              ErrorCode.PERMISSION_DENIED, refusal + "restore the archived object");
      default ->
          switch (statusCode) {
            case HTTP_FORBIDDEN ->
                throw new WillowException(
                    ErrorCode.PERMISSION_DENIED,
                    refusal + "check s3.access-key, s3.secret-key and their permissions");
            case HTTP_MOVED_PERM, HTTP_BAD_REQUEST, HTTP_NOT_FOUND ->
                throw new WillowException(
                    ErrorCode.INVALID_ARGUMENT,
                    refusal + "check s3.endpoint, s3.region and s3.session-token");
            default -> new IOException(status);
          };
    };
  }
}
