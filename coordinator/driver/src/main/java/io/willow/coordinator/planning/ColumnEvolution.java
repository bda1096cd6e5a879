package io.willow.coordinator.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.TableDefinition;
import io.willow.format.TypeMerger;
import io.willow.plan.file.FieldMapping;
import io.willow.spi.TableChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Changes the columns of a managed table. A column keeps its name in the files for life, and no
 * such name is used twice, so no change rewrites a file.
 */
final class ColumnEvolution {
  private final TableDefinition.Managed table;
  private final String nameSuffix;

  private record Columns(List<Field> fields, List<FieldMapping> mappings) {}

  /** {@code versionId} is that of the version that is changed. */
  ColumnEvolution(TableDefinition.Managed table, long versionId) {
    this.table = table;
    // The files may have dropped columns whose names are unknown here, so a search for an unused
    // name is impossible. The digest keeps the name from being one that a user chose.
    nameSuffix =
        "_"
            + UUID.nameUUIDFromBytes((versionId + " " + table.schema()).getBytes(UTF_8))
                .toString()
                .replace("-", "")
            + "_";
  }

  TableDefinition.Managed applyChanges(List<TableChange.ColumnChange> changes) {
    List<Field> fields = table.schema().fields();
    Columns columns =
        new Columns(fields, table.fields().isEmpty() ? createMappings(fields) : table.fields());
    for (int index = 0; index < changes.size(); index++) {
      TableChange.ColumnChange change = changes.get(index);
      if (!(change instanceof TableChange.AddColumn)
          && table.partitionColumns().stream()
              .anyMatch(change.path().getFirst()::equalsIgnoreCase)) {
        throw createError(change, "it is a partition column");
      }
      columns = applyChange(columns, change, 0, nameSuffix + index);
    }
    // Partition columns stay last.
    List<Field> changed = columns.fields();
    List<Integer> order =
        IntStream.range(0, changed.size())
            .boxed()
            .sorted(
                Comparator.comparing(
                    index -> table.partitionColumns().contains(changed.get(index).name())))
            .toList();
    return new TableDefinition.Managed(
        new Schema(order.stream().map(changed::get).toList()),
        table.partitionColumns(),
        order.stream().map(columns.mappings()::get).toList(),
        table.properties());
  }

  private static List<FieldMapping> createMappings(List<Field> fields) {
    return fields.stream().map(field -> createMapping(field.name(), field.type())).toList();
  }

  private static FieldMapping createMapping(String name, DataType type) {
    return new FieldMapping(
        FieldMapping.NO_ID, List.of(name), false, createMappings(type.children()));
  }

  private static Columns applyChange(
      Columns columns, TableChange.ColumnChange change, int depth, String suffix) {
    List<Field> fields = new ArrayList<>(columns.fields());
    List<FieldMapping> mappings = new ArrayList<>(columns.mappings());
    String name = change.path().get(depth);
    int index = new Schema(fields).indexOf(name);
    boolean isLast = depth == change.path().size() - 1;
    if (isLast && change instanceof TableChange.AddColumn add) {
      checkUnused(fields, name, -1, change);
      fields.add(new Field(name, add.type()));
      mappings.add(createMapping(name + suffix, add.type()));
      return new Columns(fields, mappings);
    }
    if (index < 0) {
      throw createError(change, name + " is not among " + new Schema(fields).names());
    }
    Field field = fields.get(index);
    if (!isLast) {
      if (!field.type().isNested()
          || (field.type().kind() != TypeKind.STRUCT
              && depth == change.path().size() - 2
              && !(change instanceof TableChange.WidenColumn))) {
        throw createError(change, name + " is not a struct");
      }
      if (field.type().kind() == TypeKind.MAP
          && change instanceof TableChange.DropColumn
          && new Schema(field.type().children()).indexOf(change.path().get(depth + 1)) == 0) {
        throw createError(change, "the keys of the map " + name + " could become equal");
      }
      FieldMapping mapping = mappings.get(index);
      Columns children =
          applyChange(
              new Columns(field.type().children(), mapping.children()), change, depth + 1, suffix);
      fields.set(
          index,
          new Field(field.name(), new DataType(field.type().kind(), 0, 0, children.fields())));
      mappings.set(
          index, new FieldMapping(mapping.id(), mapping.names(), false, children.mappings()));
    } else if (change instanceof TableChange.RenameColumn rename) {
      checkUnused(fields, rename.name(), index, change);
      fields.set(index, new Field(rename.name(), field.type()));
    } else if (change instanceof TableChange.WidenColumn widen) {
      if (!isLosslessWidening(field.type(), widen.type())) {
        throw createError(change, field.type() + " cannot be widened to " + widen.type());
      }
      fields.set(index, new Field(field.name(), widen.type()));
    } else if (change instanceof TableChange.MoveColumn(_, String after)) {
      fields.remove(index);
      int position = after == null ? 0 : new Schema(fields).indexOf(after) + 1;
      if (after != null && position == 0) {
        throw createError(change, after + " is not among " + new Schema(fields).names());
      }
      fields.add(position, field);
      mappings.add(position, mappings.remove(index));
    } else if (fields.size() == 1) {
      throw createError(change, "it is the only one");
    } else {
      fields.remove(index);
      mappings.remove(index);
    }
    return new Columns(fields, mappings);
  }

  private static boolean isLosslessWidening(DataType source, DataType target) {
    return source.equals(target)
        || (source.isNumeric()
            && source.isFloatingPoint() == target.isFloatingPoint()
            && target.equals(TypeMerger.mergeTypes(source, target)));
  }

  private static void checkUnused(
      List<Field> fields, String name, int ownIndex, TableChange.ColumnChange change) {
    int index = new Schema(fields).indexOf(name);
    if (index >= 0 && index != ownIndex) {
      throw createError(change, name + " already exists");
    }
  }

  private static WillowException createError(TableChange.ColumnChange change, String reason) {
    return new WillowException(
        ErrorCode.INVALID_QUERY,
        "Cannot change column " + String.join(".", change.path()) + ": " + reason);
  }
}
