package io.willow.connect.plan;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.plan.file.TableOptions;
import io.willow.plan.function.TypeCoercion;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.FileTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gives the paths of one reader one schema, as if it had been inferred from all their files. */
record MultiplePaths(FrameBinder binder) {
  /** See {@link TableOptions#MARKS_UNKNOWN_TYPES}. */
  private static final DataType UNKNOWN_TEXT_TYPE = DataType.BINARY;

  /** Returns a frame for each of {@code tables}, which are all files if there are several. */
  List<Frame> bindPaths(List<RelationNode> tables) {
    List<Frame> frames = Lists.map(tables, table -> binder.bindRelation(table));
    List<List<Field>> schemas = frames.stream().map(Frame::listFields).distinct().toList();
    if (schemas.size() == 1) {
      return frames;
    }
    String format = ((FileTable) tables.getFirst()).files().format();
    if (isText(format)) {
      schemas =
          Lists.map(
              tables,
              table ->
                  binder
                      .bindRelation(
                          Sources.addOption(
                              (FileTable) table, TableOptions.MARKS_UNKNOWN_TYPES, "true"))
                      .listFields());
    }
    DataType row =
        DataType.struct(
            schemas.stream()
                .reduce((left, right) -> mergeFields(left, right, format))
                .orElseThrow());
    Schema merged = new Schema((isText(format) ? resolveUnknownTypes(row) : row).children());
    // Casting a path's own types instead would lose the text of its values, such as that of 007.
    return Lists.map(
        tables, table -> binder.bindRelation(declareSchema((FileTable) table, merged)));
  }

  private static boolean isText(String format) {
    return format.equals("csv") || format.equals("json");
  }

  private static DataType resolveUnknownTypes(DataType type) {
    return type.equals(UNKNOWN_TEXT_TYPE)
        ? DataType.VARCHAR
        : new DataType(
            type.kind(),
            type.precision(),
            type.scale(),
            Lists.map(
                type.children(),
                child -> new Field(child.name(), resolveUnknownTypes(child.type()))));
  }

  private static FileTable declareSchema(FileTable table, Schema schema) {
    TableSpec files = table.files();
    return new FileTable(
        table.span(),
        new TableSpec(
            schema, List.of(), files.format(), files.location(), files.properties(), false));
  }

  private static List<Field> mergeFields(List<Field> left, List<Field> right, String format) {
    Schema leftFields = new Schema(left);
    Schema rightFields = new Schema(right);
    if (format.equals("csv") && !leftFields.names().equals(rightFields.names())) {
      throw PlanErrors.createInvalid(
          "The CSV paths have different columns: %s and %s. Pass a schema, or read them separately and use unionByName"
              .formatted(leftFields.names(), rightFields.names()));
    }
    List<Field> merged = new ArrayList<>();
    for (Field field : left) {
      int index = rightFields.indexOf(field.name());
      merged.add(
          index < 0
              ? field
              : new Field(field.name(), mergeTypes(field, right.get(index).type(), format)));
    }
    merged.addAll(Lists.filter(right, field -> leftFields.indexOf(field.name()) < 0));
    if (format.equals("json")) {
      merged.sort(Comparator.comparing(Field::name));
    }
    return merged;
  }

  private static DataType mergeTypes(Field field, DataType right, String format) {
    DataType left = field.type();
    if (isText(format) && (left.equals(UNKNOWN_TEXT_TYPE) || right.equals(UNKNOWN_TEXT_TYPE))) {
      return left.equals(UNKNOWN_TEXT_TYPE) ? right : left;
    }
    if (left.equals(right)
        || (left.isNumeric() && right.isNumeric())
        || (left.isDatetime() && right.isDatetime())) {
      return TypeCoercion.findCommonType(left, right).orElseThrow();
    }
    if (left.kind() == TypeKind.STRUCT && right.kind() == TypeKind.STRUCT) {
      return DataType.struct(mergeFields(left.children(), right.children(), format));
    }
    if (left.kind() == TypeKind.ARRAY && right.kind() == TypeKind.ARRAY) {
      return DataType.array(
          mergeTypes(new Field(field.name(), left.elementType()), right.elementType(), format));
    }
    if (!isText(format)) {
      throw PlanErrors.createInvalid(
          "Column %s has the type %s in one path and %s in another"
              .formatted(field.name(), left, right));
    }
    return DataType.VARCHAR;
  }
}
