package io.willow.plan.file;

import io.willow.columnar.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where and how tasks write a table's files.
 *
 * @param directory null for the replicated store
 * @param fields if not empty, the files have exactly this many leading columns
 * @param keepsEmptyPartitionValues whether the empty string differs from NULL in a partition column
 */
public record TableTarget(
    @Nullable Directory directory,
    boolean omitsPartitionColumns,
    List<FieldMapping> fields,
    Encoding encoding,
    boolean keepsEmptyPartitionValues) {
  public static final TableTarget STORE = new TableTarget(null, false, List.of());

  public TableTarget(
      @Nullable Directory directory, boolean omitsPartitionColumns, List<FieldMapping> fields) {
    this(directory, omitsPartitionColumns, fields, Encoding.PARQUET);
  }

  /** Iceberg tells the empty string from NULL. Spark's other tables do not. */
  public TableTarget(
      @Nullable Directory directory,
      boolean omitsPartitionColumns,
      List<FieldMapping> fields,
      Encoding encoding) {
    this(
        directory,
        omitsPartitionColumns,
        fields,
        encoding,
        directory != null && !omitsPartitionColumns);
  }

  /** The format of the files. {@code options} are the table's, with the option {@code format}. */
  public record Encoding(Map<String, String> options, int encoderHeapBytes) {
    public static final Encoding PARQUET = new Encoding(Map.of("format", "parquet"), 0);
  }

  /**
   * Files outside the cluster. Each is written in {@code location} under a name that no other
   * attempt uses.
   *
   * @param publication null if the files keep these names, or if their final names depend on each
   *     other
   */
  public record Directory(String location, String fileSuffix, @Nullable Publication publication) {}

  /** A commit may move a file to {@code location/[column=value/...]part-<its name>fileSuffix}. */
  public record Publication(
      String location, List<Field> partitionColumns, String timeZone, String fileSuffix) {}
}
