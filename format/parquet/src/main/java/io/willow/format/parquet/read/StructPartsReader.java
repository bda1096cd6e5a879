package io.willow.format.parquet.read;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a struct whose fields were decoded a few at a time. The encoding of a struct is the
 * concatenation of its fields' encodings, and so also of the encodings of such parts.
 */
record StructPartsReader(DataType type, List<ColumnReader> parts) implements ColumnReader {
  /**
   * Divides a struct into structs of consecutive fields, each with about {@code partLeafCount} and
   * at least one of the leaves of {@code node}. Any other type is a single part.
   */
  static List<DataType> splitType(DataType type, @Nullable ColumnNode node, long partLeafCount) {
    if (type.kind() != TypeKind.STRUCT || !(node instanceof Group group)) {
      return List.of(type);
    }
    Schema fileFields = new Schema(group.type().children());
    List<DataType> types = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    long leafCount = 0;
    for (Field field : type.children()) {
      int fileIndex = fileFields.indexOf(field.name());
      if (fileIndex >= 0) {
        if (leafCount >= partLeafCount) {
          types.add(DataType.struct(fields));
          fields = new ArrayList<>();
          leafCount = 0;
        }
        leafCount += group.children().get(fileIndex).streamLeaves().count();
      }
      fields.add(field);
    }
    types.add(DataType.struct(fields));
    return types;
  }

  @Override
  public void skip(long rowCount) {
    parts.forEach(part -> part.skip(rowCount));
  }

  @Override
  public int prepare(int maxRows, Scratch scratch) {
    int rowCount = maxRows;
    for (ColumnReader part : parts) {
      rowCount = part.prepare(rowCount, scratch);
    }
    return rowCount;
  }

  @Override
  public Vector read(int rowCount, Scratch scratch) {
    List<Vector> vectors = parts.stream().map(part -> part.read(rowCount, scratch)).toList();
    Vector result = Vector.allocateNullable(type, rowCount, scratch);
    for (int row = 0; row < rowCount; row++) {
      if (vectors.getFirst().isNull(row)) {
        Validity.setNull(result.validity(), row);
      } else {
        concatenateValues(vectors, row, result.valueAddress(row), scratch);
      }
    }
    return result;
  }

  private static void concatenateValues(List<Vector> vectors, int row, long view, Scratch scratch) {
    int length = 0;
    for (Vector vector : vectors) {
      length += StringView.length(vector.valueAddress(row));
    }
    long data = scratch.allocate(length);
    long position = data;
    for (Vector vector : vectors) {
      long part = vector.valueAddress(row);
      NativeMemory.copy(StringView.dataAddress(part), position, StringView.length(part));
      position += StringView.length(part);
    }
    StringView.set(view, data, length);
  }
}
