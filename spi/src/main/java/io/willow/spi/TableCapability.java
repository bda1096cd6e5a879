package io.willow.spi;

/** What a kind of table does beyond Spark's file tables, as far as the planner must know it. */
public enum TableCapability {
  /** Partition columns keep their position, and may be struct fields or have transforms. */
  HIDDEN_PARTITIONING,
  /** The empty string is a partition value of its own, and not NULL. */
  EMPTY_PARTITION_VALUES,
  /** The table's own schema has NOT NULL, defaults and comments, but no CHAR lengths. */
  NATIVE_COLUMN_RULES,
  /** Writes follow Spark's Data Source V2, and conflict with the commits of other engines. */
  DATA_SOURCE_V2,
  /**
   * The catalog lists the partitions, also empty ones, in the metadata table {@code partitions}.
   */
  REGISTERED_PARTITIONS,
  /** The table is managed although it has a plain directory: DROP TABLE deletes its files. */
  OWNED_DIRECTORY,
  /** The table is known to be declared with USING, so the settings of Hive tables do not apply. */
  FILE_DATA_SOURCE
}
