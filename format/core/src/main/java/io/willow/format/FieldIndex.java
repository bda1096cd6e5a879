package io.willow.format;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FieldMapping;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the fields of a file or of one of its structs by name, ignoring case. */
public final class FieldIndex {
  private static final int AMBIGUOUS = -2;

  private final Map<String, Integer> indexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final DataFile file;

  public FieldIndex(List<String> names, DataFile file) {
    this.file = file;
    for (int index = 0; index < names.size(); index++) {
      indexes.merge(names.get(index), index, (_, _) -> AMBIGUOUS);
    }
  }

  /** Returns -1 if no field has {@code name}, and throws if several do. */
  public int findField(String name) {
    int index = indexes.getOrDefault(name, -1);
    if (index == AMBIGUOUS) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s has several columns whose name is %s, ignoring case"
              .formatted(file.location(), name));
    }
    return index;
  }

  public static WillowException newTypeError(Field column, DataType fileType, DataFile file) {
    return new WillowException(
        ErrorCode.SCHEMA_MISMATCH,
        "Column %s is %s in %s, but %s in the table"
            .formatted(
                FieldMapping.formatPath(column.name()), fileType, file.location(), column.type()));
  }
}
