package io.willow.filesystem;

import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;

/**
 * A source of a file system's credentials, registered as a {@link java.util.ServiceLoader} service
 * on coordinators. Workers receive the credentials, and so need no memory for its libraries.
 */
public interface CredentialProvider {
  /**
   * Returns a blocking call that is polled for the current credentials, or nothing if {@code
   * configuration} does not select this provider.
   *
   * @throws IllegalArgumentException if the settings are invalid
   */
  Optional<Supplier<StoreCredentials>> createSource(Properties configuration);
}
