package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.file.RangeTable;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.CatalogEntry;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Binds the functions that produce rows, such as {@code explode} and {@code range}. */
public final class Generators {
  private static final int MAX_ARGUMENTS = 10_000;

  private static final long MAX_RANGE_ROWS = 1L << 50;

  private static final Pattern NAME =
      Pattern.compile("stack|json_tuple|(inline|(pos)?explode)(_outer)?");

  private Generators() {}

  public static boolean isGenerator(ExpressionNode node) {
    return node instanceof FunctionCall call && isGeneratorName(call.name());
  }

  static boolean isGeneratorName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Extends the binder's relation, and returns it with only the generated columns named. */
  static BoundQuery bindGenerator(FunctionCall call, ExpressionBinder binder) {
    if (UserFunctions.bindTableCall(call, binder) instanceof UserFunctions.GeneratedRows rows) {
      return assignColumns(explodeStructs(rows.array(), rows.isOuter(), binder), binder);
    }
    String name = call.name().replace("_outer", "");
    boolean outer = call.name().endsWith("_outer");
    List<Expression> arguments = Lists.map(call.arguments(), binder::bindExpression);
    List<NamedColumn> values =
        switch (name) {
          case "range" -> {
            // The fourth argument is Spark's partition count.
            Errors.checkArgumentCount(name, arguments, 1, 4);
            yield List.of(
                new NamedColumn(
                    "",
                    "id",
                    bindRange(Lists.map(arguments, FunctionCalls::requireConstantLong), binder)));
          }
          case "explode", "posexplode" -> {
            Errors.checkArgumentCount(name, arguments, 1, 1);
            List<ColumnReference> outputs = appendExplode(arguments.getFirst(), outer, binder);
            List<String> names =
                outputs.size() == 2 ? List.of("pos", "col") : List.of("pos", "key", "value");
            yield nameValues(outputs, names::get)
                .subList(name.equals("explode") ? 1 : 0, names.size());
          }
          case "inline" -> {
            Errors.checkArgumentCount(name, arguments, 1, 1);
            yield explodeStructs(arguments.getFirst(), outer, binder);
          }
          case "stack" -> explodeStructs(stackRows(arguments), outer, binder);
          case "json_tuple" -> extractJsonFields(arguments, binder);
          default -> throw Errors.createUnsupported("The table function " + name);
        };
    return assignColumns(values, binder);
  }

  private static BoundQuery assignColumns(List<NamedColumn> values, ExpressionBinder binder) {
    List<NamedColumn> columns =
        Lists.map(
            values, value -> new NamedColumn("", value.name(), binder.assignColumn(value.value())));
    return new BoundQuery(binder.getRelation(), columns);
  }

