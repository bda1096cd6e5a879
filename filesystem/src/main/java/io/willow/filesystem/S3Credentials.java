package io.willow.filesystem;

import java.util.Properties;

/**
 * The keys that sign S3 requests.
 *
 * @param sessionToken empty for long-term keys
 * @param expiresAtMillis {@link Long#MAX_VALUE} if unknown
 */
public record S3Credentials(
    String accessKey, String secretKey, String sessionToken, long expiresAtMillis) {
  /** Returns whether coordinators supply and refresh the keys, instead of the configuration. */
  public static boolean hasProvider(Properties configuration) {
    return !configuration.getProperty("s3.credentials", "static").equals("static");
  }

  static S3Credentials ofConfiguration(Properties configuration) {
    return new S3Credentials(
        S3Client.getSetting(configuration, "s3.access-key"),
        S3Client.getSetting(configuration, "s3.secret-key"),
        configuration.getProperty("s3.session-token", ""),
        Long.MAX_VALUE);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "S3Credentials[" + accessKey + "]";
  }
}
