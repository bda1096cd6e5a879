package io.willow.api;

import java.util.Map;

/**
 * Files to attach or import.
 *
 * @param id the idempotency key, chosen by the client
 * @param path an absolute path or an {@code s3://} or {@code hdfs://} URI, of a file or a directory
 * @param options format options; see docs/files.md
 * @param replace whether an existing table of this name is replaced
 */
public record TableSource(
    String id, String name, String path, Map<String, String> options, boolean replace) {
  public TableSource {
    Json.requireField(id, "id");
    Json.requireField(name, "name");
    Json.requireField(path, "path");
    options = Json.copyStrings(options, "options");
  }
}
