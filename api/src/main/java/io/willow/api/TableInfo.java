package io.willow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A catalog entry.
 *
 * @param definition the path of an attached table or the query of a view
 */
public record TableInfo(
    String name,
    Kind kind,
    List<ColumnInfo> columns,
    List<String> partitionColumns,
    long rowCount,
    long sizeBytes,
    int fileCount,
    @Nullable String definition) {
  public enum Kind {
    STORED,
    ATTACHED,
    VIEW
  }
}
