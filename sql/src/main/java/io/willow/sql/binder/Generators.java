package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** Binds the functions that produce rows: the explode family and {@code range}. */
final class Generators {
  private static final int RANGE_CHUNK_ROWS = 10_000;
  private static final long MAX_RANGE_ROWS = 5_000_000_000L;

  private Generators() {}

  static boolean isExplode(SqlNode node) {
    return node instanceof SqlCall call
        && FunctionCalls.getName(call).matches("(pos)?explode(_outer)*");
  }

  /** Extends the binder's relation, and returns it with only the generated columns named. */
  static BoundQuery bindGenerator(SqlCall call, ExpressionBinder binder) {
    String name = FunctionCalls.getName(call);
    List<Expression> arguments = Lists.map(call.getOperandList(), binder::bindExpression);
    List<NamedColumn> columns;
    if (name.equals("range")) {
      Errors.checkArgumentCount(name, arguments, 1, 3);
      columns =
          List.of(
              new NamedColumn(
                  "",
                  "id",
                  bindRange(Lists.map(arguments, FunctionCalls::requireConstantLong), binder)));
    } else if (isExplode(call)) {
      Errors.checkArgumentCount(name, arguments, 1, 1);
      List<ColumnReference> outputs =
          appendExplode(arguments.getFirst(), name.endsWith("_outer"), binder);
      List<String> names =
          outputs.size() == 2 ? List.of("pos", "col") : List.of("pos", "key", "value");
      columns =
          IntStream.range(name.startsWith("pos") ? 0 : 1, names.size())
              .mapToObj(index -> new NamedColumn("", names.get(index), outputs.get(index)))
              .toList();
    } else {
      throw Errors.createUnsupported("The table function " + name);
    }
    return new BoundQuery(binder.getRelation(), columns);
  }

  private static List<ColumnReference> appendExplode(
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

  /** Explodes in two levels, so that neither array exceeds the value size limit. */
  private static ColumnReference bindRange(List<Long> arguments, ExpressionBinder binder) {
    long start = arguments.size() == 1 ? 0 : arguments.getFirst();
    long step = arguments.size() == 3 ? arguments.getLast() : 1;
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
    long count = rowCount.longValue();
    Expression chunkStart =
        appendExplode(
                createCall(
                    ScalarFunction.SEQUENCE,
                    createLong(0),
                    createLong(count),
                    createLong(RANGE_CHUNK_ROWS)),
                false,
                binder)
            .getLast();
    Expression offset =
        appendExplode(
                createCall(
                    ScalarFunction.SEQUENCE,
                    createLong(0),
                    createLong(Math.min(count, RANGE_CHUNK_ROWS - 1))),
                false,
                binder)
            .getLast();
    Expression index =
        binder.assignColumn(Arithmetic.createOperation(ScalarFunction.ADD, chunkStart, offset));
    binder.addFilter(createCall(ScalarFunction.LESS_THAN, index, createLong(count)));
    return binder.assignColumn(
        Arithmetic.createOperation(
            ScalarFunction.ADD,
            createLong(start),
            Arithmetic.createOperation(ScalarFunction.MULTIPLY, index, createLong(step))));
  }
}
