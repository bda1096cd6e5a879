package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Reorders the entries of maps and the fields of structs, at any depth. */
public final class NestedReordering {
  private NestedReordering() {}

  /** Orders the entries of each map in {@code value} by key. */
  static Expression sortMapEntries(Expression value) {
    if (!containsMap(value.type())) {
      return value;
    }
    return switch (value.type().kind()) {
      case ARRAY ->
          HigherOrderFunctions.createTransform(
              value, 0, parameters -> sortMapEntries(parameters.getLast()));
      case MAP ->
          NestedValues.createMapFromEntries(
              createCall(
                  ScalarFunction.SORT_ARRAY,
                  HigherOrderFunctions.createTransform(
                      value,
                      0,
                      parameters ->
                          NestedValues.createStruct(
                              List.of("key", "value"),
                              Lists.map(
                                  parameters.subList(1, 3), NestedReordering::sortMapEntries)))));
      default ->
          replaceFields(
              value, value.type(), index -> sortMapEntries(NestedValues.getField(value, index)));
    };
  }

  private static boolean containsMap(DataType type) {
    return type.kind() == TypeKind.MAP
        || type.children().stream().anyMatch(child -> containsMap(child.type()));
  }

  /**
   * Reorders each struct in {@code value} that has the field names of its part of {@code target}.
   */
  public static Expression reorderFields(Expression value, DataType target) {
    DataType type = value.type();
    if (!hasReorderedFields(type, target)) {
      return value;
    }
    List<Integer> sourceIndexes = listSourceIndexes(type, target);
    IntFunction<Expression> reorderChild =
        child ->
            HigherOrderFunctions.createTransform(
                requireValue(value),
                0,
                parameters -> reorderFields(parameters.get(child + 1), target.childType(child)));
    return switch (type.kind()) {
      case ARRAY -> reorderChild.apply(0);
      case MAP ->
          createCall(ScalarFunction.MAP_FROM_ARRAYS, reorderChild.apply(0), reorderChild.apply(1));
      default ->
          replaceFields(
              value,
              target,
              index ->
                  reorderFields(
                      NestedValues.getField(value, sourceIndexes.get(index)),
                      target.childType(index)));
    };
  }

  /**
   * Gives a struct, and the structs among its fields, the field names of {@code target} by
   * position.
   */
  public static Expression renameFields(Expression value, DataType target) {
    DataType type = renameFields(value.type(), target);
    return type.equals(value.type()) ? value : Expressions.createCast(value, type);
  }

  private static DataType renameFields(DataType source, DataType target) {
    if (source.kind() != TypeKind.STRUCT
        || source.equals(DataType.VOID)
        || target.kind() != TypeKind.STRUCT
        || source.children().size() != target.children().size()) {
      return source;
    }
    return DataType.struct(
        IntStream.range(0, source.children().size())
            .mapToObj(
                index ->
                    new Field(
                        target.children().get(index).name(),
                        renameFields(source.childType(index), target.childType(index))))
            .toList());
  }

  /** Returns {@code struct} without the field at {@code path}. */
  static Expression removeField(Expression struct, List<String> path) {
    List<Field> fields = struct.type().children();
    int index = new Schema(fields).indexOf(path.getFirst());
    if (struct.type().kind() != TypeKind.STRUCT || index < 0) {
      throw Errors.createInvalid(struct.type() + " has no field " + path.getFirst());
    }
    // As in Spark, a NULL struct becomes a struct of NULLs.
    List<String> names = new ArrayList<>(Lists.map(fields, Field::name));
    List<Expression> values = new ArrayList<>(NestedValues.listFields(struct));
    if (path.size() > 1) {
      values.set(index, removeField(values.get(index), path.subList(1, path.size())));
    } else {
      names.remove(index);
      values.remove(index);
    }
    return NestedValues.createStruct(names, values);
  }

  private static boolean hasReorderedFields(DataType source, DataType target) {
    if (source.kind() != target.kind() || source.children().size() != target.children().size()) {
      return false;
    }
    List<Integer> sourceIndexes = listSourceIndexes(source, target);
    return IntStream.range(0, sourceIndexes.size())
        .anyMatch(
            index ->
                sourceIndexes.get(index) != index
                    || hasReorderedFields(source.childType(index), target.childType(index)));
  }

  /** Fields with other names are matched by position. */
  private static List<Integer> listSourceIndexes(DataType source, DataType target) {
    Schema fields = new Schema(source.children());
    List<Integer> indexes = Lists.map(target.children(), field -> fields.indexOf(field.name()));
    return indexes.contains(-1) ? IntStream.range(0, indexes.size()).boxed().toList() : indexes;
  }

  /**
   * Returns NULL where {@code struct} is, and else a struct with the field names of {@code type}.
   */
  static Expression replaceFields(
      Expression struct, DataType type, IntFunction<Expression> fields) {
    return createCall(
        ScalarFunction.NVL2,
        struct,
        NestedValues.createStruct(
            Lists.map(type.children(), Field::name),
            IntStream.range(0, type.children().size()).mapToObj(fields).toList()),
        Expressions.UNTYPED_NULL);
  }
}
