package io.willow.format.column;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.FileMinimums;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a struct whose fields were decoded a few at a time. The encoding of a struct is the
 * concatenation of its fields' encodings, and so also of the encodings of such parts.
 */
public record StructPartsReader(DataType type, List<ColumnReader> parts) implements ColumnReader {
  /** A wide struct is buffered in parts of at least this many leaves. */
  private static final int MIN_PART_LEAVES = 8;

  /** The windows of this many parts fit in the workspace of a struct that has several. */
  private static final int MAX_EXTRA_PARTS = 256;

  /**
   * Divides each struct among {@code columns} into structs of consecutive fields, each with at
   * least one leaf of the file. Any other type is a single part.
   *
   * @param fileTypes the file's type of each column; null if the file lacks the column
   */
  public static List<List<DataType>> splitTypes(
      Schema columns, List<@Nullable DataType> fileTypes) {
    long leafCount =
        fileTypes.stream().filter(Objects::nonNull).mapToLong(StructPartsReader::countLeaves).sum();
    long partLeafCount = Math.max(MIN_PART_LEAVES, Math.ceilDiv(leafCount, MAX_EXTRA_PARTS));
    return IntStream.range(0, columns.size())
        .mapToObj(
            column -> splitType(columns.field(column).type(), fileTypes.get(column), partLeafCount))
        .toList();
  }

  private static long countLeaves(DataType type) {
    return FileMinimums.countLeaves(List.of(type));
  }

  private static List<DataType> splitType(
      DataType type, @Nullable DataType fileType, long partLeafCount) {
    if (type.kind() != TypeKind.STRUCT || fileType == null || !fileType.isNested()) {
      return List.of(type);
    }
    Schema fileFields = new Schema(fileType.children());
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
        leafCount += countLeaves(fileType.childType(fileIndex));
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
