/**
 * Tables that are directories of Parquet, CSV or JSON files with {@code name=value} partitions, and
 * the commit protocol of writes to such directories.
 */
package io.willow.connector.directory;
