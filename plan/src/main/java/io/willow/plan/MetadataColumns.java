package io.willow.plan;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;

/** The columns that a Parquet scan can produce besides those of its table. */
public final class MetadataColumns {
  public static final Field FILE_NAME = new Field("$file_name", DataType.VARCHAR);

  /** Distinguishes the rows of one file, in every attempt alike. */
  public static final Field ROW_ID = new Field("$row_id", DataType.BIGINT);

  private MetadataColumns() {}
}
