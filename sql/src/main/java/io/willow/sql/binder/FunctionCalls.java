package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Resolves scalar functions by name. Those without a fixed signature are typed here. */
final class FunctionCalls {
  private FunctionCalls() {}

  static String getName(SqlCall call) {
    return call.getOperator().getName().toLowerCase(Locale.ROOT);
  }

  static Expression createFunctionCall(String name, List<Expression> arguments, Instant startTime) {
    return switch (name) {
      case "cast", "try_cast" -> {
        if (arguments.size() != 2
            || !(arguments.getLast() instanceof Literal type)
            || type.value() != null) {
          throw Errors.createInvalid("Expected " + name + "(value AS type)");
        }
        yield name.equals("cast") || arguments.getFirst().equals(Expressions.UNTYPED_NULL)
            ? createCast(arguments.getFirst(), type.type())
            : new Call(
                ScalarFunction.TRY_CAST, List.of(requireValue(arguments.getFirst())), type.type());
      }
      case "date",
          "timestamp",
          "boolean",
          "tinyint",
          "smallint",
          "int",
          "bigint",
          "float",
          "double",
          "string",
          "binary" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createCast(
            arguments.getFirst(),
            name.equals("int")
                ? DataType.INTEGER
                : name.equals("string")
                    ? DataType.VARCHAR
                    : DataType.of(TypeKind.valueOf(name.toUpperCase(Locale.ROOT))));
      }
      case "round", "bround", "truncate", "floor", "ceil" ->
          Arithmetic.createRounding(
              ScalarFunction.valueOf(name.toUpperCase(Locale.ROOT)), arguments);
      case "ceiling" -> Arithmetic.createRounding(ScalarFunction.CEIL, arguments);
      case "mod", "try_divide" -> {
        Errors.checkArgumentCount(name, arguments, 2, 2);
        yield name.equals("mod")
            ? Arithmetic.createOperation(
                ScalarFunction.MODULO, arguments.getFirst(), arguments.getLast())
            : Arithmetic.createOperation(
                ScalarFunction.DIVIDE,
                arguments.getFirst(),
                createCall(ScalarFunction.NULLIF, arguments.getLast(), createInteger(0)));
      }
      case "now", "current_timestamp", "current_date" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        LocalDateTime time =
            LocalDateTime.ofInstant(Instant.ofEpochMilli(startTime.toEpochMilli()), ZoneOffset.UTC);
        yield name.equals("current_date")
            ? new Literal(time.toLocalDate(), DataType.DATE)
            : new Literal(time, DataType.TIMESTAMP);
      }
      case "extract" -> createCall(ScalarFunction.EXTRACT, arguments);
      case "timestampadd" -> createCall(ScalarFunction.TIMESTAMP_ADD, arguments);
      case "timestampdiff" -> createCall(ScalarFunction.TIMESTAMP_DIFF, arguments);
      case "position" -> createCall(ScalarFunction.POSITION, arguments);
      case "overlay" -> createCall(ScalarFunction.OVERLAY, arguments);
      case "trim" -> {
        List<Expression> operands = arguments.subList(1, arguments.size());
        yield switch (requireConstantString(arguments.getFirst())) {
          case "LEADING" -> createCall(ScalarFunction.LTRIM, operands);
          case "TRAILING" -> createCall(ScalarFunction.RTRIM, operands);
          default -> createCall(ScalarFunction.TRIM, operands.reversed());
        };
      }
      case "named_struct" ->
          createStruct(
              Lists.map(selectAlternating(arguments, 0), FunctionCalls::requireConstantString),
              selectAlternating(arguments, 1));
      case "map" -> {
        DataType type =
            DataType.map(
                Expressions.findCommonType(selectAlternating(arguments, 0)),
                Expressions.findCommonType(selectAlternating(arguments, 1)));
        yield new Call(
            ScalarFunction.MAKE_MAP,
            IntStream.range(0, arguments.size())
                .mapToObj(index -> createCast(arguments.get(index), type.childType(index % 2)))
                .toList(),
            type);
      }
      default ->
          createCall(
              ScalarFunction.findBySqlName(name)
                  .orElseThrow(() -> Errors.createUnsupported("The function " + name)),
              arguments);
    };
  }

  static String deriveFieldName(SqlNode field, int index) {
    SqlNode name = field.getKind() == SqlKind.AS ? ((SqlCall) field).operand(1) : field;
    return name instanceof SqlIdentifier identifier
        ? identifier.names.getLast()
        : "col" + (index + 1);
  }

  static Expression createStruct(List<String> names, List<Expression> fields) {
    List<Expression> values = Lists.map(fields, Expressions::requireValue);
    return new Call(
        ScalarFunction.MAKE_STRUCT,
        values,
        DataType.struct(
            IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), values.get(index).type()))
                .toList()));
  }

  static Expression createFieldAccess(Expression value, String name) {
    if (value.type().kind() == TypeKind.MAP) {
      return createCall(ScalarFunction.SUBSCRIPT, value, createString(name));
    }
    int index =
        value.type().kind() == TypeKind.STRUCT
            ? new Schema(value.type().children()).indexOf(name)
            : -1;
    if (index < 0) {
      throw Errors.createInvalid(requireValue(value).type() + " has no field " + name);
    }
    return new Call(
        ScalarFunction.GET_FIELD,
        List.of(value, createInteger(index)),
        value.type().childType(index));
  }

  static long requireConstantLong(Expression expression) {
    if (createCast(expression, DataType.BIGINT) instanceof Literal literal
        && literal.value() instanceof Long value) {
      return value;
    }
    throw Errors.createInvalid("Expected a constant integer argument");
  }

  private static String requireConstantString(Expression expression) {
    if (expression instanceof Literal literal && literal.value() instanceof String value) {
      return value;
    }
    throw Errors.createInvalid("Expected a constant string argument");
  }

  private static List<Expression> selectAlternating(List<Expression> arguments, int firstIndex) {
    if (arguments.size() % 2 != 0) {
      throw Errors.createInvalid("Expected an even number of arguments, got " + arguments.size());
    }
    return IntStream.range(0, arguments.size() / 2)
        .mapToObj(index -> arguments.get(2 * index + firstIndex))
        .toList();
  }
}
