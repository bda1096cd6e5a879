package io.willow.plan.file;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;

/** The columns that a scan can produce besides those of its table. */
public final class MetadataColumns {
  public static final Field FILE_NAME = new Field("$file_name", DataType.VARCHAR);

  /** Distinguishes the rows of one file, in every attempt alike. It ascends with their position. */
  public static final Field ROW_ID = new Field("$row_id", DataType.BIGINT);

  /** Orders an Iceberg file among the table's commits. */
  public static final Field SEQUENCE_NUMBER = new Field("$sequence_number", DataType.BIGINT);

  /** Identifies an Iceberg file's partition; empty for a file without one. */
  public static final Field PARTITION_KEY = new Field("$partition_key", DataType.VARCHAR);

  private MetadataColumns() {}
}
