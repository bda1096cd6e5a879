package io.willow.plan.file;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a column or a part of one in a table's files, whatever it is called now.
 *
 * @param id the Parquet field id, or {@link #NO_ID}
 * @param names its names in files without field ids; new files use the first. If empty, such files
 *     have its current name
 * @param isRequired whether writing NULL is an error
 * @param children one for each child of the column's type
 */
public record FieldMapping(
    int id, List<String> names, boolean isRequired, List<FieldMapping> children) {
  public static final int NO_ID = -1;

  /** Separates the names of a struct and its field. A dot can be part of either name. */
  public static final String PATH_SEPARATOR = "\0";

  private static final FieldMapping UNMAPPED = new FieldMapping(NO_ID, List.of(), false, List.of());

  /**
   * Returns a mapping for each of {@code columns}, given one for each column of {@code table}. A
   * struct field, which a scan names by its path, gets paths as its names.
   */
  public static List<FieldMapping> selectColumns(
      Schema table, List<FieldMapping> mappings, Schema columns) {
    return columns.names().stream()
        .map(name -> requireNonNullElse(findPath(table, mappings, name), UNMAPPED))
        .toList();
  }

  private static @Nullable FieldMapping findPath(
      Schema schema, List<FieldMapping> mappings, String path) {
    if (schema.indexOf(path) >= 0) {
      return mappings.get(schema.indexOf(path));
    }
    for (int end = path.indexOf(PATH_SEPARATOR);
        end >= 0;
        end = path.indexOf(PATH_SEPARATOR, end + 1)) {
      int index = schema.indexOf(path.substring(0, end));
      if (index >= 0
          && findPath(
                  new Schema(schema.field(index).type().children()),
                  mappings.get(index).children,
                  path.substring(end + 1))
              instanceof FieldMapping child) {
        List<String> paths =
            mappings.get(index).names.stream()
                .flatMap(parent -> child.names.stream().map(name -> parent + PATH_SEPARATOR + name))
                .toList();
        return new FieldMapping(child.id, paths, child.isRequired, child.children);
      }
    }
    return null;
  }

  /** Returns the name of a scanned column or struct field as SQL spells it. */
  public static String formatPath(String path) {
    return path.replace(PATH_SEPARATOR, ".");
  }
}
