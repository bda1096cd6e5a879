package io.willow.spi;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /** The properties that name a directory with files of the table. Iceberg defines the last two. */
  public static final List<String> DIRECTORY_PROPERTIES =
      List.of(LOCATION, "write.data.path", "write.metadata.path");

  /**
   * Matches the properties with the directories that the table had before it was moved, in which
   * its earlier files stay.
   */
  public static final Pattern FORMER_DIRECTORY_PROPERTY =
      Pattern.compile("willow\\.former\\.\\d+\\.location");

  /**
   * Present if the properties name all directories of the table. The records of earlier releases
   * and of registered tables may lack some that the table's metadata names.
   */
  public static final String HAS_ALL_DIRECTORIES = "all_directories_of";

  /** The property with the file that describes this version, for a format that has one. */
  public static final String METADATA_LOCATION = "metadata_location";

  /** The property that changes whenever the table may lose rows or columns. */
  public static final String CONTENT_ID = "content_id";

  /**
   * Returns the current and former directories among {@code properties}, except for a bare name.
   */
  public static List<String> listDirectories(Map<String, String> properties) {
    return Stream.concat(
            DIRECTORY_PROPERTIES.stream(),
            properties.keySet().stream()
                .filter(FORMER_DIRECTORY_PROPERTY.asMatchPredicate())
                .sorted())
        .map(key -> properties.getOrDefault(key, ""))
        .filter(value -> value.contains("/"))
        .toList();
  }

  /** Returns whether the table is a plain directory, whose files no change of its entry removes. */
  public boolean isDirectory() {
    return connector.equals(FileConnector.NAME);
  }

  /** Returns true only if {@code later} has the rows and all columns of this version. */
  public boolean hasSameContent(TableRecord later) {
    return properties.get(CONTENT_ID) instanceof String id
        && id.equals(later.properties.get(CONTENT_ID));
  }
}
