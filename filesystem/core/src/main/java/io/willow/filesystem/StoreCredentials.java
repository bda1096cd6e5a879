package io.willow.filesystem;

import java.util.Map;

/**
 * Secrets that coordinators refresh for all nodes.
 *
 * @param scheme the canonical scheme of the file system, which defines {@code values}
 * @param expiresAtMillis {@link Long#MAX_VALUE} if unknown
 */
public record StoreCredentials(String scheme, Map<String, String> values, long expiresAtMillis) {
  /** Omits the secrets. */
  @Override
  public String toString() {
    return "StoreCredentials[" + scheme + "]";
  }
}
