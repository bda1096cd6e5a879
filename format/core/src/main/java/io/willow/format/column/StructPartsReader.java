package io.willow.format.column;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Schema;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.format.MalformedDataException;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.FileMinimums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a nested column whose leaves were decoded a few at a time. Each part has the column's nulls
 * and lengths, but only some consecutive fields of its structs.
 */
public final class StructPartsReader implements ColumnReader {
  /** A wide struct is buffered in parts of at least this many leaves. */
  private static final int MIN_PART_LEAVES = 8;

  /** The windows of this many parts fit in the workspace of a struct that has several. */
  private static final int MAX_EXTRA_PARTS = 256;

  /** A node of the column's type, and the indexes of the parts that contain it. */
  private record Node(DataType type, int[] partIndexes, List<Node> children) {}

  private final List<ColumnReader> parts;
  private final Node root;

  /** The address of the next element in each part's value. */
  private final long[] positions;

  private final long[] ends;
  private long target;

  StructPartsReader(DataType type, List<DataType> partTypes, List<ColumnReader> parts) {
    this.parts = parts;
    positions = new long[parts.size()];
    ends = new long[parts.size()];
    SortedMap<Integer, DataType> typesByPart = new TreeMap<>();
    partTypes.forEach(partType -> typesByPart.put(typesByPart.size(), partType));
    root = createNode(type, typesByPart);
  }

  private static Node createNode(DataType type, SortedMap<Integer, DataType> typesByPart) {
    List<Node> children = new ArrayList<>();
    if (typesByPart.size() > 1) {
      Map<String, SortedMap<Integer, DataType>> typesByChild = new HashMap<>();
      typesByPart.forEach(
          (part, partType) -> {
            for (Field child : partType.children()) {
              typesByChild
                  .computeIfAbsent(child.name(), _ -> new TreeMap<>())
                  .put(part, child.type());
            }
          });
      for (Field child : type.children()) {
        children.add(createNode(child.type(), requireNonNull(typesByChild.get(child.name()))));
      }
    }
    // Every part has all of a map's key.
    boolean isDivided = !type.equals(typesByPart.firstEntry().getValue());
    return new Node(
        type,
        typesByPart.keySet().stream().mapToInt(Integer::intValue).toArray(),
        isDivided ? children : List.of());
  }

  /**
   * Divides the structs at any depth of {@code columns} into structs of consecutive fields, each
   * with at least one leaf of the file. A column without a wide struct is a single part.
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
    if (!type.isNested() || fileType == null || fileType.kind() != type.kind()) {
      return List.of(type);
    }
    if (type.kind() != TypeKind.STRUCT) {
      Field value = type.children().getLast();
      return splitType(value.type(), fileType.children().getLast().type(), partLeafCount).stream()
          .map(
              part -> {
                List<Field> children = new ArrayList<>(type.children());
                children.set(children.size() - 1, new Field(value.name(), part));
                return new DataType(type.kind(), 0, 0, children);
              })
          .toList();
    }
    Schema fileFields = new Schema(fileType.children());
    List<DataType> types = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    long leafCount = 0;
    for (Field field : type.children()) {
      int fileIndex = fileFields.indexOf(field.name());
      if (fileIndex < 0) {
        fields.add(field);
        continue;
      }
      DataType fieldFileType = fileType.childType(fileIndex);
      List<DataType> fieldParts = splitType(field.type(), fieldFileType, partLeafCount);
      for (DataType part : fieldParts) {
        if (leafCount >= partLeafCount) {
          types.add(DataType.struct(fields));
          fields = new ArrayList<>();
          leafCount = 0;
        }
        leafCount += fieldParts.size() > 1 ? partLeafCount : countLeaves(fieldFileType);
        fields.add(new Field(field.name(), part));
      }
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
    Vector result = Vector.allocateNullable(root.type, rowCount, scratch);
    for (int row = 0; row < rowCount; row++) {
      if (vectors.getFirst().isNull(row)) {
        Validity.setNull(result.validity(), row);
      } else {
        mergeValues(vectors, row, result.valueAddress(row), scratch);
      }
    }
    return result;
  }

  private void mergeValues(List<Vector> vectors, int row, long view, Scratch scratch) {
    long maxLength = 0;
    for (int part = 0; part < positions.length; part++) {
      positions[part] = StringView.dataAddress(vectors.get(part).valueAddress(row));
      ends[part] = positions[part] + StringView.length(vectors.get(part).valueAddress(row));
      maxLength += ends[part] - positions[part];
    }
    long data = scratch.allocate(maxLength);
    target = data;
    while (peekTag(0) != NestedEncoding.END) {
      root.children.forEach(this::mergeElement);
    }
    checkElement(Arrays.equals(positions, ends));
    StringView.set(view, data, (int) (target - data));
  }

  private void mergeElement(Node node) {
    int first = node.partIndexes[0];
    if (node.children.isEmpty()) {
      long start = positions[first];
      for (int part : node.partIndexes) {
        checkElement(peekTag(part) != NestedEncoding.END);
        positions[part] = NestedEncoding.skipElement(node.type, positions[part]);
      }
      NativeMemory.copy(start, target, positions[first] - start);
      target += positions[first] - start;
      return;
    }
    checkElement(peekTag(first) != NestedEncoding.END);
    if (copyTag(node) != NestedEncoding.NULL) {
      while (peekTag(first) != NestedEncoding.END) {
        node.children.forEach(this::mergeElement);
      }
      var _ = copyTag(node);
    }
  }

  /** Copies the byte that all parts of {@code node} have next. */
  private byte copyTag(Node node) {
    byte tag = peekTag(node.partIndexes[0]);
    for (int part : node.partIndexes) {
      checkElement(peekTag(part) == tag);
      positions[part]++;
    }
    NativeMemory.putByte(target++, tag);
    return tag;
  }

  /** A top-level value has no terminator of its own. */
  private byte peekTag(int part) {
    return positions[part] < ends[part]
        ? NativeMemory.getByte(positions[part])
        : NestedEncoding.END;
  }

  private static void checkElement(boolean isConsistent) {
    if (!isConsistent) {
      throw new MalformedDataException("the fields of a nested column disagree on its elements");
    }
  }
}
