package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;

import io.willow.plan.Expression;
import io.willow.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds binary bitwise operators with Spark's precedence, which differs from Calcite's. The parser
 * delivers {@code a | b} as {@code a << `$|`(depth) << b}; the depth of parentheses tells where a
 * chain of operators ends.
 */
final class BitwiseOperators {
  /** From the lowest precedence to the highest. */
  private static final List<List<String>> LEVELS =
      List.of(List.of("$|"), List.of("$^"), List.of("$&"), List.of("$<<", "$>>", "$>>>"));

  private BitwiseOperators() {}

  static Expression bindChain(SqlCall chain, ExpressionBinder binder) {
    List<Expression> operands = new ArrayList<>();
    List<String> operators = new ArrayList<>();
    SqlNode rest = chain;
    while (rest instanceof SqlCall call
        && FunctionCalls.getName(call).equals("<<")
        && getDepth(call) == getDepth(chain)) {
      operands.add(binder.bindOperand(call.operand(1)));
      operators.add(FunctionCalls.getName(getMarker(call)));
      ExpressionBinder.checkDepth(operators.size());
      rest = call.<SqlCall>operand(0).operand(0);
    }
    operands.add(binder.bindOperand(rest));
    return combineOperands(operands.reversed(), operators.reversed());
  }

  private static SqlCall getMarker(SqlCall operation) {
    return operation.<SqlCall>operand(0).operand(1);
  }

  private static int getDepth(SqlCall operation) {
    return getMarker(operation).<SqlLiteral>operand(0).intValue(true);
  }

  private static Expression combineOperands(List<Expression> operands, List<String> operators) {
    for (List<String> level : LEVELS) {
      int index = level.stream().mapToInt(operators::lastIndexOf).max().orElseThrow();
      if (index >= 0) {
        return createCall(
            getFunction(operators.get(index)),
            combineOperands(operands.subList(0, index + 1), operators.subList(0, index)),
            combineOperands(
                operands.subList(index + 1, operands.size()),
                operators.subList(index + 1, operators.size())));
      }
    }
    return operands.getFirst();
  }

  private static ScalarFunction getFunction(String marker) {
    return switch (marker) {
      case "$|" -> ScalarFunction.BITWISE_OR;
      case "$^" -> ScalarFunction.BITWISE_XOR;
      case "$&" -> ScalarFunction.BITWISE_AND;
      case "$<<" -> ScalarFunction.SHIFT_LEFT;
      case "$>>" -> ScalarFunction.SHIFT_RIGHT;
      default -> ScalarFunction.SHIFT_RIGHT_UNSIGNED;
    };
  }
}
