package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.createTypedCall;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.JavaMethods;
import io.willow.plan.function.NumberPattern;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.logical.TypeNames;
import io.willow.sql.session.CachedViews;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Cast;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Resolves scalar functions by name. Those without a fixed signature are typed here. */
final class FunctionCalls {
  private FunctionCalls() {}

  static Expression createFunctionCall(
      String name, List<Expression> arguments, Environment environment) {
    if (DatetimeCalls.findCall(name, arguments) instanceof Expression call) {
      return call;
    }
    return switch (name) {
      case "round", "bround", "truncate", "floor", "ceil" ->
          Arithmetic.createRounding(
              ScalarFunction.valueOf(name.toUpperCase(Locale.ROOT)), arguments);
      case "ceiling" -> Arithmetic.createRounding(ScalarFunction.CEIL, arguments);
      case "greatest", "least" ->
          createCall(
              ScalarFunction.findBySqlName(name).orElseThrow(),
              Lists.map(arguments, Comparisons::normalizeKey));
      case "nullif" -> Comparisons.createNullIf(arguments);
      case "equal_null" -> {
        Errors.checkArgumentCount(name, arguments, 2, 2);
        yield Comparisons.createComparison(
            ScalarFunction.IS_NOT_DISTINCT_FROM, arguments.getFirst(), arguments.getLast());
      }
      case "size", "cardinality" -> {
        Expression size = createCall(ScalarFunction.SIZE, arguments);
        yield environment.getSettings().hasLegacySizeOfNull()
            ? createCall(ScalarFunction.COALESCE, size, createInteger(-1))
            : size;
      }
      case "base64" -> {
        Expression text = createCall(ScalarFunction.BASE64, arguments);
        yield environment.getSettings().chunksBase64()
            ? text
            : createCall(ScalarFunction.REPLACE, text, createString("\r\n"));
      }
      case "aes_encrypt" -> createAesCall(ScalarFunction.AES_ENCRYPT, arguments, 6);
      case "aes_decrypt" -> createAesCall(ScalarFunction.AES_DECRYPT, arguments, 5);
      case "try_aes_decrypt" ->
          Expressions.returnNullOnError(createAesCall(ScalarFunction.AES_DECRYPT, arguments, 5));
      case "xpath_short", "xpath_int", "xpath_long" ->
          Dialect.getCurrent()
              .withAnsi(false)
              .runInScope(
                  () ->
                      createCast(
                          createCall(ScalarFunction.XPATH_NUMBER, arguments),
                          name.endsWith("long")
                              ? DataType.BIGINT
                              : name.endsWith("int") ? DataType.INTEGER : DataType.SMALLINT));
      case "concat" -> createConcatenation(arguments);
      case "left" ->
          arguments.size() == 2 && arguments.getFirst().type().equals(DataType.BINARY)
              ? createCall(
                  ScalarFunction.SUBSTRING,
                  arguments.getFirst(),
                  createInteger(1),
                  arguments.getLast())
              : createCall(ScalarFunction.LEFT, arguments);
      case "concat_ws" ->
          createCall(
              ScalarFunction.CONCAT_WS,
              Lists.map(
                  arguments,
                  value ->
                      createImplicitCast(
                          value,
                          value.type().kind() == TypeKind.ARRAY
                              ? DataType.array(DataType.VARCHAR)
                              : DataType.VARCHAR)));
      case "from_csv" -> CsvCalls.createFromCsv(arguments, environment.source());
      case "to_csv" -> CsvCalls.createToCsv(arguments);
      case "to_number", "try_to_number", "to_char", "to_varchar" ->
          createPatternCall(name, arguments);
      case "sign", "signum", "width_bucket" ->
          createCall(
              ScalarFunction.findBySqlName(name).orElseThrow(),
              Lists.map(
                  arguments,
                  value -> value.type().isInterval() ? Intervals.getAmount(value) : value));
      case "bit_count" ->
          createCall(
              ScalarFunction.BIT_COUNT,
              Lists.map(
                  arguments,
                  value ->
                      value.type().equals(DataType.BOOLEAN)
                          ? createCast(value, DataType.BIGINT)
                          : value));
      case "reflect", "java_method", "try_reflect" -> createJavaCall(name, arguments);
      case "try_url_decode" ->
          Expressions.returnNullOnError(createCall(ScalarFunction.URL_DECODE, arguments));
      case "try_parse_url" ->
          Expressions.returnNullOnError(createCall(ScalarFunction.PARSE_URL, arguments));
      case "decode" ->
          arguments.size() > 2
              ? createDecode(arguments, environment)
              : createCall(ScalarFunction.DECODE, arguments);
      case "elt" -> {
        Errors.checkArgumentCount(name, arguments, 2, Short.MAX_VALUE);
        List<Expression> choices = arguments.subList(1, arguments.size());
        DataType type = findTextType(choices);
        yield createCall(
            ScalarFunction.ELEMENT_AT,
            NestedValues.createArray(Lists.map(choices, value -> createCast(value, type))),
            // A position below 1 is out of bounds.
            createCall(
                ScalarFunction.IF,
                Comparisons.createComparison(
                    ScalarFunction.LESS_THAN, arguments.getFirst(), createInteger(1)),
                createInteger(Integer.MAX_VALUE),
                createCast(arguments.getFirst(), DataType.INTEGER)));
      }
      case "from_json" -> JsonCalls.createFromJson(arguments, environment.source());
      case "to_json" -> JsonCalls.createToJson(arguments, environment.getSettings());
      case "schema_of_json" -> {
        if (arguments.size() == 2) {
          throw Errors.createUnsupported("schema_of_json with options");
        }
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createString(
            JsonSchemaInference.inferSchema(requireConstantString(arguments.getFirst())));
      }
      case "current_timezone" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        yield createString(environment.getSettings().getCurrentTimeZone());
      }
      case "current_user", "session_user", "user" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        yield createString(environment.context().getUserName());
      }
      case "current_catalog" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        yield createString(environment.source().getScope().getCatalog());
      }
      case "current_database", "current_schema" -> {
        if (environment.enclosingViews().stream()
            .map(Environment.ViewReference::name)
            .anyMatch(view -> !CachedViews.isFrameEntryName(view))) {
          throw Errors.createUnsupported(name + "() in a view");
        }
        String database = environment.source().getScope().database();
        yield createString(database.isEmpty() ? "default" : database);
      }
      case "abs" -> createSignChange(ScalarFunction.ABS, arguments);
      case "negative" -> createSignChange(ScalarFunction.NEGATE, arguments);
      case "typeof" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createString(TypeNames.formatType(arguments.getFirst().type()));
      }
      case "map_from_entries" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        Expression entries = arguments.getFirst();
        Expression map = NestedValues.createMapFromEntries(entries);
        Expression hasNullEntry =
            createCall(
                ScalarFunction.ARRAY_CONTAINS,
                HigherOrderFunctions.createTransform(
                    entries,
                    0,
                    parameters -> createCall(ScalarFunction.IS_NULL, parameters.getLast())),
                Expressions.TRUE);
        yield createCall(
            ScalarFunction.IF,
            hasNullEntry,
            Expressions.UNTYPED_NULL,
            environment.getSettings().keepsLastMapValue()
                ? DuplicateMapKeys.keepLastValues(map)
                : map);
      }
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
      case "$with_field", "$drop_field" -> StructUpdates.createUpdate(name, arguments);
      case "named_struct" ->
          NestedValues.createStruct(
              Lists.map(selectAlternating(arguments, 0), FunctionCalls::requireConstantString),
              selectAlternating(arguments, 1));
      case "map" ->
          NestedValues.createMap(selectAlternating(arguments, 0), selectAlternating(arguments, 1));
      case "array" -> NestedValues.createArray(arguments);

      case "raise_error" ->
          new Call(
              ScalarFunction.CASE,
              List.of(
                  createCall(
                      ScalarFunction.IS_NULL, createCall(ScalarFunction.RAISE_ERROR, arguments)),
                  Expressions.UNTYPED_NULL),
              DataType.VOID);
      default ->
          createCall(
              ScalarFunction.findBySqlName(name)
                  .orElseThrow(() -> createUnresolvedError(name, arguments)),
              arguments);
    };
  }

  /** Tells a wrong call of a function that is bound elsewhere from an unknown function. */
  private static WillowException createUnresolvedError(String name, List<Expression> arguments) {
    List<Integer> parameterCounts = FunctionMacros.listParameterCounts(name);
    if (!parameterCounts.isEmpty()) {
      return Errors.createArgumentCountError(
          name, arguments, parameterCounts.getFirst(), parameterCounts.getLast());
    }
    if (HigherOrderFunctions.NAMES.contains(name)) {
      return Errors.createInvalid(name + " needs a lambda argument");
    }
    if (WindowBinder.needsWindow(name)) {
      return Errors.createInvalid(name + " needs an OVER clause");
    }
    if (Generators.isGeneratorName(name)) {
      return Errors.createInvalid(
          name + " is allowed only as a select item, in FROM and in LATERAL VIEW");
    }
    return name.matches("grouping(_id)?")
        ? Errors.createInvalid(name + " needs GROUP BY")
        : Errors.createUnsupported("The function " + name);
  }

  private static Expression createJavaCall(String name, List<Expression> arguments) {
    if (arguments.size() < 2) {
      throw Errors.createInvalid(name + " needs the names of a class and a method");
    }
    var _ =
        JavaMethods.resolveMethod(
            requireConstantString(arguments.get(0)),
            requireConstantString(arguments.get(1)),
            Lists.map(arguments.subList(2, arguments.size()), Expression::type));
    return new Call(ScalarFunction.findBySqlName(name).orElseThrow(), arguments, DataType.VARCHAR);
  }

  private static Expression createAesCall(
      ScalarFunction function, List<Expression> arguments, int parameterCount) {
    Errors.checkArgumentCount(
        function.name().toLowerCase(Locale.ROOT), arguments, 2, parameterCount);
    List<String> defaults =
        List.of("GCM", "DEFAULT", "", "").subList(arguments.size() - 2, parameterCount - 2);
    return createCall(
        function, Lists.concat(arguments, Lists.map(defaults, Expressions::createString)));
  }

  private static DataType findTextType(List<Expression> values) {
    return values.stream().allMatch(value -> value.type().equals(DataType.BINARY))
        ? DataType.BINARY
        : DataType.VARCHAR;
  }

  static Expression createConcatenation(List<Expression> values) {
    if (values.isEmpty()) {
      return createString("");
    }
    DataType type = findTextType(values);
    return createCall(
        ScalarFunction.CONCAT,
        Lists.map(
            values,
            value -> value.type().equals(DataType.BINARY) ? createCast(value, type) : value));
  }

  private static Expression createPatternCall(String name, List<Expression> arguments) {
    Errors.checkArgumentCount(name, arguments, 2, 2);
    Expression value = arguments.getFirst();
    if (name.endsWith("char") && value.type().isDatetime()) {
      return createCall(ScalarFunction.DATE_FORMAT, arguments);
    }
    String pattern = requireConstantString(arguments.getLast());
    if (name.endsWith("char") && value.type().equals(DataType.BINARY)) {
      return switch (pattern.toLowerCase(Locale.ROOT)) {
        case "hex" -> createCall(ScalarFunction.HEX, value);
        case "base64" -> createCall(ScalarFunction.BASE64, value);
        default -> createCall(ScalarFunction.DECODE, arguments);
      };
    }
    DataType type = new NumberPattern(pattern).getType();
    if (name.endsWith("char")) {
      return new Call(
          ScalarFunction.NUMBER_TO_CHAR,
          List.of(
              createImplicitCast(value, Arithmetic.getImplicitDecimalType(value.type())),
              arguments.getLast()),
          DataType.VARCHAR);
    }
    Expression number =
        new Call(
            ScalarFunction.TO_NUMBER,
            List.of(createImplicitCast(value, DataType.VARCHAR), arguments.getLast()),
            type);
    return name.startsWith("try_") ? Expressions.returnNullOnError(number) : number;
  }

  /** {@code function} is NEGATE or ABS. */
  static Expression createSignChange(ScalarFunction function, List<Expression> arguments) {
    return arguments.size() == 1 && Intervals.isInterval(arguments.getFirst())
        ? Intervals.changeSign(function, arguments.getFirst())
        : createCall(function, arguments);
  }

  /** Applies a CAST or TRY_CAST to its bound operand. */
  static Expression bindCast(Cast syntax, Expression value) {
    if (syntax.value() instanceof ExpressionNode.Over
        && value instanceof Call narrowing
        && narrowing.function() == ScalarFunction.CAST
        && narrowing.arguments().getFirst().type().equals(syntax.type())) {
      // A rank that is cast to BIGINT may exceed INT.
      return narrowing.arguments().getFirst();
    }
    return createExplicitCast(value, syntax.type(), syntax.isTry());
  }

  static Expression createExplicitCast(Expression value, DataType type, boolean isTry) {
    if (DatetimeCalls.findSpecialValue(value, type) instanceof Expression special) {
      return special;
    }
    if (!isTry) {
      return createCheckedCast(value, type);
    }
    Expression cast =
        Dialect.getCurrent().withAnsi(true).runInScope(() -> createCheckedCast(value, type));
    return cast instanceof Literal || value.type().equals(type)
        ? cast
        : createTypedCall(ScalarFunction.TRY_CAST, List.of(value), type);
  }

  static Expression createCheckedCast(Expression value, DataType type) {
    TypeCoercion.checkCast(value.type(), type, Dialect.getCurrent().isAnsi());
    if (type.containsType(TimestampParameters::isLocal)) {
      TimestampParameters.recordFlow(flow -> flow.addCast(value, type));
    }
    if (value.type().isInterval() && type.isInteger()) {
      // The loop of integer division is faster than the general cast.
      return Expressions.createStrictCast(
          Arithmetic.createIntegerDivision(
              Intervals.getAmount(value),
              Expressions.createLong(value.type().endField().getLength())),
          type);
    }
    return createCast(value, type);
  }

  /** Casts a function's argument to the type of its parameter. */
  static Expression createImplicitCast(Expression value, DataType type) {
    if (!value.type().equals(DataType.VARCHAR)
        && !type.containsType(DataType.VARCHAR::equals)
        && TypeCoercion.findCommonType(value.type(), type).isEmpty()) {
      throw Errors.createInvalid("Expected a value of type " + type + ", got " + value.type());
    }
    return createCheckedCast(value, type);
  }

  /** Binds {@code decode(value, search, result, ...[, default])}. */
  private static Expression createDecode(List<Expression> arguments, Environment environment) {
    List<Expression> pairs = arguments.subList(1, (arguments.size() - 1) | 1);
    List<Expression> results = selectAlternating(pairs, 1);
    return Operators.createCase(
        Lists.map(
            selectAlternating(pairs, 0),
            search ->
                Comparisons.createPaddedComparison(
                    ScalarFunction.IS_NOT_DISTINCT_FROM,
                    List.of(arguments.getFirst(), search),
                    environment)),
        Lists.concat(
            results,
            List.of(
                arguments.size() % 2 == 0 ? arguments.getLast() : createDecodeDefault(results))));
  }

  /** In Spark, a missing default is a NULL string, which takes part in the type of the result. */
  private static Expression createDecodeDefault(List<Expression> results) {
    boolean isAnsi = Dialect.getCurrent().isAnsi();
    return results.stream()
            .allMatch(
                result ->
                    TypeCoercion.findCommonType(result.type(), DataType.VARCHAR, isAnsi)
                        .isPresent())
        ? new Literal(null, DataType.VARCHAR)
        : Expressions.UNTYPED_NULL;
  }

  static long requireConstantLong(Expression expression) {
    if (createCast(expression, DataType.BIGINT) instanceof Literal literal
        && literal.value() instanceof Long value) {
      return value;
    }
    throw Errors.createInvalid("Expected a constant integer argument");
  }

  static double requireConstantDouble(Expression expression) {
    if (expression instanceof Literal(Number value, _)) {
      return value.doubleValue();
    }
    throw Errors.createInvalid("Expected a constant number argument");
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
