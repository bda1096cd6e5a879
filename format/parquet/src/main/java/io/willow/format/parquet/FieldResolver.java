package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives a file's columns the names that they have in the table now. */
public final class FieldResolver {
  private final boolean hasIds;

  private FieldResolver(boolean hasIds) {
    this.hasIds = hasIds;
  }

  /** Returns the file's counterpart of each of {@code columns} that has one. */
  public static List<ColumnNode> resolveColumns(
      FileFormat format, Schema columns, List<ColumnNode> fileColumns) {
    if (!(format instanceof FileFormat.MappedParquet mapped)) {
      return fileColumns;
    }
    boolean hasIds = fileColumns.stream().anyMatch(node -> node.fieldId() != FieldMapping.NO_ID);
    return new FieldResolver(hasIds).resolveFields(columns.fields(), mapped.columns(), fileColumns);
  }

  private List<ColumnNode> resolveFields(
      List<Field> fields, List<FieldMapping> mappings, List<ColumnNode> nodes) {
    Map<Object, ColumnNode> index = new HashMap<>();
    indexNodes(nodes, "", index);
    List<ColumnNode> resolved = new ArrayList<>();
    for (int position = 0; position < fields.size(); position++) {
      Field field = fields.get(position);
      FieldMapping mapping = mappings.get(position);
      ColumnNode node = hasIds ? index.get(mapping.id()) : findByName(index, field, mapping);
      if (node != null) {
        resolved.add(renameNode(node, field, mapping));
      }
    }
    return resolved;
  }

  private static @Nullable ColumnNode findByName(
      Map<Object, ColumnNode> index, Field field, FieldMapping mapping) {
    return (mapping.names().isEmpty() ? List.of(field.name()) : mapping.names())
        .stream()
            .map(name -> index.get(name.toLowerCase(Locale.ROOT)))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Indexes columns and the fields of structs, by id or by lower-case path. */
  private void indexNodes(List<ColumnNode> nodes, String prefix, Map<Object, ColumnNode> index) {
    for (ColumnNode node : nodes) {
      String path = hasIds ? "" : prefix + node.name().toLowerCase(Locale.ROOT);
      if (!hasIds || node.fieldId() != FieldMapping.NO_ID) {
        index.put(hasIds ? node.fieldId() : path, node);
      }
      if (node instanceof Group group && group.type().kind() == TypeKind.STRUCT) {
        indexNodes(group.children(), path + FieldMapping.PATH_SEPARATOR, index);
      }
    }
  }

  private ColumnNode renameNode(ColumnNode node, Field field, FieldMapping mapping) {
    // Iceberg prescribes the calendar, so the session's rebase mode does not apply.
    if (mapping.id() != FieldMapping.NO_ID
        && node instanceof ColumnNode.Leaf leaf
        && leaf.calendar().mode() == null) {
      return leaf.withSemantics(leaf.type(), StoredCalendar.PROLEPTIC).withName(field.name());
    }
    if (!(node instanceof Group group) || group.type().kind() != field.type().kind()) {
      return node.withName(field.name());
    }
    List<Field> fields = field.type().children();
    List<ColumnNode> children =
        group.type().kind() == TypeKind.STRUCT
            ? resolveFields(fields, mapping.children(), group.children())
            : IntStream.range(0, fields.size())
                .mapToObj(
                    index ->
                        renameNode(
                            group.children().get(index),
                            fields.get(index),
                            mapping.children().get(index)))
                .toList();
    List<Field> types =
        children.stream().map(child -> new Field(child.name(), child.getMergeableType())).toList();
    return new Group(
        field.name(),
        new DataType(group.type().kind(), 0, 0, types),
        group.definitionLevel(),
        group.repetitionLevel(),
        // Without any remaining field, a dropped one still tells where the struct is NULL.
        children.isEmpty() ? group.children().subList(0, 1) : children,
        group.fieldId());
  }
}
