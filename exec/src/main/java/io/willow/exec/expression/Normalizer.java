package io.willow.exec.expression;

import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.INTEGER;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.Signature.Binding;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes implicit casts explicit, expands functions that are defined by others, folds constants. */
final class Normalizer {
  private final Function<Call, Expression> constantFolder;

  /** {@code constantFolder} receives each call whose arguments are all literals. */
  Normalizer(Function<Call, Expression> constantFolder) {
    this.constantFolder = constantFolder;
  }

  Expression normalize(Expression expression) {
    // The body of a lambda is normalized when it is compiled.
    if (!(expression instanceof Call call) || call.function() == ScalarFunction.LAMBDA) {
      return expression;
    }
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      arguments.add(normalize(argument));
    }
    return call.function().getSignatures().isEmpty() || call.function() == ScalarFunction.MAKE_ARRAY
        ? callTyped(call.function(), call.type(), arguments)
        : cast(call(call.function(), arguments), call.type());
  }

  private Expression call(ScalarFunction function, Expression... arguments) {
    return call(function, List.of(arguments));
  }

  /** Builds a call whose types come from the function's signatures. */
  private Expression call(ScalarFunction function, List<Expression> arguments) {
    List<@Nullable DataType> types = new ArrayList<>();
    for (Expression argument : arguments) {
      types.add(isNullLiteral(argument) && !argument.type().isNested() ? null : argument.type());
    }
    Binding binding = function.bind(types);
    return expand(
        function, binding.returnType(), castEach(arguments, binding.parameterTypes()::get));
  }

  /** Builds a call whose argument types follow from its result {@code type}. */
  private Expression callTyped(ScalarFunction function, DataType type, List<Expression> arguments) {
    if (function == ScalarFunction.CAST || function == ScalarFunction.TRY_CAST) {
      return cast(function, arguments.getFirst(), type);
    }
    List<Expression> operands = new ArrayList<>(arguments);
    if (function == ScalarFunction.CASE && operands.size() % 2 == 0) {
      operands.add(createLiteral(type, null));
    }
    IntFunction<DataType> parameterTypes =
        index -> {
          DataType actual = operands.get(index).type();
          return switch (function) {
            case CASE -> index % 2 == 0 && index < operands.size() - 1 ? BOOLEAN : type;
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, TRY_DIVIDE, MODULO ->
                type.isDecimal() && (actual.isDecimal() || actual.isInteger()) ? actual : type;
            case MAKE_ARRAY, MAKE_STRUCT, MAKE_MAP -> NestedEncoding.getElementType(type, index);
            case TRANSFORM, REDUCE, ARRAYS_ZIP, FROM_JSON -> actual;
            // The rounding functions and GET_FIELD.
            default -> index == 0 ? actual : INTEGER;
          };
        };
    return fold(function, type, castEach(operands, parameterTypes));
  }

  private Expression choose(Expression condition, Expression ifTrue, Expression otherwise) {
    return callTyped(ScalarFunction.CASE, otherwise.type(), List.of(condition, ifTrue, otherwise));
  }

  private List<Expression> castEach(List<Expression> arguments, IntFunction<DataType> types) {
    List<Expression> results = new ArrayList<>();
    for (Expression argument : arguments) {
      results.add(cast(argument, types.apply(results.size())));
    }
    return results;
  }

  private Expression cast(Expression value, DataType type) {
    return cast(ScalarFunction.CAST, value, type);
  }

  private Expression cast(ScalarFunction function, Expression value, DataType type) {
    if (value.type().equals(type)) {
      return value;
    }
    return isNullLiteral(value) ? createLiteral(type, null) : fold(function, type, List.of(value));
  }

  private Expression fold(ScalarFunction function, DataType type, List<Expression> arguments) {
    Call call = new Call(function, arguments, type);
    return arguments.stream().allMatch(Literal.class::isInstance)
        ? constantFolder.apply(call)
        : call;
  }

  private Expression expand(ScalarFunction function, DataType type, List<Expression> arguments) {
    Expression expansion = arguments.isEmpty() ? null : findExpansion(function, type, arguments);
    return expansion == null ? fold(function, type, arguments) : cast(expansion, type);
  }

  private @Nullable Expression findExpansion(
      ScalarFunction function, DataType type, List<Expression> arguments) {
    Expression first = arguments.getFirst();
    Expression last = arguments.getLast();
    boolean unary = arguments.size() == 1;
    return switch (function) {
      case IF -> choose(first, arguments.get(1), last);
      case NVL2 -> choose(call(ScalarFunction.IS_NOT_NULL, first), arguments.get(1), last);
      case NULLIF ->
          choose(call(ScalarFunction.EQUAL, first, last), createLiteral(type, null), first);
      case NANVL -> choose(call(ScalarFunction.IS_NAN, first), last, first);
      case IS_NULL -> call(ScalarFunction.NOT, call(ScalarFunction.IS_NOT_NULL, first));
      case IN -> expandIn(arguments);
      case ILIKE -> {
        List<Expression> operands = new ArrayList<>(arguments);
        operands.replaceAll(operand -> call(ScalarFunction.LOWER, operand));
        yield call(ScalarFunction.LIKE, operands);
      }
      case PMOD -> expandPositiveModulo(type, first, last);
      case EXTRACT -> expandExtract(first, last);
      case TO_DATE, TO_TIMESTAMP, TIMESTAMP_SECONDS, UNIX_TIMESTAMP -> unary ? first : null;
      case TRY_TO_TIMESTAMP -> unary ? cast(ScalarFunction.TRY_CAST, first, type) : null;
      case CONVERT_TIMEZONE -> {
        Expression utc =
            arguments.size() == 2 ? last : call(ScalarFunction.TO_UTC_TIMESTAMP, last, first);
        yield call(ScalarFunction.FROM_UTC_TIMESTAMP, utc, arguments.get(arguments.size() - 2));
      }
      default -> null;
    };
  }

  /** Leaves only non-null literals in the list; the other items become equality tests. */
  private Expression expandIn(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    List<Expression> lookup = new ArrayList<>(List.of(value));
    List<Expression> alternatives = new ArrayList<>();
    for (Expression item : arguments.subList(1, arguments.size())) {
      if (item instanceof Literal && !isNullLiteral(item)) {
        lookup.add(item);
      } else {
        alternatives.add(call(ScalarFunction.EQUAL, value, item));
      }
    }
    if (lookup.size() > 1) {
      alternatives.addFirst(
          fold(lookup.size() == 2 ? ScalarFunction.EQUAL : ScalarFunction.IN, BOOLEAN, lookup));
    }
    return alternatives.size() == 1
        ? alternatives.getFirst()
        : call(ScalarFunction.OR, alternatives);
  }

  private Expression expandPositiveModulo(DataType type, Expression dividend, Expression divisor) {
    Expression remainder = callTyped(ScalarFunction.MODULO, type, List.of(dividend, divisor));
    Expression zero = cast(createLiteral(INTEGER, 0), type);
    return choose(
        call(
            ScalarFunction.AND,
            call(ScalarFunction.LESS_THAN, remainder, zero),
            call(ScalarFunction.GREATER_THAN, divisor, zero)),
        callTyped(ScalarFunction.ADD, type, List.of(remainder, divisor)),
        remainder);
  }

  private Expression expandExtract(Expression field, Expression value) {
    if (!(field instanceof Literal literal && literal.value() instanceof String name)) {
      throw new WillowException(ErrorCode.INVALID_QUERY, "The field to extract must be a constant");
    }
    return switch (name.toUpperCase(Locale.ROOT)) {
      case "YEAR", "YEARS", "Y", "YR", "YRS" -> call(ScalarFunction.YEAR, value);
      case "YEAROFWEEK", "ISOYEAR" -> call(ScalarFunction.YEAR_OF_WEEK, value);
      case "QUARTER", "QTR" -> call(ScalarFunction.QUARTER, value);
      case "MONTH", "MONTHS", "MON", "MONS" -> call(ScalarFunction.MONTH, value);
      case "WEEK", "WEEKS", "W" -> call(ScalarFunction.WEEK_OF_YEAR, value);
      case "DAY", "DAYS", "D" -> call(ScalarFunction.DAY, value);
      case "DAYOFWEEK", "DOW" -> call(ScalarFunction.DAY_OF_WEEK, value);
      case "DAYOFWEEK_ISO", "DOW_ISO", "ISODOW" ->
          callTyped(
              ScalarFunction.ADD,
              INTEGER,
              List.of(call(ScalarFunction.WEEKDAY, value), createLiteral(INTEGER, 1)));
      case "DAYOFYEAR", "DOY" -> call(ScalarFunction.DAY_OF_YEAR, value);
      case "HOUR", "HOURS", "H", "HR", "HRS" -> call(ScalarFunction.HOUR, value);
      case "MINUTE", "MINUTES", "M", "MIN", "MINS" -> call(ScalarFunction.MINUTE, value);
      case "SECOND", "SECONDS", "S", "SEC", "SECS" -> call(ScalarFunction.SECOND, value);
      default ->
          throw new WillowException(ErrorCode.UNSUPPORTED, "Cannot extract the field " + name);
    };
  }

  private static Literal createLiteral(DataType type, @Nullable Object value) {
    return new Literal(value, type);
  }

  private static boolean isNullLiteral(Expression expression) {
    return expression instanceof Literal literal && literal.value() == null;
  }
}
