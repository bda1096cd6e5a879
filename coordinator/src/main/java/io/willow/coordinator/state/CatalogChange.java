package io.willow.coordinator.state;

import java.util.Map;

/** What a commit does to the job's target table with the blocks that the job wrote. */
public sealed interface CatalogChange {
  record None() implements CatalogChange {}

  /** Creates or replaces the target. */
  record Put(TableDefinition definition) implements CatalogChange {}

  record Append() implements CatalogChange {}

  /** Replaces the blocks that have all of {@code partitionValues}; an empty map matches all. */
  record Overwrite(Map<String, String> partitionValues) implements CatalogChange {}

  /** Replaces exactly the partitions for which the job wrote a block. */
  record OverwriteWrittenPartitions() implements CatalogChange {}

  record Drop() implements CatalogChange {}
}
