package io.willow.api;

/**
 * A table to copy out of the cluster.
 *
 * @param directory an absolute path or an {@code s3://} URI that is new or empty
 */
public record ExportRequest(String name, String directory) {
  public ExportRequest {
    Json.requireField(name, "name");
    Json.requireField(directory, "directory");
  }
}
