package io.willow.spi;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the ordering of jobs needs to know about a name in an external catalog.
 *
 * @param managedLocation the directory that a managed table of this name has, or would get
 * @param warehouseLocation the directory that it would get in a new database without a LOCATION
 * @param partitionFinder null unless the name is a table with partitions
 * @param lacksDatabase whether the name needs a CREATE DATABASE first
 * @param ownership who owns the files at {@code locations}
 */
public record ExternalEntry(
    @Nullable ExternalView view,
    List<String> locations,
    String managedLocation,
    String warehouseLocation,
    @Nullable PartitionFinder partitionFinder,
    boolean lacksDatabase,
    Ownership ownership) {
  /** What a rename or a drop of a table does with its files. */
  public enum Ownership {
    /** A rename moves them, and a drop deletes them. */
    MANAGED,
    /** A rename keeps them, but a drop may delete them. */
    PURGED,
    /** Both keep them, or the name has none. */
    EXTERNAL
  }

  /** A partition that is not in its default directory. */
  public record RelocatedPartition(RowScope rows, String location) {}

  /** Sends requests to the catalog. */
  @FunctionalInterface
  public interface PartitionFinder {
    /** Returns the relocated partitions that may overlap any of {@code scopes}, ordered by name. */
    List<RelocatedPartition> listRelocatedPartitions(Set<RowScope> scopes);
  }
}
