package io.willow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A catalog entry.
 *
 * @param definition the path of an attached table or the query of a view
 * @param warnings after an attach or import, the columns that may be meant as another type
 */
public record TableInfo(
    String name,
    Kind kind,
    List<ColumnInfo> columns,
    List<String> partitionColumns,
    long rowCount,
    long sizeBytes,
    int fileCount,
    @Nullable String definition,
    List<String> warnings) {
  public enum Kind {
    STORED,
    ATTACHED,
    VIEW
  }
}
