package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's access to users' files, restricted to the cluster's allowed paths. */
public final class ExternalStorage implements FileStore {
  private final Properties configuration;
  private final List<String> allowedPaths;
  private final FileStore localStore;

  private final AtomicReference<@Nullable S3Credentials> credentials = new AtomicReference<>();
  private final AtomicBoolean isS3EndpointVerified = new AtomicBoolean();

  /** Created on first use, so that other nodes do not load the client. */
  private @Nullable FileStore s3Store;

  /** Reads {@code allowed.paths} and the {@code s3.*} settings from a node's configuration. */
  public ExternalStorage(Properties configuration) {
    this.configuration = configuration;
    allowedPaths = listPaths("allowed.paths").toList();
    localStore =
        new LocalFileStore(
            allowedPaths.stream().filter(path -> !isS3Location(path)).map(Path::of).toList(),
            new ProtectedPaths(configuration),
            new OutputSpace(listPaths("worker.data-dirs").map(Path::of).toList()));
  }

  private Stream<String> listPaths(String key) {
    return Arrays.stream(configuration.getProperty(key, "").split(",", -1))
        .filter(path -> !path.isBlank());
  }

  public static boolean isS3Location(String location) {
    return location.startsWith("s3://") || location.startsWith("s3a://");
  }

  /** Uses {@code offered} from now on, unless another coordinator's keys last longer. */
  public void offerCredentials(S3Credentials offered) {
    credentials.updateAndGet(
        current ->
            current != null && current.expiresAtMillis() > offered.expiresAtMillis()
                ? current
                : offered);
  }

  /**
   * Records that another node has reached the S3 endpoint. A request without a reply then counts as
   * an outage, and no longer as a wrong setting.
   */
  public void markS3EndpointVerified() {
    isS3EndpointVerified.set(true);
  }

  /** Throws if {@code location} is on S3, and the endpoint has never replied and does not now. */
  public void verifyS3Endpoint(String location) throws IOException {
    if (isS3Location(location) && !isS3EndpointVerified.get()) {
      try {
        var _ = findEntry(location);
      } catch (WillowException refusal) {
        // A refusal is a reply too, and a writer may lack the permission to list.
        if (!isS3EndpointVerified.get()) {
          throw refusal;
        }
      }
    }
  }

  private synchronized FileStore getStore(String location) {
    if (!isS3Location(location)) {
      return localStore;
    }
    if (s3Store == null) {
      s3Store =
          new S3FileStore(
              new S3Client(configuration, credentials::get, isS3EndpointVerified),
              allowedPaths.stream().filter(ExternalStorage::isS3Location).toList());
    }
    return s3Store;
  }

  /** Returns a storage that allows one local directory. */
  public static ExternalStorage ofDirectory(Path directory) {
    Properties configuration = new Properties();
    configuration.setProperty("allowed.paths", directory.toString());
    return new ExternalStorage(configuration);
  }

  @Override
  public void checkAllowed(String location) throws IOException {
    getStore(location).checkAllowed(location);
  }

  @Override
  public InputFile open(DataFile file) throws IOException {
    return getStore(file.location()).open(file);
  }

  @Override
  public String normalizeLocation(String location) {
    return getStore(location).normalizeLocation(location);
  }

  @Override
  public String resolveLocation(String location) {
    return isS3Location(location)
        ? S3FileStore.normalizeUri(location)
        : localStore.resolveLocation(location);
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    getStore(directory).deleteDirectory(directory);
  }

  @Override
  public @Nullable FileEntry findEntry(String location) throws IOException {
    return getStore(location).findEntry(location);
  }

  @Override
  public Stream<FileEntry> listDirectory(String directory) throws IOException {
    return getStore(directory).listDirectory(directory);
  }

  @Override
  public OutputFile createFile(String location) throws IOException {
    return getStore(location).createFile(location);
  }

  @Override
  public OutputFile createStagedFile(String location, String target) throws IOException {
    return getStore(location).createStagedFile(location, target);
  }

  @Override
  public byte @Nullable [] findContent(String location) throws IOException {
    return getStore(location).findContent(location);
  }

  @Override
  public boolean writeIfAbsent(String location, byte[] content) throws IOException {
    return getStore(location).writeIfAbsent(location, content);
  }

  @Override
  public boolean moveFile(String source, String target) throws IOException {
    return getStore(source).moveFile(source, target);
  }

  @Override
  public void deleteVersion(DataFile file) throws IOException {
    getStore(file.location()).deleteVersion(file);
  }

  @Override
  public boolean discardVersion(DataFile file, String trashDirectory) throws IOException {
    return getStore(file.location()).discardVersion(file, trashDirectory);
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    getStore(directory).createDirectory(directory);
  }

  @Override
  public String restageFile(String location, String target) throws IOException {
    return getStore(location).restageFile(location, target);
  }

  @Override
  public void deleteEmptyDirectory(String directory) throws IOException {
    getStore(directory).deleteEmptyDirectory(directory);
  }

  @Override
  public void deleteFile(String location) throws IOException {
    getStore(location).deleteFile(location);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    getStore(directory).syncDirectory(directory);
  }

  static WillowException newNotAllowedError(String location, List<?> allowedPaths) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED,
        "Path %s is outside the allowed paths %s; start the cluster with --allow-path"
            .formatted(location, allowedPaths));
  }
}
