package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.ScalarFunction;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * What expressions above an aggregation may use.
 *
 * @param keys the output column of each GROUP BY expression
 * @param results the output column of each aggregate call
 * @param setIndex the index in {@code sets} of each row's grouping set
 */
record Grouping(
    Map<Expression, ColumnReference> keys,
    IdentityHashMap<FunctionCall, Expression> results,
    List<List<Expression>> sets,
    Expression setIndex) {
  /** Returns one bit per argument, set where the row's grouping set lacks that key. */
  Expression createGroupingId(List<Expression> arguments) {
    if (!keys.keySet().containsAll(arguments)) {
      throw Errors.createInvalid("The arguments of GROUPING must be GROUP BY expressions");
    }
    List<Expression> branches = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      long bits = 0;
      for (Expression key : arguments.isEmpty() ? keys.keySet() : arguments) {
        bits = bits * 2 + (sets.get(index).contains(key) ? 0 : 1);
      }
      branches.addAll(
          List.of(
              createCall(ScalarFunction.EQUAL, setIndex, createInteger(index)), createLong(bits)));
    }
    return new Call(ScalarFunction.CASE, branches, DataType.BIGINT);
  }
}
