package io.willow.filesystem.s3;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_MOVED_PERM;
import static java.net.HttpURLConnection.HTTP_MULT_CHOICE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.RetryPolicy;
import io.willow.filesystem.StoreContext;
import io.willow.filesystem.StoreCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URL;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/**
 * Signs and sends path-style S3 requests, retries them and classifies their errors. Bodies are
 * streamed, so a request needs little heap; the SDK's client would cost a small worker 24 MB more.
 */
final class S3Client {
  static final String SCHEME = "s3://";

  /** The buffer of a transfer. Each use is a system call, but a small heap has 64 transfers. */
  static final int COPY_BYTES =
      (int) Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 32 << 10, 128 << 10);

  /** S3 accepts a signature for 15 minutes. */
  private static final Duration SIGNATURE_LIFETIME = Duration.ofMinutes(1);

  /** A signed request, which serves all ranges of an object. */
  record Signature(
      URL url, SdkHttpRequest request, S3Credentials credentials, long createdMillis) {}

  private static final int TIMEOUT_MILLIS = 20_000;

  /** A socket's writes have no timeout of their own. */
  private static final int UPLOAD_TIMEOUT_SECONDS = 300;

  /** A gateway sends status 401 while it renews its own token, and some stores for wrong keys. */
  private static final int MAX_UNAUTHORIZED_REPLIES = 5;

  private static final String CREDENTIALS_ADVICE =
      "check s3.access-key, s3.secret-key and their permissions";

  private static final int MAX_DOCUMENT_BYTES = 16 << 20;
  private static final int MAX_ERROR_BYTES = 4096;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]+)</Code>");

  /** Errors that pass, although some servers and KMS send them with status 400. */
  private static final Pattern TRANSIENT_CODE =
      Pattern.compile(
          "RequestTimeout|BadDigest|IncompleteBody|SlowDown|.*(Throttl|TooManyRequests|LimitExceeded).*");

  static {
    // The default keeps five idle connections, so most concurrent requests would need a handshake.
    System.getProperties().putIfAbsent("http.maxConnections", "128");
  }

  /** Consumes a successful reply. */
  @FunctionalInterface
  interface ReplyReader<T> {
    T readReply(HttpURLConnection connection, InputStream body) throws IOException;
  }

  /** The object does not exist, or does not satisfy the request's condition. Not retried. */
  static final class ConditionFailedException extends RetryPolicy.FinalFailureException {
    private static final long serialVersionUID = 1;

    ConditionFailedException(String message) {
      super(message);
    }
  }

  private static final class UnauthorizedException extends IOException {
    private static final long serialVersionUID = 1;

    UnauthorizedException(String message) {
      super(message);
    }
  }

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final StoreContext context;
  private final Properties configuration;
  private final RetryPolicy retryPolicy;

  S3Client(StoreContext context) {
    this.context = context;
    configuration = context.getConfiguration();
    retryPolicy = new RetryPolicy(context, "S3", "s3.retry-timeout-seconds");
  }

  /** Throws if S3 is not configured. */
  URI getEndpoint() {
    return URI.create(getSetting(configuration, "s3.endpoint").replaceFirst("/$", ""));
  }

  static String getSetting(Properties configuration, String key) {
    String value = configuration.getProperty(key);
    if (value == null) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "S3 is not configured; start the cluster with --set " + key + "=VALUE");
    }
    return value;
  }

  /** Returns the ETag of the reply, or an empty string. */
  String sendRequest(S3Request request) throws IOException {
    return sendRequest(() -> request, S3Client::readEmptyReply);
  }

  /** Returns the ETag of the reply, or an empty string. */
  static String readEmptyReply(HttpURLConnection connection, InputStream body) throws IOException {
    String entityTag = requireNonNullElse(connection.getHeaderField("ETag"), "");
    // S3 answers these requests without a body, unlike a gateway that serves a page.
    if (entityTag.isEmpty() && body.read() >= 0) {
      throw new IOException("The reply has an unexpected body");
    }
    return entityTag;
  }

  static boolean isSameTag(String first, String second) {
    return unquoteTag(first).equals(unquoteTag(second));
  }

  private static String unquoteTag(String entityTag) {
    return entityTag.replace("W/", "").replace("\"", "");
  }

  S3Document requestDocument(S3Request request) throws IOException {
    return sendRequest(
        () -> request,
        (connection, body) -> {
          byte[] content = body.readNBytes(MAX_DOCUMENT_BYTES);
          S3Document document = S3Document.parse(content);
          if (document.name().equals("Error")) {
            throw newStatusError(request.location, connection.getResponseCode(), content);
          }
          if (!document.name().endsWith("Result")) {
            throw new IOException(
                "The reply is not an S3 result, but the document " + document.name());
          }
          return document;
        });
  }

  /** Retries I/O errors and throttling with exponential backoff, each time with a new request. */
  <T> T sendRequest(Supplier<S3Request> requests, ReplyReader<T> reader) throws IOException {
    return callWithRetries(requests.get().location, () -> sendOnce(requests.get(), reader));
  }

  /** {@code attempt} uses {@link #sendOnce}. */
  <T> T callWithRetries(String location, ConcurrentIo.Call<T> attempt) throws IOException {
    AtomicInteger unauthorizedCount = new AtomicInteger();
    return retryPolicy.callWithRetries(
        location,
        () -> {
          try {
            return attempt.call();
          } catch (UnauthorizedException e) {
            if (unauthorizedCount.incrementAndGet() < MAX_UNAUTHORIZED_REPLIES) {
              throw e;
            }
            throw new WillowException(
                ErrorCode.PERMISSION_DENIED, requireNonNull(e.getMessage()), e);
          }
        });
  }

  <T> T sendOnce(S3Request request, ReplyReader<T> reader) throws IOException {
    HttpURLConnection connection = openConnection(request);
    try {
      if (request.method == SdkHttpMethod.PUT || request.method == SdkHttpMethod.POST) {
        writeBody(connection, request);
      }
      int status = connection.getResponseCode();
      context.markEndpointVerified();
      if (status >= HTTP_MULT_CHOICE) {
        try (InputStream body =
            requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
          if (status == HTTP_NOT_FOUND && request.method == SdkHttpMethod.HEAD) {
            // The reply has no body, and so no error code.
            throw new ConditionFailedException(request.location + ": status 404");
          }
          throw newStatusError(request.location, status, body.readNBytes(MAX_ERROR_BYTES));
        }
      }
      try (InputStream body = connection.getInputStream()) {
        return reader.readReply(connection, body);
      }
    } catch (SocketException | SocketTimeoutException e) {
      connection.disconnect();
      throw e;
    }
  }

  private static void writeBody(HttpURLConnection connection, S3Request request)
      throws IOException {
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(request.bodyLength);
    connection.setRequestProperty("Content-Type", "application/octet-stream");
    CompletableFuture<Boolean> isWritten = new CompletableFuture<>();
    var _ =
        isWritten
            .completeOnTimeout(false, UPLOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenAccept(
                isComplete -> {
                  if (!isComplete) {
                    Thread.startVirtualThread(connection::disconnect);
                  }
                });
    try (OutputStream output = connection.getOutputStream()) {
      request.body.writeTo(output);
    } finally {
      isWritten.complete(true);
    }
  }

  private HttpURLConnection openConnection(S3Request request) throws IOException {
    S3Credentials current = getCredentials();
    Signature signature = request.signature.get();
    if (signature == null
        || !signature.credentials.equals(current)
        || Math.abs(System.currentTimeMillis() - signature.createdMillis)
            > SIGNATURE_LIFETIME.toMillis()) {
      signature = signRequest(request, current);
      request.signature.set(signature);
    }
    HttpURLConnection connection = (HttpURLConnection) signature.url.openConnection();
    connection.setRequestMethod(request.method.name());
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    signature.request.forEachHeader(
        (name, values) -> connection.setRequestProperty(name, values.getFirst()));
    if (request.range != null) {
      connection.setRequestProperty("Range", request.range);
    }
    return connection;
  }

  private Signature signRequest(S3Request request, S3Credentials keys) throws IOException {
    URI endpoint = getEndpoint();
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .uri(endpoint)
            .encodedPath(endpoint.getRawPath() + S3Request.encodePath(request.location))
            .method(request.method);
    request.parameters.forEach(unsigned::putRawQueryParameter);
    request.headers.forEach(unsigned::putHeader);
    AwsCredentialsIdentity identity =
        keys.sessionToken().isEmpty()
            ? AwsCredentialsIdentity.create(keys.accessKey(), keys.secretKey())
            : AwsSessionCredentialsIdentity.create(
                keys.accessKey(), keys.secretKey(), keys.sessionToken());
    SignRequest.Builder<AwsCredentialsIdentity> signing =
        SignRequest.builder(identity)
            .request(unsigned.build())
            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
            .putProperty(
                AwsV4HttpSigner.REGION_NAME, configuration.getProperty("s3.region", "us-east-1"))
            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
            .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false);
    if (request.validity instanceof S3Request.Validity(Instant start, Duration duration)) {
      signing
          .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AwsV4HttpSigner.AuthLocation.QUERY_STRING)
          .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(start, ZoneOffset.UTC))
          .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, duration);
    }
    SdkHttpRequest signed = signer.sign(signing.build()).request();
    return new Signature(signed.getUri().toURL(), signed, keys, System.currentTimeMillis());
  }

  private S3Credentials getCredentials() throws IOException {
    if (!S3Credentials.hasProvider(configuration)) {
      return S3Credentials.ofConfiguration(configuration);
    }
    if (!(context.findCredentials() instanceof StoreCredentials current)) {
      throw new IOException(
          "the provider in s3.credentials has not returned any; the coordinator's log has the cause");
    }
    return S3Credentials.ofStoreCredentials(current);
  }

  /** Throws an error that fails the job, and returns any other. */
  private IOException newStatusError(String location, int statusCode, byte[] body) {
    // The body can repeat the request's session token, so only its error code is reported.
    Matcher matcher = ERROR_CODE.matcher(new String(body, UTF_8));
    String code = matcher.find() ? matcher.group(1) : "";
    String status = ("status " + statusCode + " " + code).strip();
    String refusal = "S3 refused the request for " + location + " (" + status + "); ";
    // A 404 without an error code is a gateway's, and says nothing about the object.
    if (TRANSIENT_CODE.matcher(code).matches()
        || (statusCode == HTTP_NOT_FOUND && code.isEmpty())) {
      return new IOException(status);
    }
    return switch (code) {
      case "ExpiredToken", "TokenRefreshRequired" -> {
        if (S3Credentials.hasProvider(configuration)) {
          yield new IOException(status);
        }
        throw new WillowException(
            ErrorCode.PERMISSION_DENIED,
            refusal + "renew s3.session-token, or choose a provider with s3.credentials");
      }
      case "NoSuchBucket" ->
          throw new WillowException(
              ErrorCode.FILE_NOT_FOUND, "The bucket of " + location + " does not exist");
      case "InvalidObjectState" ->
          throw new WillowException(
              ErrorCode.PERMISSION_DENIED, refusal + "restore the archived object");
      default ->
          switch (statusCode) {
            case HTTP_NOT_FOUND, HTTP_PRECON_FAILED ->
                new ConditionFailedException(location + ": " + status);
            case HTTP_FORBIDDEN ->
                throw new WillowException(
                    ErrorCode.PERMISSION_DENIED, refusal + CREDENTIALS_ADVICE);
            case HTTP_UNAUTHORIZED -> new UnauthorizedException(refusal + CREDENTIALS_ADVICE);
            case HTTP_MOVED_PERM, HTTP_BAD_REQUEST, HTTP_NOT_IMPLEMENTED ->
                throw new WillowException(
                    ErrorCode.INVALID_ARGUMENT,
                    refusal + "check s3.endpoint, s3.region and s3.session-token");
            default -> new IOException(status);
          };
    };
  }
}
