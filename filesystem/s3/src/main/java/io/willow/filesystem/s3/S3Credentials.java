package io.willow.filesystem.s3;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.StoreCredentials;
import java.util.Map;
import java.util.Properties;

/**
 * The keys that sign S3 requests.
 *
 * @param sessionToken empty for long-term keys
 */
public record S3Credentials(String accessKey, String secretKey, String sessionToken) {
  /** Returns whether coordinators supply and refresh the keys, instead of the configuration. */
  public static boolean hasProvider(Properties configuration) {
    return !configuration.getProperty("s3.credentials", "static").equals("static");
  }

  static S3Credentials ofConfiguration(Properties configuration) {
    return new S3Credentials(
        S3Client.getSetting(configuration, "s3.access-key"),
        S3Client.getSetting(configuration, "s3.secret-key"),
        configuration.getProperty("s3.session-token", ""));
  }

  static S3Credentials ofStoreCredentials(StoreCredentials credentials) {
    Map<String, String> values = credentials.values();
    return new S3Credentials(
        requireNonNull(values.get("access-key")),
        requireNonNull(values.get("secret-key")),
        requireNonNull(values.get("session-token")));
  }

  public StoreCredentials toStoreCredentials(long expiresAtMillis) {
    return new StoreCredentials(
        "s3",
        Map.of("access-key", accessKey, "secret-key", secretKey, "session-token", sessionToken),
        expiresAtMillis);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "S3Credentials[" + accessKey + "]";
  }
}
