package io.willow.filesystem;

import static io.willow.filesystem.S3Client.SCHEME;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.commons.io.IOUtils;

/** An S3-compatible object store. */
final class S3FileStore implements FileStore {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_ERROR_BYTES = 4096;
  private static final int MAX_PAGE_KEYS = 1000;

  private final S3Client client;
  private final List<String> allowedLocations;

  S3FileStore(Properties configuration, List<String> allowedLocations) {
    this.allowedLocations = allowedLocations.stream().map(this::normalizeLocation).toList();
    client = new S3Client(configuration);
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

  @Override
  public List<DataFile> listFiles(String location) throws IOException {
    checkAllowed(location);
    String root = normalizeLocation(location);
    List<DataFile> files = new ArrayList<>();
    visitObjects(
        root + "/",
        MAX_PAGE_KEYS,
        object -> {
          String path = object.location().substring(root.length() + 1);
          List<String> names = List.of(path.split("/"));
          names.forEach(name -> FileStore.rejectTransactionLog(name, location));
          boolean isDirectory = path.isEmpty() || path.endsWith("/") || path.endsWith("_$folder$");
          if (!isDirectory && names.stream().noneMatch(FileStore::isHidden)) {
            files.add(object);
          }
          return files.size() <= MAX_FILE_COUNT;
        });
    if (files.isEmpty()) {
      // A key sorts before all other keys that start with it.
      visitObjects(
          root,
          1,
          object -> {
            if (object.location().equals(root)) {
              files.add(object);
            }
            return false;
          });
    }
    files.sort(Comparator.comparing(DataFile::location));
    return files;
  }

  /**
   * Visits the objects whose location starts with {@code prefix}, until the visitor returns false.
   */
  private void visitObjects(String prefix, int pageKeyCount, Predicate<DataFile> visitor)
      throws IOException {
    Supplier<Request> newRequest =
        () ->
            newListRequest(prefix)
                .query("list-type", "2")
                .query("max-keys", Integer.toString(pageKeyCount));
    Request request = newRequest.get();
    while (true) {
      XmlElement page = client.requestXml(prefix, request);
      UnaryOperator<String> keyDecoder = getKeyDecoder(page);
      for (XmlElement object : page.childrenWithName("Contents")) {
        String location = getBucketLocation(prefix) + "/" + keyDecoder.apply(object.content("Key"));
        long length = Long.parseLong(object.content("Size"));
        if (!visitor.test(new DataFile(location, length, object.content("ETag")))) {
          return;
        }
      }
      // Any page may have fewer keys than requested, or none.
      if (!isTruncated(page)) {
        return;
      }
      request = newRequest.get().query("continuation-token", page.content("NextContinuationToken"));
    }
  }

  /** Asks for URL-encoded keys, because XML cannot hold every character and its parser trims. */
  private Request newListRequest(String prefix) {
    String bucket = getBucketLocation(prefix);
    return client
        .newRequest(bucket)
        .query("prefix", prefix.substring(bucket.length()).replaceFirst("^/", ""))
        .query("encoding-type", "url");
  }

  /** Not every server evaluates {@code encoding-type}; one that does says so in each page. */
  private static UnaryOperator<String> getKeyDecoder(XmlElement page) {
    boolean isEncoded =
        page.childrenWithName("EncodingType").stream()
            .anyMatch(type -> type.content().equals("url"));
    return key -> isEncoded ? URLDecoder.decode(key, UTF_8) : key;
  }

  private static String getBucketLocation(String location) {
    return SCHEME + location.substring(SCHEME.length()).split("/", 2)[0];
  }

  private static boolean isTruncated(XmlElement page) {
    return page.content("IsTruncated").equals("true");
  }

  @Override
  public InputFile open(DataFile file) {
    checkAllowed(file.location());
    return new InputFile() {
      @Override
      public void read(long position, ByteBuffer target) throws IOException {
        long end = position + target.remaining();
        if (target.hasRemaining()) {
          client.callWithRetries(file.location(), () -> readRemaining(file, end, target));
        }
      }

      @Override
      public int getPreferredReadBytes() {
        return READ_BYTES;
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Fills {@code target} with the bytes before {@code end}, so a retry resumes a truncated body.
   */
  private ByteBuffer readRemaining(DataFile file, long end, ByteBuffer target) throws IOException {
    long start = end - target.remaining();
    Request request =
        client
            .newRequest(file.location())
            .header("Range", "bytes=" + start + "-" + (end - 1))
            .header("If-Match", file.version());
    try (ResponseInputStream response = request.responseInputStream()) {
      int status = response.statusCode();
      // Not every server evaluates If-Match.
      boolean hasOtherVersion =
          response
              .header("ETag")
              .filter(tag -> !unquoteTag(tag).equals(unquoteTag(file.version())))
              .isPresent();
      if (status == HTTP_PRECON_FAILED || status == HTTP_NOT_FOUND || hasOtherVersion) {
        throw new WillowException(
            ErrorCode.FILE_CHANGED,
            file.location() + " changed or was deleted while the job was running");
      }
      if (status != HTTP_PARTIAL && !(status == HTTP_OK && start == 0)) {
        throw S3Client.newStatusError(
            file.location(), status, response.readNBytes(MAX_ERROR_BYTES));
      }
      IOUtils.readFully(Channels.newChannel(response), target);
      return target;
    }
  }

  private static String unquoteTag(String entityTag) {
    return entityTag.replaceAll("^W/|\"", "");
  }

  @Override
  public StagedFile stageFile(String location, InputStream content, long length)
      throws IOException {
    checkAllowed(location);
    Request start = client.newRequest(location).query("uploads").method(HttpMethod.POST);
    S3Upload upload =
        new S3Upload(client, location, client.requestXml(location, start).content("UploadId"));
    try {
      upload.uploadParts(content, length);
      return upload;
    } catch (IOException | RuntimeException e) {
      upload.discard();
      throw e;
    }
  }

  @Override
  public void deleteStagedFiles(String directory) throws IOException {
    checkAllowed(directory);
    String prefix = normalizeLocation(directory) + "/";
    Request request = newListRequest(prefix);
    while (true) {
      // The library signs a parameter without a value correctly only if it is the last.
      XmlElement page = client.requestXml(prefix, request.query("uploads"));
      UnaryOperator<String> keyDecoder = getKeyDecoder(page);
      for (XmlElement upload : page.childrenWithName("Upload")) {
        String location = getBucketLocation(prefix) + "/" + keyDecoder.apply(upload.content("Key"));
        if (location.startsWith(prefix) && location.indexOf('/', prefix.length()) < 0) {
          new S3Upload(client, location, upload.content("UploadId")).discard();
        }
      }
      if (!isTruncated(page)) {
        return;
      }
      request =
          newListRequest(prefix)
              .query("key-marker", keyDecoder.apply(page.content("NextKeyMarker")))
              .query("upload-id-marker", page.content("NextUploadIdMarker"));
    }
  }

  @Override
  public void deleteFile(String location) throws IOException {
    checkAllowed(location);
    client.sendRequest(location, client.newRequest(location).method(HttpMethod.DELETE));
  }
}
