package io.willow.spi;

import java.util.List;

/** Finds the other locations that a job reaches through symbolic links, and so must lock. */
@FunctionalInterface
public interface LinkFinder {
  /**
   * Omits the partitions outside {@code rows}. A write follows only the links of partition
   * directories, since it changes no linked file.
   */
  List<String> listTargets(String location, RowScope rows, boolean isWrite);
}
