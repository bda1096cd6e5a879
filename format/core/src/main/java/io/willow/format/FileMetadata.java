package io.willow.format;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.file.ScanSplit;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** What a coordinator knows of one file of a {@link SelfDescribingFormat}. Immutable. */
public interface FileMetadata {
  /** A column that the file does not give a type has {@link TypeMerger#UNKNOWN}. */
  InferredSchema inferSchema(FileOptions options);

  /**
   * Returns the smallest splits of the file, in order, without those whose statistics {@code
   * mayMatch} rejects.
   */
  List<ScanSplit> splitFile(
      TableFile file, Schema columns, Predicate<List<ColumnStatistics>> mayMatch);

  /** Returns whether the file has values for the top-level column {@code name} of a scan. */
  default boolean hasColumn(TableFile file, Schema scanned, String name) {
    return inferSchema(FileOptions.of(Map.of())).schema().indexOf(name) >= 0;
  }

  /** Adds the statistics of {@code column} to {@code profiler}, if the format has any. */
  void profileColumn(TableFile file, Field column, ColumnProfiler profiler);

  int estimateHeapBytes();

  /** Returns the name of each record in a union, by the lower-case path of its struct field. */
  default Map<String, String> getUnionMembers() {
    return Map.of();
  }
}
