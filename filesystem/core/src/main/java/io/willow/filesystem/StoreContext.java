package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A node's settings, credentials and health record for one file system. Thread-safe. */
public final class StoreContext {
  private final FileStoreFactory factory;
  private final Properties configuration;
  private final AtomicReference<@Nullable StoreCredentials> credentials = new AtomicReference<>();
  private volatile boolean isEndpointVerified;

  public StoreContext(FileStoreFactory factory, Properties configuration) {
    this.factory = factory;
    this.configuration = configuration;
  }

  public Properties getConfiguration() {
    return configuration;
  }

  /** Returns the values of a setting that is separated by commas. */
  public List<String> listValues(String key) {
    return Arrays.stream(configuration.getProperty(key, "").split(",", -1))
        .filter(value -> !value.isBlank())
        .toList();
  }

  /** Returns this file system's part of {@code allowed.paths}. */
  public List<String> listAllowedLocations() {
    return listValues("allowed.paths").stream()
        .filter(location -> FileStores.getFactory(location).getClass() == factory.getClass())
        .toList();
  }

  public static WillowException newNotAllowedError(String location, List<?> allowedPaths) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED,
        "Path %s is outside the allowed paths %s; start the cluster with --allow-path%s"
            .formatted(
                location,
                allowedPaths,
                location.startsWith("/")
                    ? ". A path without a scheme is local; one in HDFS starts with hdfs://"
                    : ""));
  }

  /** Returns the latest credentials of a {@link CredentialProvider}, or null before the first. */
  public @Nullable StoreCredentials findCredentials() {
    return credentials.get();
  }

  void offerCredentials(StoreCredentials offered) {
    credentials.updateAndGet(
        current ->
            current != null && current.expiresAtMillis() > offered.expiresAtMillis()
                ? current
                : offered);
  }

  /**
   * Returns whether this or another node has had a reply. A request without one then counts as an
   * outage, and no longer as a wrong setting.
   */
  public boolean isEndpointVerified() {
    return isEndpointVerified;
  }

  public void markEndpointVerified() {
    isEndpointVerified = true;
  }
}
