package io.willow.api;

import static java.util.Objects.requireNonNullElse;

/**
 * A table to copy out of the cluster.
 *
 * @param id the idempotency key: a repetition has the outcome of the first request. Generated if it
 *     is omitted
 * @param directory an absolute path or an {@code s3://} or {@code hdfs://} URI that is new or empty
 * @param partitioned whether partition columns become {@code name=value} directories
 * @param format {@code parquet}, {@code orc} or {@code avro}. The first if it is omitted
 */
public record ExportRequest(
    String id, String name, String directory, boolean partitioned, String format) {
  public ExportRequest {
    format = requireNonNullElse(format, "parquet");
    id = requireNonNullElse(id, RunIds.generateId());
    Json.requireField(name, "name");
    Json.requireField(directory, "directory");
  }

  public ExportRequest(String id, String name, String directory, boolean partitioned) {
    this(id, name, directory, partitioned, "parquet");
  }

  public ExportRequest(String name, String directory) {
    this(RunIds.generateId(), name, directory, false);
  }
}
