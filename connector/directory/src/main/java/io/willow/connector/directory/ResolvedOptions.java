package io.willow.connector.directory;

import io.willow.columnar.Schema;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import io.willow.format.SelfDescribingFormat;
import io.willow.spi.TableSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the options that refer to other files or prescribe the columns, such as Avro's schema.
 * Each job resolves them anew, so the results are not stored.
 */
final class ResolvedOptions {
  private ResolvedOptions() {}

  static FileOptions resolveOptions(FileOptions options, FileStore store) {
    return options.has(FileOptions.FORMAT)
            && options.getFileFormat() instanceof SelfDescribingFormat format
        ? ConcurrentIo.callUnchecked(() -> format.resolveOptions(options, store))
        : options;
  }

  /** Returns the options of written files, with the CHAR and VARCHAR types of the columns. */
  static FileOptions resolveWriteOptions(DirectoryDefinition table, FileStore store) {
    FileOptions.checkFormatSettings(table.properties());
    Map<String, String> stringTypes = new HashMap<>();
    for (String column : table.schema().names()) {
      if (table.properties().get(TableSpec.formatColumnProperty(column, "type"))
          instanceof String type) {
        stringTypes.put(column, type);
      }
    }
    FileOptions options = resolveOptions(table.options(), store);
    return options.isSelfDescribing() ? options.withStringTypes(stringTypes) : options;
  }

  /**
   * Returns {@code table} with the data columns that its {@code resolved} options prescribe, or
   * null.
   */
  static @Nullable DirectoryDefinition findStatedDefinition(
      DirectoryDefinition table, FileOptions resolved) {
    if (!(resolved.has(FileOptions.FORMAT)
        && resolved.getFileFormat() instanceof SelfDescribingFormat format
        && format.findStatedColumns(resolved, table.getDataColumns()) instanceof Schema stated)) {
      return null;
    }
    Schema partitions = new Schema(table.getPartitionFields());
    return table.withSchema(
        new Schema(
            Stream.concat(
                    stated.fields().stream().filter(field -> partitions.indexOf(field.name()) < 0),
                    partitions.fields().stream())
                .toList()));
  }
}