  private static List<NamedColumn> nameValues(
      List<? extends Expression> values, IntFunction<String> names) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> new NamedColumn("", names.apply(index), values.get(index)))
        .toList();
  }

  private static List<NamedColumn> explodeStructs(
      Expression array, boolean outer, ExpressionBinder binder) {
    NestedValues.requireKind("inline", array, TypeKind.ARRAY);
    Expression struct = appendExplode(array, outer, binder).getLast();
    NestedValues.requireKind("An element of inline", struct, TypeKind.STRUCT);
    return nameValues(
        NestedValues.listFields(struct), index -> struct.type().children().get(index).name());
  }

  /** Arranges the values after the row count in an array of structs, padded with NULLs. */
  private static Expression stackRows(List<Expression> arguments) {
    Errors.checkArgumentCount("stack", arguments, 2, MAX_ARGUMENTS);
    long rowCount = FunctionCalls.requireConstantLong(arguments.getFirst());
    if (rowCount < 1 || rowCount > MAX_ARGUMENTS) {
      throw Errors.createInvalid("stack needs 1 to " + MAX_ARGUMENTS + " rows, got " + rowCount);
    }
    int columnCount = Math.ceilDiv(arguments.size() - 1, (int) rowCount);
    List<String> names = new ArrayList<>();
    List<Expression> columns = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      names.add("col" + column);
      columns.add(
          createCall(
              ScalarFunction.MAKE_ARRAY,
              IntStream.iterate(column + 1, index -> index + columnCount)
                  .limit(rowCount)
                  .mapToObj(
                      index ->
                          index < arguments.size()
                              ? arguments.get(index)
                              : Expressions.UNTYPED_NULL)
                  .toList()));
    }
    return NestedValues.zipArrays(names, columns);
  }

  /** Parses the document once, as a struct of strings. */
  private static List<NamedColumn> extractJsonFields(
      List<Expression> arguments, ExpressionBinder binder) {
    Errors.checkArgumentCount("json_tuple", arguments, 2, MAX_ARGUMENTS);
    List<Field> fields =
        Lists.map(
            arguments.subList(1, arguments.size()),
            key -> new Field(FunctionCalls.requireConstantString(key), DataType.VARCHAR));
    DataType type = DataType.struct(fields.stream().distinct().toList());
    Expression document = Expressions.createCast(arguments.getFirst(), DataType.VARCHAR);
    List<Expression> values =
        NestedValues.listFields(
            binder.assignColumn(
                Dialect.getCurrent()
                    .configureCall(
                        new Expression.Call(ScalarFunction.FROM_JSON, List.of(document), type))));
    return nameValues(
        Lists.map(fields, field -> values.get(type.children().indexOf(field))),
        index -> "c" + index);
  }

  /** Returns the position, then the element or the key and the value. */
  static List<ColumnReference> appendExplode(
      Expression collection, boolean outer, ExpressionBinder binder) {
    if (collection.type().kind() != TypeKind.ARRAY && collection.type().kind() != TypeKind.MAP) {
      throw Errors.createInvalid(
          "explode needs an array or a map, got " + requireValue(collection).type());
    }
    List<ColumnReference> outputs =
        Lists.map(
            Lists.concat(
                List.of(DataType.INTEGER), Lists.map(collection.type().children(), Field::type)),
            binder.environment.allocator()::createColumn);
    ColumnReference column = binder.assignColumn(collection);
    binder.setRelation(new Relation.Explode(binder.getRelation(), column, outer, outputs));
    return outputs;
  }

  /** Scans a {@link RangeTable}, whose splits many tasks share. */
  private static ColumnReference bindRange(List<Long> arguments, ExpressionBinder binder) {
    long start = arguments.size() == 1 ? 0 : arguments.getFirst();
    long step = arguments.size() >= 3 ? arguments.get(2) : 1;
    if (step == 0) {
      throw Errors.createInvalid("The step of range must not be 0");
    }
    BigDecimal rowCount =
        BigDecimal.valueOf(arguments.get(arguments.size() == 1 ? 0 : 1))
            .subtract(BigDecimal.valueOf(start))
            .divide(BigDecimal.valueOf(step), RoundingMode.CEILING)
            .max(BigDecimal.ZERO);
    if (rowCount.compareTo(BigDecimal.valueOf(MAX_RANGE_ROWS)) > 0) {
      throw Errors.createUnsupported("A range of more than " + MAX_RANGE_ROWS + " rows");
    }
    RangeTable table = new RangeTable(rowCount.longValue());
    ColumnReference index = binder.environment.allocator().createColumn(DataType.BIGINT);
    Relation scan =
        new Relation.Scan(
            table.getName(),
            new CatalogEntry.Table(
                Schema.of(RangeTable.ID),
                List.of(),
                table.rowCount(),
                table.rowCount() * Long.BYTES,
                true),
            List.of(index));
    binder.setRelation(
        binder.getRelation().equals(Relation.Values.SINGLE_ROW)
            ? scan
            : new Relation.Join(JoinType.INNER, binder.getRelation(), scan, List.of()));
    Expression offset =
        step == 1
            ? index
            : Arithmetic.createOperation(ScalarFunction.MULTIPLY, index, createLong(step));
    return binder.assignColumn(
        start == 0
            ? offset
            : Arithmetic.createOperation(ScalarFunction.ADD, createLong(start), offset));
  }
}
