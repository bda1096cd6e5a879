package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Lists;
import java.util.List;
import java.util.function.IntFunction;

/** Implements {@code spark.sql.mapKeyDedupPolicy=LAST_WIN}. */
final class DuplicateMapKeys {
  private DuplicateMapKeys() {}

  /** Rewrites {@code value} if it is a call that builds a map and fails on a duplicate key. */
  static Expression keepLastValues(Expression value) {
    if (!(value instanceof Call(ScalarFunction function, List<Expression> arguments, _))) {
      return value;
    }
    return switch (function) {
      case MAP_FROM_ARRAYS -> createMap(arguments::get);
      case MAP_CONCAT ->
          createMap(
              side ->
                  createCall(
                      ScalarFunction.CONCAT,
                      Lists.map(
                          arguments,
                          map ->
                              createCall(
                                  side == 0 ? ScalarFunction.MAP_KEYS : ScalarFunction.MAP_VALUES,
                                  map))));
      case MAKE_MAP ->
          hasDistinctConstantKeys(arguments)
              ? value
              : createMap(
                  side ->
                      NestedValues.createArray(FunctionCalls.selectAlternating(arguments, side)));
      case STR_TO_MAP -> createMap(side -> splitEntries(arguments, side));
      default -> value;
    };
  }

  /** {@code arrays} gives the keys for 0 and the values for 1. */
  private static Expression createMap(IntFunction<Expression> arrays) {
    return createCall(ScalarFunction.MAP_OF_LAST_VALUES, arrays.apply(0), arrays.apply(1));
  }

  private static boolean hasDistinctConstantKeys(List<Expression> keysAndValues) {
    List<Expression> keys = FunctionCalls.selectAlternating(keysAndValues, 0);
    return keys.stream().filter(Literal.class::isInstance).distinct().count() == keys.size();
  }

  private static Expression splitEntries(List<Expression> arguments, int side) {
    Expression entries =
        createCall(
            ScalarFunction.SPLIT,
            arguments.getFirst(),
            arguments.size() > 1 ? arguments.get(1) : createString(","));
    Expression keyDelimiter =
        createString(
            arguments.size() > 2 ? FunctionCalls.requireConstantString(arguments.get(2)) : ":");
    return HigherOrderFunctions.createTransform(
        entries,
        0,
        parameters ->
            createCall(
                ScalarFunction.GET,
                createCall(
                    ScalarFunction.SPLIT, parameters.getLast(), keyDelimiter, createInteger(2)),
                createInteger(side)));
  }
}
