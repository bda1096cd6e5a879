package io.willow.format.io;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;

/** A node's access to users' files, restricted to the cluster's allowed paths. */
public final class ExternalStorage implements FileStore {
  private final LocalFileStore localStore;

  /** Reads {@code allowed.paths} from a node's configuration. */
  public ExternalStorage(Properties configuration) {
    List<String> allowedPaths =
        Arrays.stream(configuration.getProperty("allowed.paths", "").split(",", -1))
            .filter(path -> !path.isBlank())
            .toList();
    localStore = new LocalFileStore(allowedPaths.stream().map(Path::of).toList());
  }

  /** Returns a storage that allows one local directory. */
  public static ExternalStorage ofDirectory(Path directory) {
    Properties configuration = new Properties();
    configuration.setProperty("allowed.paths", directory.toString());
    return new ExternalStorage(configuration);
  }

  /** Throws {@code PERMISSION_DENIED} unless {@code location} is under an allowed path. */
  public void checkAllowed(String location) throws IOException {
    localStore.resolveAllowed(Path.of(location));
  }

  @Override
  public InputFile open(DataFile file) throws IOException {
    return localStore.open(file);
  }

  @Override
  public String normalizeLocation(String location) {
    return localStore.normalizeLocation(location);
  }

  @Override
  public List<DataFile> listFiles(String location) throws IOException {
    List<DataFile> files = localStore.listFiles(location);
    if (files.size() > MAX_FILE_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED, location + " has more than " + MAX_FILE_COUNT + " files");
    }
    return files;
  }

  @Override
  public void writeFile(String location, InputStream content, long length) throws IOException {
    localStore.writeFile(location, content, length);
  }

  static WillowException newNotAllowedError(String location, List<?> allowedPaths) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED,
        "Path %s is outside the allowed paths %s; start the cluster with --allow-path"
            .formatted(location, allowedPaths));
  }
}
