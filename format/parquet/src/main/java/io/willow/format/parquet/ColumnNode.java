package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.format.TypeMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.Type;

/** A column of a Parquet file, or a part of one, without the wrapper groups of lists and maps. */
public sealed interface ColumnNode {
  String name();

  DataType type();

  /** Returns {@link io.willow.plan.file.FieldMapping#NO_ID} if the file has none. */
  int fieldId();

  ColumnNode withName(String newName);

  /** Returns the lowest definition level at which this node is not NULL. */
  int definitionLevel();

  Stream<Leaf> streamLeaves();

  default boolean isAlwaysNull() {
    return this instanceof Leaf leaf && leaf.representation() == Representation.ALWAYS_NULL;
  }

  /** Returns the type for {@link TypeMerger#mergeTypes}. */
  default DataType getMergeableType() {
    return isAlwaysNull() ? TypeMerger.UNKNOWN : type();
  }

  /** How stored values differ from the vector layout of their SQL type. */
  enum Representation {
    NATIVE,
    SIGNED_INT32,
    UNSIGNED_INT32,
    SIGNED_INT64,
    UNSIGNED_INT64,
    MILLISECONDS,
    INT32_MILLISECONDS,
    NANOSECONDS,
    INT96,
    FLOAT16,
    BIG_ENDIAN_DECIMAL,
    /** Arrow's null type, which is compatible with every SQL type. */
    ALWAYS_NULL
  }

  /**
   * A primitive column.
   *
   * @param index the position of its column chunk in each row group
   * @param storedWidth the bytes of one decoded value; a BYTE_ARRAY is decoded to a string view
   */
  record Leaf(
      String name,
      DataType type,
      int definitionLevel,
      int repetitionLevel,
      int index,
      Type storedType,
      int storedWidth,
      Representation representation,
      StoredCalendar calendar,
      int fieldId)
      implements ColumnNode {
    @Override
    public Leaf withName(String newName) {
      return new Leaf(
          newName,
          type,
          definitionLevel,
          repetitionLevel,
          index,
          storedType,
          storedWidth,
          representation,
          calendar,
          fieldId);
    }

    Leaf withSemantics(DataType newType, StoredCalendar newCalendar) {
      return new Leaf(
          name,
          newType,
          definitionLevel,
          repetitionLevel,
          index,
          storedType,
          storedWidth,
          representation,
          newCalendar,
          fieldId);
    }

    @Override
    public Stream<Leaf> streamLeaves() {
      return Stream.of(this);
    }
  }

  /**
   * A struct, array or map. An array or map is empty at {@code definitionLevel}.
   *
   * @param repetitionLevel the level that continues this array or map
   */
  record Group(
      String name,
      DataType type,
      int definitionLevel,
      int repetitionLevel,
      List<ColumnNode> children,
      int fieldId)
      implements ColumnNode {
    @Override
    public Group withName(String newName) {
      return new Group(newName, type, definitionLevel, repetitionLevel, children, fieldId);
    }

    Group withType(DataType newType) {
      return new Group(name, newType, definitionLevel, repetitionLevel, children, fieldId);
    }

    Group withChildren(List<ColumnNode> newChildren) {
      if (!type.isNested()) {
        return this;
      }
      List<Field> fields = new ArrayList<>();
      for (ColumnNode child : newChildren) {
        fields.add(new Field(type.children().get(fields.size()).name(), child.getMergeableType()));
      }
      return new Group(
          name,
          new DataType(type.kind(), 0, 0, fields),
          definitionLevel,
          repetitionLevel,
          newChildren,
          fieldId);
    }

    @Override
    public Stream<Leaf> streamLeaves() {
      return children.stream().flatMap(ColumnNode::streamLeaves);
    }
  }
}
