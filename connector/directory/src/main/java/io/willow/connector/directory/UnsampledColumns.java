package io.willow.connector.directory;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.format.FileOptions;
import io.willow.format.TableFile;
import io.willow.format.TypeMerger;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SchemaMerger;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of an attached Parquet table from dropping columns that no sampled file has. */
final class UnsampledColumns {
  private UnsampledColumns() {}

  /** Fails at a file with such a column, if {@code scannedColumns} are all of the table's. */
  static Stream<TableFile> checkFiles(
      Stream<TableFile> files,
      DirectoryDefinition table,
      Schema scannedColumns,
      FileCatalog catalog) {
    FileOptions options = table.options();
    if (options.isSparkDialect()
        || options.has("unknown-keys")
        || table.hasFixedColumns()
        || !Set.copyOf(scannedColumns.names()).containsAll(table.getDataColumns().names())) {
      return files;
    }
    return ConcurrentIo.map(
        files,
        file -> {
          Schema fileSchema = catalog.inspectFile(file.file(), options).schema();
          if (options.getFileFormat().lacksNames(fileSchema)) {
            fileSchema = SchemaMerger.applyNames(fileSchema, table.getDataColumns());
          }
          if (findUnknownField(table.schema(), fileSchema) instanceof String path) {
            throw new WillowException(
                ErrorCode.SCHEMA_MISMATCH,
                "%s has the column %s, which the sampled files lack; attach or import the table with option sample=all or unknown-keys=ignore"
                    .formatted(file.file().location(), path));
          }
          return file;
        });
  }

  private static @Nullable String findUnknownField(Schema known, Schema actual) {
    if (known.equals(actual)) {
      return null;
    }
    for (Field field : actual.fields()) {
      int index = known.indexOf(field.name());
      if (field.type().equals(TypeMerger.UNKNOWN)) {
        continue;
      } else if (index < 0) {
        return field.name();
      }
      DataType type = known.field(index).type();
      if (type.kind() == field.type().kind()
          && findUnknownField(new Schema(type.children()), new Schema(field.type().children()))
              instanceof String path) {
        return field.name() + "." + path;
      }
    }
    return null;
  }
}
