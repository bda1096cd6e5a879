package io.willow.spi;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;

/**
 * The entry in Willow's replicated catalog of a table whose files are outside the cluster. Its size
 * must not grow with the table's files or partitions.
 *
 * @param connector the name of the connector, which alone interprets {@code properties}
 * @param rowCount as of the last commit, like {@code sizeBytes} and {@code fileCount}
 */
public record TableRecord(
    String connector,
    Schema schema,
    List<String> partitionColumns,
    Map<String, String> properties,
    long rowCount,
    long sizeBytes,
    long fileCount) {
  /** The property with the path that is shown to users. */
  public static final String LOCATION = "location";
}
