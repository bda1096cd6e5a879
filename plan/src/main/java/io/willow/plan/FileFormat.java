package io.willow.plan;

/** How the bytes of a {@link DataFile} are decoded. */
public sealed interface FileFormat {
  FileFormat PARQUET = new Parquet();

  /** Apache Parquet. */
  record Parquet() implements FileFormat {}
}
