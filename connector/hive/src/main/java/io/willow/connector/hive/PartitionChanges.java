package io.willow.connector.hive;

import java.util.List;
import java.util.Map;

/**
 * The partitions that a commit registers and unregisters. The names of its components are stored in
 * the log.
 *
 * @param added the locations by name
 */
record PartitionChanges(Map<String, String> added, List<String> dropped) {
  static final PartitionChanges NONE = new PartitionChanges(Map.of(), List.of());
}
