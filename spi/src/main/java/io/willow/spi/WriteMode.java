package io.willow.spi;

import java.util.Map;
import java.util.Set;

/** Which existing rows a write replaces. */
public sealed interface WriteMode {
  record Append() implements WriteMode {}

  /** Replaces the partitions that have all of {@code partitionValues}; an empty map matches all. */
  record Overwrite(Map<String, String> partitionValues) implements WriteMode {}

  /** Replaces exactly the partitions that receive rows. */
  record OverwriteWrittenPartitions() implements WriteMode {}

  /**
   * Replaces the files at {@code locations}, for DELETE, UPDATE, MERGE and compaction.
   *
   * @param changesRows false if the new files have exactly the rows of the replaced ones
   */
  record ReplaceFiles(Set<String> locations, boolean changesRows) implements WriteMode {}
}
