package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.TypeCoercion;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.TypeParser;
import io.willow.sql.syntax.ExpressionNode.Cast;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Resolves scalar functions by name. Those without a fixed signature are typed here. */
final class FunctionCalls {
  private FunctionCalls() {}

  static Expression createFunctionCall(
      String name, List<Expression> arguments, Environment environment) {
    return switch (name) {
      case "round", "bround", "truncate", "floor", "ceil" ->
          Arithmetic.createRounding(
              ScalarFunction.valueOf(name.toUpperCase(Locale.ROOT)), arguments);
      case "ceiling" -> Arithmetic.createRounding(ScalarFunction.CEIL, arguments);
      case "now", "current_timestamp", "current_date" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        LocalDateTime time =
            LocalDateTime.ofInstant(
                Instant.ofEpochMilli(environment.context().getStartTime().toEpochMilli()),
                ZoneOffset.UTC);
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
      case "decode" ->
          arguments.size() > 2
              ? createDecode(arguments)
              : createCall(ScalarFunction.DECODE, arguments);
      case "elt" -> {
        Errors.checkArgumentCount(name, arguments, 2, Short.MAX_VALUE);
        yield createCall(
            ScalarFunction.ELEMENT_AT,
            NestedValues.createArray(
                Lists.map(
                    arguments.subList(1, arguments.size()),
                    value -> createCast(value, DataType.VARCHAR))),
            createCall(
                ScalarFunction.NVL2,
                arguments.getFirst(),
                createCall(ScalarFunction.GREATEST, arguments.getFirst(), createInteger(0)),
                Expressions.UNTYPED_NULL));
      }
      case "from_json" -> JsonCalls.createFromJson(arguments, environment.getSettings());
      case "to_json" -> JsonCalls.createToJson(arguments, environment.getSettings());
      case "schema_of_json" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createString(
            JsonSchemaInference.inferSchema(requireConstantString(arguments.getFirst())));
      }
      case "regexp_extract" -> RegexLookarounds.createExtraction(arguments);
      case "regexp_like", "regexp", "rlike" -> RegexLookarounds.createMatch(arguments);
      case "current_database", "current_schema" -> {
        String database = environment.source().getScope().database();
        yield createString(database.isEmpty() ? "default" : database);
      }
      case "abs" ->
          arguments.size() == 1 && Interval.find(arguments.getFirst()) instanceof Interval interval
              ? interval
                  .withAmount(createCall(ScalarFunction.ABS, interval.getAmount()))
                  .toExpression()
              : createCall(ScalarFunction.ABS, arguments);
      case "typeof" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createString(TypeParser.formatType(arguments.getFirst().type()));
      }
      case "map_from_entries" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield NestedValues.createMapFromEntries(requireValue(arguments.getFirst()));
      }
      case "timestampadd" -> createCall(ScalarFunction.TIMESTAMP_ADD, arguments);
      case "timestampdiff", "timediff" -> createCall(ScalarFunction.TIMESTAMP_DIFF, arguments);
      case "position" -> createCall(ScalarFunction.POSITION, arguments);
      case "overlay", "lpad", "rpad" ->
          BinaryStrings.createEdit(
              ScalarFunction.valueOf(name.toUpperCase(Locale.ROOT)), arguments);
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
      case "map" ->
          NestedValues.createMap(selectAlternating(arguments, 0), selectAlternating(arguments, 1));
      case "array" -> NestedValues.createArray(arguments);
      // The result takes the type of the other branches of a CASE.
      case "raise_error" ->
          new Call(
              ScalarFunction.CASE,
              List.of(
                  createCall(
                      ScalarFunction.IS_NULL, createCall(ScalarFunction.RAISE_ERROR, arguments)),
                  Expressions.UNTYPED_NULL),
              TypeCoercion.NULL_TYPE);
      case "make_interval", "make_dt_interval", "make_ym_interval" ->
          Interval.createFromFields(name, arguments).toExpression();

      case "sequence" -> DateArithmetic.createSequence(arguments);
      case "to_date", "to_timestamp", "try_to_timestamp", "unix_timestamp", "to_unix_timestamp" ->
          // The pattern applies only to a value that has to be parsed.
          createCall(
              ScalarFunction.findBySqlName(name).orElseThrow(),
              arguments.size() == 2 && DateArithmetic.isTemporal(arguments.getFirst())
                  ? arguments.subList(0, 1)
                  : arguments);
      default ->
          createCall(
              ScalarFunction.findBySqlName(name)
                  .orElseThrow(() -> Errors.createUnsupported("The function " + name)),
              arguments);
    };
  }

  /** Applies a CAST or TRY_CAST to its bound operand. */
  static Expression bindCast(Cast syntax, Expression value) {
    Expression cast = createCheckedCast(value, syntax.type());
    return !syntax.isTry() || cast instanceof Literal || Interval.find(value) != null
        ? cast
        : new Call(ScalarFunction.TRY_CAST, List.of(requireValue(value)), syntax.type());
  }

  static Expression createCheckedCast(Expression value, DataType type) {
    if (Interval.find(value) instanceof Interval interval) {
      return interval.castToNumber(type);
    }

    if (TypeCoercion.resolveNullTypes(value.type()).equals(value.type())) {
      TypeCoercion.checkCast(value.type(), type);
    }
    return createCast(value, type);
  }

  /** Binds {@code decode(value, search, result, ...[, default])}. */
  private static Expression createDecode(List<Expression> arguments) {
    List<Expression> pairs = arguments.subList(1, (arguments.size() - 1) | 1);
    return Operators.createCase(
        Lists.map(
            selectAlternating(pairs, 0),
            search ->
                createCall(ScalarFunction.IS_NOT_DISTINCT_FROM, arguments.getFirst(), search)),
        Lists.concat(
            selectAlternating(pairs, 1),
            List.of(arguments.size() % 2 == 0 ? arguments.getLast() : Expressions.UNTYPED_NULL)));
  }

  /** The field SECOND includes the fraction, unlike the function {@code second}. */
  private static Expression createExtract(List<Expression> arguments) {
    Errors.checkArgumentCount("extract", arguments, 2, 2);
    if (Interval.find(arguments.getLast()) instanceof Interval interval) {
      return interval.extractField(requireConstantString(arguments.getFirst()));
    }
    if (arguments.getLast().type().equals(DataType.INTEGER)
        && requireConstantString(arguments.getFirst()).matches("(?i)days?")) {
      // A difference of dates is a number of days here, and an interval in Spark.
      return arguments.getLast();
    }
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

  static List<Expression> selectAlternating(List<Expression> arguments, int firstIndex) {
    if (arguments.size() % 2 != 0) {
      throw Errors.createInvalid("Expected an even number of arguments, got " + arguments.size());
    }
    return IntStream.range(0, arguments.size() / 2)
        .mapToObj(index -> arguments.get(2 * index + firstIndex))
        .toList();
  }
}
