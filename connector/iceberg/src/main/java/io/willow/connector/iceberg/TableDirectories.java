package io.willow.connector.iceberg;

import io.willow.spi.TableRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Finds the directories that have a table's files, without reading its manifests. A new location
 * moves no file, so each commit records the directories that the table no longer names.
 */
final class TableDirectories {
  private static final String METADATA_DIRECTORY = "/metadata";

  private TableDirectories() {}

  /** The table's history shows the moves by other engines, until it expires. */
  static List<String> listDirectories(TableMetadata table) {
    List<String> named = listNamedDirectories(table);
    Stream<String> metadataFiles =
        Stream.concat(
            table.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file),
            table.snapshots().stream()
                .map(Snapshot::manifestListLocation)
                .filter(Objects::nonNull));
    return Stream.concat(
            named.stream(),
            metadataFiles
                .map(file -> file.substring(0, Math.max(0, file.lastIndexOf('/'))))
                .filter(directory -> directory.endsWith(METADATA_DIRECTORY))
                .distinct()
                .map(TableDirectories::normalizeDirectory)
                .filter(directory -> !isCovered(directory, named))
                .map(directory -> directory.substring(0, directory.lastIndexOf('/'))))
        .filter(directory -> directory.contains("/"))
        .distinct()
        .toList();
  }

  private static List<String> listNamedDirectories(TableMetadata table) {
    Map<String, String> properties = new HashMap<>(table.properties());
    properties.put(TableRecord.LOCATION, table.location());
    return TableRecord.listDirectories(properties).stream()
        .map(TableDirectories::normalizeDirectory)
        .toList();
  }

  /** Returns {@code updated} with the directories of {@code base} that it would otherwise lose. */
  static TableMetadata keepFormerDirectories(@Nullable TableMetadata base, TableMetadata updated) {
    if (base == null) {
      return updated;
    }
    List<String> named = listNamedDirectories(updated);
    Map<String, String> additions = new HashMap<>();
    int index = 0;
    for (String directory : listDirectories(base)) {
      if (!isCovered(directory, named)) {
        while (updated.properties().containsKey(formatKey(index))) {
          index++;
        }
        additions.put(formatKey(index++), directory);
      }
    }
    return additions.isEmpty()
        ? updated
        : TableMetadata.buildFrom(updated).setProperties(additions).build();
  }

  private static String formatKey(int index) {
    return "willow.former." + index + ".location";
  }

  private static boolean isCovered(String directory, List<String> parents) {
    return parents.stream().anyMatch(parent -> (directory + "/").startsWith(parent + "/"));
  }

  private static String normalizeDirectory(String location) {
    return location
        .replaceFirst("^file:(//)?(?=/)", "")
        .replaceFirst("^s3[an]:", "s3:")
        .replaceFirst("/+$", "");
  }
}
