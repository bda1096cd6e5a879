package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives one form to the spellings that Spark takes for the same grouping key, such as {@code a > b}
 * and {@code b < a}. The form is only compared, never evaluated.
 */
final class CanonicalForm {
  private CanonicalForm() {}

  static Expression create(Expression expression) {
    if (!(expression instanceof Call configured)) {
      return expression;
    }
    Call call = EvaluationMode.decodeCall(configured).call();
    List<Expression> arguments = Lists.map(call.arguments(), CanonicalForm::create);
    Call canonical = reorderArguments(expandShorthand(withArguments(call, arguments)));
    // A chain is flattened without its mode, but try_add(a, b) is not a + b.
    EvaluationMode mode = EvaluationMode.decodeCall(configured).mode();
    boolean isChain =
        call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.MULTIPLY;
    return isChain && mode.errorMode() != EvaluationMode.ErrorMode.TRY
        ? canonical
        : mode.configureCall(canonical);
  }

  /**
   * Replaces each part of {@code expression} that is equivalent to one of {@code keys} by that key.
   */
  static Expression respellParts(Expression expression, Collection<Expression> keys) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    Expression form = create(call);
    return keys.stream()
        .filter(key -> create(key).equals(form))
        .findFirst()
        .orElseGet(
            () ->
                withArguments(call, Lists.map(call.arguments(), part -> respellParts(part, keys))));
  }

  private static Call expandShorthand(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case LEFT ->
          new Call(
              ScalarFunction.SUBSTRING,
              List.of(arguments.getFirst(), Expressions.createInteger(1), arguments.getLast()),
              call.type());
      case NVL2 ->
          new Call(
              ScalarFunction.IF,
              Lists.replace(
                  arguments,
                  0,
                  new Call(ScalarFunction.IS_NOT_NULL, arguments.subList(0, 1), DataType.BOOLEAN)),
              call.type());
      case LPAD, RPAD -> addThirdArgument(call, Expressions.createString(" "));
      case SPLIT -> addThirdArgument(call, Expressions.createInteger(-1));
      default -> call;
    };
  }

  private static Call addThirdArgument(Call call, Expression defaultValue) {
    return call.arguments().size() == 2
        ? withArguments(call, Lists.concat(call.arguments(), List.of(defaultValue)))
        : call;
  }

  private static Call reorderArguments(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case AND, OR, ADD, MULTIPLY, GREATEST, LEAST, BITWISE_AND, BITWISE_OR, BITWISE_XOR ->
          withArguments(
              call,
              sortArguments(arguments.stream().flatMap(argument -> flattenChain(call, argument))));
      case EQUAL, NOT_EQUAL, IS_DISTINCT_FROM, IS_NOT_DISTINCT_FROM ->
          withArguments(call, sortArguments(arguments.stream()));
      case IN ->
          withArguments(
              call,
              Lists.concat(arguments.subList(0, 1), sortArguments(arguments.stream().skip(1))));
      case GREATER_THAN -> new Call(ScalarFunction.LESS_THAN, arguments.reversed(), call.type());
      case GREATER_THAN_OR_EQUAL ->
          new Call(ScalarFunction.LESS_THAN_OR_EQUAL, arguments.reversed(), call.type());
      case NOT ->
          arguments.getFirst() instanceof Call operand ? negateComparison(operand, call) : call;
      default -> call;
    };
  }

  private static Call negateComparison(Call operand, Call negation) {
    List<Expression> arguments = operand.arguments();
    return switch (operand.function()) {
      case EQUAL -> new Call(ScalarFunction.NOT_EQUAL, arguments, operand.type());
      case LESS_THAN ->
          new Call(ScalarFunction.LESS_THAN_OR_EQUAL, arguments.reversed(), operand.type());
      case LESS_THAN_OR_EQUAL ->
          new Call(ScalarFunction.LESS_THAN, arguments.reversed(), operand.type());
      default -> negation;
    };
  }

  private static Stream<Expression> flattenChain(Call parent, Expression argument) {
    return argument instanceof Call call
            && call.function() == parent.function()
            && call.type().equals(parent.type())
        ? call.arguments().stream()
        : Stream.of(argument);
  }

  private static List<Expression> sortArguments(Stream<Expression> arguments) {
    return arguments.sorted(Comparator.comparing(Expression::toString)).toList();
  }

  private static Call withArguments(Call call, List<Expression> arguments) {
    return new Call(call.function(), arguments, call.type());
  }
}
