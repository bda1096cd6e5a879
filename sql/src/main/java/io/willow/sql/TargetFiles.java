package io.willow.sql;

import io.willow.spi.ExternalEntry.RelocatedPartition;
import java.util.List;

/**
 * What a statement does with the files of its target, if that is a directory table or a path.
 *
 * @param locations those that the statement gives to its target, as written
 * @param keepsLocations whether the target may still have its earlier locations, or its earlier
 *     definition as a view, afterwards
 * @param isWrite whether the statement changes files; otherwise it may read them
 * @param addedPartitions the partitions that get one of {@code locations}
 */
public record TargetFiles(
    List<String> locations,
    boolean keepsLocations,
    boolean isWrite,
    ManagedEffect managedEffect,
    List<RelocatedPartition> addedPartitions) {
  /** What the statement does with a directory that an external catalog chooses and manages. */
  public enum ManagedEffect {
    NONE,
    /** The target gets the default directory of its name. */
    CREATE,
    DELETE,
    /** The files move to the default directory of the new name. */
    MOVE,
    /** The only location is the parent of the default directories in a new database. */
    LOCATE_DATABASE
  }

  public TargetFiles(
      List<String> locations,
      boolean keepsLocations,
      boolean isWrite,
      ManagedEffect managedEffect) {
    this(locations, keepsLocations, isWrite, managedEffect, List.of());
  }

  public TargetFiles(List<String> locations, boolean keepsLocations, boolean isWrite) {
    this(locations, keepsLocations, isWrite, ManagedEffect.NONE);
  }

  public static final TargetFiles NONE = new TargetFiles(List.of(), false, false);

  public static final TargetFiles OF_INSERT = new TargetFiles(List.of(), true, true);
}
