package io.willow.filesystem.s3;

import static io.willow.filesystem.s3.S3Client.SCHEME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static software.amazon.awssdk.http.SdkHttpMethod.DELETE;
import static software.amazon.awssdk.http.SdkHttpMethod.GET;
import static software.amazon.awssdk.http.SdkHttpMethod.POST;
import static software.amazon.awssdk.http.SdkHttpMethod.PUT;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.StoreContext;
import io.willow.filesystem.s3.S3Client.ConditionFailedException;
import io.willow.plan.file.DataFile;
import java.io.EOFException;
import java.io.IOException;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An S3-compatible object store. A directory is a prefix of keys that ends with a slash. */
final class S3FileStore implements FileStore {
  private static final int MAX_PAGE_KEYS = 1000;

  private final S3Client client;
  private final ExpiringDeletions deletions;
  private final List<String> allowedLocations;

  S3FileStore(StoreContext context) {
    client = new S3Client(context);
    deletions = new ExpiringDeletions(client, context.getConfiguration());
    allowedLocations =
        context.listAllowedLocations().stream().map(S3FileStore::normalizeUri).toList();
  }

  @Override
  public String normalizeLocation(String location) {
    var _ = client.getEndpoint();
    // Some servers merge repeated slashes in keys, but not in the prefix of a listing.
    if (location.indexOf("//") != location.lastIndexOf("//")) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "The location "
              + location
              + " has a repeated slash, which S3 servers interpret differently; remove it");
    }
    return normalizeUri(location);
  }

  @Override
  public String resolveLocation(String location) {
    return normalizeUri(location);
  }

  private static String normalizeUri(String location) {
    return location.replaceFirst("^s3[an]://", SCHEME).replaceFirst("/$", "");
  }

  @Override
  public void checkAllowed(String location) {
    var _ = client.getEndpoint();
    String directory = normalizeUri(location) + "/";
    // Some servers resolve dot segments.
    boolean hasDotSegment =
        Arrays.stream(directory.split("/")).anyMatch(segment -> segment.trim().equals(".."));
    if (hasDotSegment
        || allowedLocations.stream().noneMatch(allowed -> directory.startsWith(allowed + "/"))) {
      throw StoreContext.newNotAllowedError(location, allowedLocations);
    }
  }

  @Override
  public @Nullable FileEntry findEntry(String location) throws IOException {
    checkAllowed(location);
    String path = normalizeUri(location);
    if (path.equals(getBucketLocation(path))) {
      return FileEntry.ofDirectory(path);
    }
    // A key sorts before all other keys that start with it.
    Optional<FileEntry> first = listEntries(path, 1).findFirst();
    if (first.isEmpty()) {
      return null;
    }
    Optional<FileEntry> entry = first.filter(candidate -> candidate.location().equals(path));
    // Some tools mark a directory with an empty object of its name.
    if (entry.isPresent() && (entry.get().isDirectory() || entry.get().length() > 0)) {
      return entry.get();
    }
    return listEntries(path + "/", 1).findAny().isPresent()
        ? FileEntry.ofDirectory(path)
        : entry.orElse(null);
  }

  @Override
  public Stream<FileEntry> listDirectory(String directory) throws IOException {
    checkAllowed(directory);
    String prefix = normalizeUri(directory) + "/";
    return listEntries(prefix, MAX_PAGE_KEYS)
        .filter(entry -> entry.location().length() > prefix.length());
  }

  private Stream<FileEntry> listEntries(String prefix, int pageKeyCount) throws IOException {
    // Any page may have fewer keys than requested, or none.
    return Stream.iterate(
            Optional.of(requestPage(prefix, pageKeyCount, "")),
            Optional::isPresent,
            page ->
                page.filter(previous -> previous.getText("IsTruncated").equals("true"))
                    .map(previous -> previous.getText("NextContinuationToken"))
                    .map(
                        token ->
                            ConcurrentIo.callUnchecked(
                                () -> requestPage(prefix, pageKeyCount, token))))
        .flatMap(page -> parseEntries(getBucketLocation(prefix), page.orElseThrow()).stream());
  }

  private S3Document requestPage(String prefix, int keyCount, String token) throws IOException {
    String bucket = getBucketLocation(prefix);
    S3Request request =
        new S3Request(GET, bucket)
            .withParameter("list-type", "2")
            .withParameter("prefix", prefix.substring(bucket.length() + 1))
            .withParameter("delimiter", "/")
            // XML cannot hold every character.
            .withParameter("encoding-type", "url")
            .withParameter("max-keys", Integer.toString(keyCount));
    S3Document page =
        client.requestDocument(
            token.isEmpty() ? request : request.withParameter("continuation-token", token));
    if (page.getText("IsTruncated").equals("true")
        && page.getText("NextContinuationToken").isEmpty()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The listing of "
              + prefix
              + " is truncated without a continuation token; the server must support ListObjectsV2");
    }
    return page;
  }

  private static List<FileEntry> parseEntries(String bucket, S3Document page) {
    // Not every server evaluates encoding-type; one that does says so in each page.
    boolean isEncoded = page.getText("EncodingType").equals("url");
    UnaryOperator<String> toLocation =
        key -> bucket + "/" + (isEncoded ? URLDecoder.decode(key, UTF_8) : key);
    List<FileEntry> entries = new ArrayList<>();
    for (S3Document element : page.children()) {
      if (element.name().equals("Contents")) {
        entries.add(
            new FileEntry(
                toLocation.apply(element.getText("Key")),
                false,
                Long.parseLong(element.getText("Size")),
                element.getText("ETag"),
                Instant.parse(element.getText("LastModified")).toEpochMilli()));
      } else if (element.name().equals("CommonPrefixes")) {
        String prefix = toLocation.apply(element.getText("Prefix"));
        entries.add(FileEntry.ofDirectory(prefix.substring(0, prefix.length() - 1)));
      }
    }
    return entries;
  }

  private static String getBucketLocation(String location) {
    return SCHEME + location.substring(SCHEME.length()).split("/", 2)[0];
  }

  @Override
  public InputFile open(DataFile file) {
    checkAllowed(file.location());
    return new S3InputFile(client, file);
  }

  @Override
  public OutputFile createFile(String location) throws IOException {
    checkAllowed(location);
    return new S3Upload(client, location, location);
  }

  @Override
  public OutputFile createStagedFile(String location, String target) throws IOException {
    checkAllowed(location);
    checkAllowed(target);
    return new S3Upload(client, location, target);
  }

  /** The server copies the bytes into the only part of a new upload. */
  @Override
  public String restageFile(String location, String target) throws IOException {
    checkAllowed(location);
    checkAllowed(target);
    if (location.endsWith(PENDING_SUFFIX)) {
      return location;
    }
    String id =
        client
            .requestDocument(new S3Request(POST, target).withParameter("uploads", ""))
            .getText("UploadId");
    S3Request copy =
        new S3Request(PUT, target)
            .withParameter("partNumber", "1")
            .withParameter("uploadId", id)
            .withHeader("x-amz-copy-source", S3Request.encodePath(location));
    String part =
        "<Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"
            .formatted(client.requestDocument(copy).getText("ETag"));
    // An earlier attempt's record may name its own upload of this file.
    String source = location + "-" + UUID.randomUUID() + PENDING_SUFFIX;
    client.sendRequest(
        new S3Request(PUT, source).withBody(new PendingUpload(target, id, part).encode()));
    return source;
  }

  @Override
  public byte @Nullable [] findContent(String location) throws IOException {
    checkAllowed(location);
    try {
      return client.sendRequest(
          () -> new S3Request(GET, location),
          (connection, body) -> {
            byte[] content = body.readAllBytes();
            if (content.length < connection.getContentLengthLong()) {
              throw new EOFException("The reply ends after " + content.length + " bytes");
            }
            return content;
          });
    } catch (ConditionFailedException _) {
      return null;
    }
  }

  private @Nullable PendingUpload findPendingUpload(String location) throws IOException {
    if (!(findContent(location) instanceof byte[] content)) {
      return null;
    }
    PendingUpload upload = PendingUpload.decode(content, location);
    checkAllowed(upload.location());
    return upload;
  }

  /** Returns false if {@code source} is gone, or if its upload was completed before. */
  private boolean completeUpload(String source) throws IOException {
    if (!(findPendingUpload(source) instanceof PendingUpload upload)) {
      return false;
    }
    try {
      client.requestDocument(upload.createCompletion());
    } catch (ConditionFailedException _) {
      return false;
    }
    sendDeletion(new S3Request(DELETE, source));
    return true;
  }

  @Override
  public boolean writeIfAbsent(String location, byte[] content) throws IOException {
    checkAllowed(location);
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    try {
      client.sendRequest(
          new S3Request(PUT, location)
              .withHeader("If-None-Match", "*")
              .withHeader(S3Upload.CHECKSUM_HEADER, S3Upload.encodeChecksum(checksum))
              .withBody(content));
      return true;
    } catch (ConditionFailedException _) {
      return false;
    }
  }

  /** The server copies the bytes. Its limit for one request, 5 GB, is above any written file. */
  @Override
  public boolean moveFile(String source, String target) throws IOException {
    checkAllowed(source);
    checkAllowed(target);
    if (source.endsWith(PENDING_SUFFIX)) {
      return completeUpload(source);
    }
    try {
      client.requestDocument(
          new S3Request(PUT, target).withHeader("x-amz-copy-source", S3Request.encodePath(source)));
    } catch (ConditionFailedException _) {
      return false;
    } catch (WillowException e) {
      // Some servers report a missing source as an invalid argument.
      if (findEntry(source) != null) {
        throw e;
      }
      return false;
    }
    deleteFile(source);
    return true;
  }

  @Override
  public void deleteFile(String location) throws IOException {
    if (location.endsWith(PENDING_SUFFIX)
        && findPendingUpload(location) instanceof PendingUpload upload) {
      sendDeletion(upload.createAbortion());
    }
    sendDeletion(new S3Request(DELETE, location));
  }

  @Override
  public void deleteVersion(DataFile file) throws IOException {
    checkAllowed(file.location());
    deletions.deleteVersion(file);
  }

  @Override
  public void awaitDelayedDeletions(String directory) throws IOException {
    deletions.awaitExpiry();
  }

  private void sendDeletion(S3Request request) throws IOException {
    checkAllowed(request.location);
    try {
      client.sendRequest(request);
    } catch (ConditionFailedException _) {
      // The object is gone already.
    }
  }
}
