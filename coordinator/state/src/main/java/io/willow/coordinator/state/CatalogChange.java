package io.willow.coordinator.state;

import io.willow.columnar.Since;
import java.util.List;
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

  /** Replaces the files whose position in the current version is a bit of {@code fileOrdinals}. */
  record ReplaceFiles(long[] fileOrdinals) implements CatalogChange {}

  /**
   * Replaces files by others with the same rows. {@code fileOrdinals} are their positions in the
   * version that the job read. It has no effect if another job has removed one of them since.
   */
  record MergeFiles(long versionId, long[] fileOrdinals) implements CatalogChange {}

  /** Replaces the definition and keeps the files. */
  record Alter(TableDefinition definition) implements CatalogChange {}

  /** Moves the target to {@code name}, which is unused and which the job has locked too. */
  record Rename(String name) implements CatalogChange {}

  /** Replaces the files by those of a version in the table's history. */
  record Restore(long versionId) implements CatalogChange {}

  record ExpireVersions(List<Long> versionIds) implements CatalogChange {}

  /** Has no effect if {@code name} was created before. The job's target is only its lock. */
  @Since(8)
  record CreateDatabase(String name, Map<String, String> properties) implements CatalogChange {}

  /** Drops the database with its tables and views, all of which the job must have locked. */
  @Since(8)
  record DropDatabase(String name) implements CatalogChange {}
}
