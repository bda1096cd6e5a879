package io.willow.plan;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where and how tasks write a table's files.
 *
 * @param directory null for the replicated store
 * @param fields if not empty, the files have exactly this many leading columns
 * @param text null for Parquet
 */
public record TableTarget(
    @Nullable Directory directory,
    boolean omitsPartitionColumns,
    List<FieldMapping> fields,
    @Nullable Text text) {
  public static final TableTarget STORE = new TableTarget(null, false, List.of());

  public TableTarget(
      @Nullable Directory directory, boolean omitsPartitionColumns, List<FieldMapping> fields) {
    this(directory, omitsPartitionColumns, fields, null);
  }

  /** CSV, JSON or other text. {@code options} are the table's, with its format. */
  public record Text(Map<String, String> options, int encoderHeapBytes) {}

  /**
   * Files outside the cluster. Each is written in place under a name that no other attempt uses:
   * {@code location/[name=value/...]filePrefix<task>-<stage>-<attempt>-<index>fileSuffix}.
   */
  public record Directory(
      String location, String filePrefix, String fileSuffix, boolean hasPartitionDirectories) {}
}
