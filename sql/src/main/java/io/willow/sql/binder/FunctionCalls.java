package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.TypeCoercion;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.TypeParser;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;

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
        Expression cast = createCheckedCast(arguments.getFirst(), type.type());
        yield name.equals("cast") || cast instanceof Literal
            ? cast
            : new Call(ScalarFunction.TRY_CAST, arguments.subList(0, 1), type.type());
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
        yield createCheckedCast(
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
      case "try_add", "try_subtract", "try_multiply" -> {
        Errors.checkArgumentCount(name, arguments, 2, 2);
        ScalarFunction function =
            ScalarFunction.valueOf(name.substring("try_".length()).toUpperCase(Locale.ROOT));
        yield Arithmetic.createNullOnOverflow(function, arguments.getFirst(), arguments.getLast());
      }
      case "now", "current_timestamp", "current_date" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        LocalDateTime time =
            LocalDateTime.ofInstant(Instant.ofEpochMilli(startTime.toEpochMilli()), ZoneOffset.UTC);
        yield name.equals("current_date")
            ? new Literal(time.toLocalDate(), DataType.DATE)
            : new Literal(time, DataType.TIMESTAMP);
      }
      case "extract", "date_part", "datepart" -> createExtract(arguments);
      case "dateadd", "date_add" ->
          createCall(
              arguments.size() == 3 ? ScalarFunction.TIMESTAMP_ADD : ScalarFunction.DATE_ADD,
              arguments);
      case "datediff", "date_diff" ->
          createCall(
              arguments.size() == 3 ? ScalarFunction.TIMESTAMP_DIFF : ScalarFunction.DATE_DIFF,
              arguments);
      case "from_json" -> {
        Errors.checkArgumentCount(name, arguments, 2, 2);
        yield new Call(
            ScalarFunction.FROM_JSON,
            List.of(createCast(arguments.getFirst(), DataType.VARCHAR)),
            requireStringKeys(TypeParser.parseSchema(requireConstantString(arguments.getLast()))));
      }
      case "typeof",
          "dayname",
          "monthname",
          "zeroifnull",
          "nullifzero",
          "map_entries",
          "map_from_entries" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield expandUnaryFunction(name, arguments.getFirst());
      }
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
          NestedValues.createStruct(
              Lists.map(selectAlternating(arguments, 0), FunctionCalls::requireConstantString),
              selectAlternating(arguments, 1));
      case "map" -> {
        DataType type =
            arguments.isEmpty()
                ? DataType.map(DataType.VARCHAR, DataType.VARCHAR)
                : DataType.map(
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

  private static Expression expandUnaryFunction(String name, Expression value) {
    return switch (name) {
      case "typeof" -> createString(requireValue(value).type().toString());
      case "dayname" -> createCall(ScalarFunction.DATE_FORMAT, value, createString("EEE"));
      case "monthname" -> createCall(ScalarFunction.DATE_FORMAT, value, createString("MMM"));
      case "zeroifnull" -> createCall(ScalarFunction.COALESCE, value, createInteger(0));
      case "nullifzero" -> createCall(ScalarFunction.NULLIF, value, createInteger(0));
      case "map_entries" ->
          NestedValues.zipArrays(
              List.of("key", "value"),
              List.of(
                  createCall(ScalarFunction.MAP_KEYS, value),
                  createCall(ScalarFunction.MAP_VALUES, value)));
      default -> NestedValues.createMapFromEntries(value);
    };
  }

  static Expression createCheckedCast(Expression value, DataType type) {
    if (!value.equals(Expressions.UNTYPED_NULL)) {
      TypeCoercion.checkCast(requireValue(value).type(), type);
    }
    return createCast(value, type);
  }

  /** The field SECOND includes the fraction, unlike the function {@code second}. */
  private static Expression createExtract(List<Expression> arguments) {
    Errors.checkArgumentCount("extract", arguments, 2, 2);
    if (!requireConstantString(arguments.getFirst()).matches("(?i)s|sec(ond)?s?")) {
      return createCall(ScalarFunction.EXTRACT, arguments);
    }
    Expression micros =
        createCall(
            ScalarFunction.PMOD,
            createCall(ScalarFunction.UNIX_MICROS, arguments.getLast()),
            createInteger(60_000_000));
    return new Call(
        ScalarFunction.DIVIDE, List.of(micros, createInteger(1_000_000)), DataType.decimal(8, 6));
  }

  private static DataType requireStringKeys(DataType type) {
    if (type.kind() == TypeKind.MAP && !type.keyType().equals(DataType.VARCHAR)) {
      throw Errors.createInvalid("The keys of a JSON object are strings, not " + type.keyType());
    }
    type.children().forEach(child -> requireStringKeys(child.type()));
    return type;
  }

  static long requireConstantLong(Expression expression) {
    if (createCast(expression, DataType.BIGINT) instanceof Literal literal
        && literal.value() instanceof Long value) {
      return value;
    }
    throw Errors.createInvalid("Expected a constant integer argument");
  }

  static String requireConstantString(Expression expression) {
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
