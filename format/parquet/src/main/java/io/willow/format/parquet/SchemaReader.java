package io.willow.format.parquet;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.format.MalformedDataException;
import io.willow.format.parquet.ColumnNode.Group;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;

/**
 * Builds column trees from a footer's flattened schema, following the backward-compatibility rules
 * for lists and maps in Parquet's LogicalTypes.md.
 */
public final class SchemaReader {
  private static final int MAX_DEPTH = 100;

  private record Tree(SchemaElement element, List<Tree> children) {}

  private int leafCount;

  private SchemaReader() {}

  public static List<ColumnNode> readColumns(List<SchemaElement> elements) {
    return new SchemaReader().convertFields(readTree(elements.iterator(), 0), 0, 0);
  }

  private static Tree readTree(Iterator<SchemaElement> elements, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("the schema is nested deeper than " + MAX_DEPTH + " levels");
    }
    if (!elements.hasNext()) {
      throw new MalformedDataException("the schema has fewer elements than its groups declare");
    }
    SchemaElement element = elements.next();
    List<Tree> children = new ArrayList<>();
    for (int index = 0; index < element.getNum_children(); index++) {
      children.add(readTree(elements, depth + 1));
    }
    return new Tree(element, children);
  }

  private List<ColumnNode> convertFields(Tree group, int definition, int repetition) {
    List<ColumnNode> fields = new ArrayList<>();
    for (Tree child : group.children) {
      fields.add(convertField(child, definition, repetition));
    }
    return fields;
  }

  /** The levels are those of the field's parent. */
  private ColumnNode convertField(Tree tree, int definition, int repetition) {
    if (tree.element.getRepetition_type() == REPEATED) {
      ColumnNode element = convertValue(tree, definition + 1, repetition + 1);
      return newArray(tree, definition, repetition, element);
    }
    boolean isOptional = tree.element.getRepetition_type() == OPTIONAL;
    return convertValue(tree, isOptional ? definition + 1 : definition, repetition);
  }

  /** The levels already include the repetition type of {@code tree}. */
  private ColumnNode convertValue(Tree tree, int definition, int repetition) {
    SchemaElement element = tree.element;
    String name = element.getName();
    if (tree.children.isEmpty()) {
      return LeafTypes.newLeaf(element, definition, repetition, leafCount++);
    }
    Tree entry = tree.children.getFirst();
    ConvertedType annotation = LeafTypes.getAnnotation(element);
    boolean isMap = annotation == ConvertedType.MAP || annotation == ConvertedType.MAP_KEY_VALUE;
    boolean isCollection =
        (isMap || annotation == ConvertedType.LIST)
            && tree.children.size() == 1
            && entry.element.getRepetition_type() == REPEATED;
    if (!isCollection) {
      List<ColumnNode> children = convertFields(tree, definition, repetition);
      List<Field> fields =
          children.stream()
              .map(child -> new Field(child.name(), child.getMergeableType()))
              .toList();
      Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      for (Field field : fields) {
        if (!names.add(field.name())) {
          throw new WillowException(
              ErrorCode.SCHEMA_MISMATCH,
              "Struct "
                  + name
                  + " has two fields named "
                  + field.name()
                  + "; names are case-insensitive");
        }
      }
      boolean isVariant = element.isSetLogicalType() && element.getLogicalType().isSetVARIANT();
      DataType type = isVariant ? DataType.unreadable("VARIANT") : DataType.struct(fields);
      return new Group(name, type, definition, repetition, children, LeafTypes.getFieldId(element));
    }
    if (isMap && entry.children.size() == 2) {
      List<ColumnNode> children = convertFields(entry, definition + 1, repetition + 1);
      DataType type =
          DataType.map(children.get(0).getMergeableType(), children.get(1).getMergeableType());
      return new Group(
          name, type, definition, repetition + 1, children, LeafTypes.getFieldId(element));
    }
    String entryName = entry.element.getName();
    boolean isThreeLevel =
        entry.children.size() == 1
            && entry.children.getFirst().element.getRepetition_type() != REPEATED
            && !entryName.equals("array")
            && !entryName.equals(name + "_tuple");
    ColumnNode child =
        isThreeLevel
            ? convertField(entry.children.getFirst(), definition + 1, repetition + 1)
            : convertValue(entry, definition + 1, repetition + 1);
    return newArray(tree, definition, repetition, child);
  }

  private static Group newArray(Tree tree, int definition, int repetition, ColumnNode element) {
    DataType type = DataType.array(element.getMergeableType());
    return new Group(
        tree.element.getName(),
        type,
        definition,
        repetition + 1,
        List.of(element),
        LeafTypes.getFieldId(tree.element));
  }
}
