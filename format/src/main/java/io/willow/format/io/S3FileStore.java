package io.willow.format.io;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_MOVED_PERM;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/**
 * An S3-compatible object store, addressed in path style. The endpoint and the credentials come
 * from the node's configuration only, never from the environment or an instance metadata service.
 */
final class S3FileStore implements FileStore {
  static final String SCHEME = "s3://";

  private static final int MAX_ATTEMPTS = 6;
  private static final int TIMEOUT_SECONDS = 20;
  private static final int PART_BYTES = 8 << 20;
  private static final int READ_BYTES = 1 << 20;

  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  private final Client client;
  private final List<String> allowedLocations;

  S3FileStore(Properties configuration, List<String> allowedLocations) {
    this.allowedLocations = allowedLocations.stream().map(this::normalizeLocation).toList();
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
            .retryMaxAttempts(MAX_ATTEMPTS)
            .retryJitter(0.25)
            .retryStatusCodes(408, 429, 500, 502, 503, 504)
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

  @Override
  public String normalizeLocation(String location) {
    return location.replaceFirst("^s3a://", SCHEME).replaceFirst("/$", "");
  }

  @Override
  public void checkAllowed(String location) {
    String directory = normalizeLocation(location) + "/";
    // Some servers resolve dot segments.
    boolean hasDotSegment =
        Arrays.stream(directory.split("/")).anyMatch(segment -> segment.trim().equals(".."));
    if (hasDotSegment
        || allowedLocations.stream().noneMatch(allowed -> directory.startsWith(allowed + "/"))) {
      throw ExternalStorage.newNotAllowedError(location, allowedLocations);
    }
  }

  private Request newRequest(String location) {
    return client.path(normalizeLocation(location).substring(SCHEME.length()).split("/", -1));
  }

  @Override
  public List<DataFile> listFiles(String location) throws IOException {
    checkAllowed(location);
    String[] parts = normalizeLocation(location).substring(SCHEME.length()).split("/", 2);
    String bucket = SCHEME + parts[0];
    String key = parts.length == 1 ? "" : parts[1];
    String prefix = key.isEmpty() ? "" : key + "/";
    List<DataFile> files = new ArrayList<>();
    Request request = newListRequest(bucket, prefix);
    while (files.size() <= MAX_FILE_COUNT) {
      XmlElement page = send(location, request::responseAsXml);
      for (XmlElement object : page.childrenWithName("Contents")) {
        String path = object.content("Key").substring(prefix.length());
        Arrays.stream(path.split("/"))
            .forEach(name -> FileStore.rejectTransactionLog(name, location));
        boolean isDirectory = path.isEmpty() || path.endsWith("/") || path.endsWith("_$folder$");
        if (!isDirectory && Arrays.stream(path.split("/")).noneMatch(FileStore::isHidden)) {
          files.add(toDataFile(bucket, object));
        }
      }
      if (!page.content("IsTruncated").equals("true")) {
        break;
      }
      request =
          newListRequest(bucket, prefix)
              .query("continuation-token", page.content("NextContinuationToken"));
    }
    files.sort(Comparator.comparing(DataFile::location));
    return files.isEmpty() ? findObject(bucket, key) : files;
  }

  private List<DataFile> findObject(String bucket, String key) throws IOException {
    Request request = newListRequest(bucket, key).query("max-keys", "1");
    return send(bucket, request::responseAsXml).childrenWithName("Contents").stream()
        .filter(object -> object.content("Key").equals(key))
        .map(object -> toDataFile(bucket, object))
        .toList();
  }

  private Request newListRequest(String bucket, String prefix) {
    return newRequest(bucket).query("list-type", "2").query("prefix", prefix);
  }

  private static DataFile toDataFile(String bucket, XmlElement object) {
    return new DataFile(
        bucket + "/" + object.content("Key"),
        Long.parseLong(object.content("Size")),
        object.content("ETag"));
  }

  @Override
  public InputFile open(DataFile file) {
    checkAllowed(file.location());
    return new InputFile() {
      @Override
      public void read(long position, ByteBuffer target) throws IOException {
        readRange(file, position, target);
      }

      @Override
      public int getPreferredReadBytes() {
        return READ_BYTES;
      }

      @Override
      public void close() {}
    };
  }

  /** The client retries a request; a body that breaks off is resumed here. */
  private void readRange(DataFile file, long position, ByteBuffer target) throws IOException {
    long end = position + target.remaining();
    for (int attempt = 1; target.hasRemaining(); attempt++) {
      long start = end - target.remaining();
      Request request =
          newRequest(file.location())
              .header("Range", "bytes=" + start + "-" + (end - 1))
              .header("If-Match", file.version());
      try (ResponseInputStream response = send(file.location(), request::responseInputStream)) {
        int status = response.statusCode();
        // Not every server evaluates If-Match.
        boolean hasOtherVersion =
            response
                .header("ETag")
                .filter(tag -> !tag.contains(file.version().replace("\"", "")))
                .isPresent();
        if (status == HTTP_PRECON_FAILED || status == HTTP_NOT_FOUND || hasOtherVersion) {
          throw new WillowException(
              ErrorCode.FILE_CHANGED,
              file.location() + " changed or was deleted while the job was running");
        }
        if (status != HTTP_PARTIAL && !(status == HTTP_OK && start == 0)) {
          throw newStatusError(file.location(), new ServiceException(status, "ranged GET failed"));
        }
        try {
          IOUtils.readFully(Channels.newChannel(response), target);
        } catch (IOException e) {
          if (attempt == MAX_ATTEMPTS) {
            throw e;
          }
        }
      }
    }
  }

  /** A multipart upload is invisible until it is completed. */
  @Override
  public StagedFile stageFile(String location, InputStream content, long length)
      throws IOException {
    checkAllowed(location);
    Request start = newRequest(location).query("uploads").method(HttpMethod.POST);
    Upload upload = new Upload(location, send(location, start::responseAsXml).content("UploadId"));
    try {
      upload.uploadParts(content, length);
      return upload;
    } catch (IOException | RuntimeException e) {
      upload.discard();
      throw e;
    }
  }

  /** The library's multipart stream buffers without bound and commits whatever it was given. */
  private final class Upload implements StagedFile {
    private final String location;
    private final String uploadId;
    private final Xml parts = Xml.create("CompleteMultipartUpload");
    private boolean isPublished;

    Upload(String location, String uploadId) {
      this.location = location;
      this.uploadId = uploadId;
    }

    private Request newUploadRequest(HttpMethod method) {
      return newRequest(location).query("uploadId", uploadId).method(method);
    }

    void uploadParts(InputStream content, long length) throws IOException {
      for (long offset = 0; offset == 0 || offset < length; offset += PART_BYTES) {
        String partNumber = Long.toString(offset / PART_BYTES + 1);
        byte[] body = IOUtils.readFully(content, (int) Math.min(PART_BYTES, length - offset));
        Request upload =
            newUploadRequest(HttpMethod.PUT).query("partNumber", partNumber).requestBody(body);
        String tag =
            send(location, () -> upload.responseExpectStatusCode(HTTP_OK))
                .firstHeader("ETag")
                .orElseThrow();
        Xml part = parts.element("Part");
        part.element("PartNumber").content(partNumber);
        part.element("ETag").content(tag);
      }
    }

    @Override
    public void publish() throws IOException {
      Request completion =
          newUploadRequest(HttpMethod.POST)
              .header("Content-Type", "application/xml")
              .requestBody(parts.toString());
      // This request reports some failures in the body of a 200 response.
      XmlElement result = send(location, completion::responseAsXml);
      if (result.name().equals("Error")) {
        throw new IOException(
            "Cannot complete the upload of " + location + ": " + result.content("Code"));
      }
      isPublished = true;
    }

    @Override
    public void discard() throws IOException {
      Request deletion =
          isPublished
              ? newRequest(location).method(HttpMethod.DELETE)
              : newUploadRequest(HttpMethod.DELETE);
      send(location, deletion::response);
    }
  }

  private static <T> T send(String location, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (ServiceException e) {
      throw newStatusError(location, e);
    } catch (MaxAttemptsExceededException e) {
      throw new IOException(
          "Cannot reach the S3 endpoint for " + location + ": " + e.getCause(), e);
    }
  }

  /** Throws an error that a retry cannot fix, and returns any other. */
  private static IOException newStatusError(String location, ServiceException cause) {
    // The body can repeat the request's session token, so only its error code is reported.
    Matcher code = ERROR_CODE.matcher(cause.message());
    String status =
        " (status " + cause.statusCode() + (code.find() ? " " + code.group(1) : "") + ")";
    return switch (cause.statusCode()) {
      case HTTP_FORBIDDEN ->
          throw new WillowException(
              ErrorCode.PERMISSION_DENIED,
              "S3 denied access to "
                  + location
                  + status
                  + "; check s3.access-key and s3.secret-key");
      case HTTP_NOT_FOUND ->
          throw new WillowException(
              ErrorCode.FILE_NOT_FOUND, "The bucket of " + location + " does not exist");
      case HTTP_MOVED_PERM, HTTP_BAD_REQUEST ->
          throw new WillowException(
              ErrorCode.INVALID_ARGUMENT,
              "S3 refused the request for "
                  + location
                  + status
                  + "; check s3.endpoint, s3.region and s3.session-token");
      default -> new IOException("S3 request for " + location + " failed" + status);
    };
  }
}
