package io.willow.filesystem;

import java.util.Properties;

/**
 * The keys that sign S3 requests.
 *
 * @param sessionToken empty for long-term keys
 * @param isRefreshed whether newer keys follow, so that a request outlasts the expiry of these
 */
public record S3Credentials(
    String accessKey, String secretKey, String sessionToken, boolean isRefreshed) {
  /** Returns the keys in a node's configuration. */
  public static S3Credentials ofConfiguration(Properties configuration) {
    return new S3Credentials(
        S3Client.getSetting(configuration, "s3.access-key"),
        S3Client.getSetting(configuration, "s3.secret-key"),
        configuration.getProperty("s3.session-token", ""),
        false);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "S3Credentials[" + accessKey + "]";
  }
}
