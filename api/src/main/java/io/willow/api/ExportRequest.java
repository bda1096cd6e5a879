package io.willow.api;

import static java.util.Objects.requireNonNullElse;

import java.util.UUID;

/**
 * A table to copy out of the cluster.
 *
 * @param id the idempotency key: a repetition succeeds without writing the files again. Random if
 *     it is omitted
 * @param directory an absolute path or an {@code s3://} URI that is new or empty
 */
public record ExportRequest(String id, String name, String directory) {
  public ExportRequest {
    id = requireNonNullElse(id, UUID.randomUUID().toString());
    Json.requireField(name, "name");
    Json.requireField(directory, "directory");
  }

  public ExportRequest(String name, String directory) {
    this(UUID.randomUUID().toString(), name, directory);
  }
}
