package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Binds {@code array_sort} with a comparator as a stable sort by a key. The comparator must depend
 * only on how one expression of the left element compares with the same expression of the right.
 */
record ComparatorSort(Expression leftKey, Expression rightKey) {
  static Expression createSort(
      Expression array, int depth, Function<List<Expression>, Expression> comparator) {
    // The left parameter is also the element parameter of a transform at this depth.
    Expression left = HigherOrderFunctions.createParameter(depth, 1, array.type().elementType());
    Expression right = HigherOrderFunctions.createParameter(depth, 2, left.type());
    Expression body = comparator.apply(List.of(left, right));
    for (Expression key : streamSubexpressions(body).toList()) {
      ComparatorSort sort = new ComparatorSort(key, substitute(key, Map.of(left, right)));
      int signIfLess = sort.evaluateSign(body, -1).orElse(0);
      if (signIfLess != 0
          && sort.evaluateSign(body, 1).orElse(0) == -signIfLess
          && sort.evaluateSign(body, 0).isPresent()
          && streamSubexpressions(key).noneMatch(right::equals)) {
        return createCall(
            ScalarFunction.IF,
            createCall(
                ScalarFunction.GREATER_THAN,
                createCall(ScalarFunction.SIZE, array),
                Expressions.createInteger(1)),
            sortByKey(array, depth, rejectNull(key), /* ascending= */ signIfLess < 0),
            array);
      }
    }
    throw Errors.createUnsupported(
        "A comparator that does more than compare one key of two elements");
  }

  private static Stream<Expression> streamSubexpressions(Expression expression) {
    return expression instanceof Call call
        ? Stream.concat(
            Stream.of(call),
            call.arguments().stream().flatMap(ComparatorSort::streamSubexpressions))
        : Stream.empty();
  }

  private static Expression sortByKey(
      Expression array, int depth, Expression key, boolean ascending) {
    Expression entries =
        HigherOrderFunctions.createTransform(
            array,
            depth,
            parameters ->
                NestedValues.createStruct(
                    List.of("key", "position", "element"),
                    List.of(
                        key,
                        ascending
                            ? parameters.getFirst()
                            : createCall(ScalarFunction.NEGATE, parameters.getFirst()),
                        parameters.getLast())));
    return NestedValues.createFieldAccess(
        createCall(
            ScalarFunction.SORT_ARRAY, entries, ascending ? Expressions.TRUE : Expressions.FALSE),
        "element");
  }

  /**
   * Returns the sign of a number, or 1 and 0 for true and false, when the keys compare as {@code
   * order}.
   */
  private Optional<Integer> evaluateSign(Expression expression, int order) {
    if (!(expression instanceof Call(ScalarFunction function, List<Expression> arguments, _))) {
      return expression instanceof Literal(Integer value, _)
          ? Optional.of(Integer.signum(value))
          : Optional.empty();
    }
    if (arguments.equals(List.of(leftKey, rightKey))
        || arguments.equals(List.of(rightKey, leftKey))) {
      return evaluateComparison(function, arguments.getFirst().equals(leftKey) ? order : -order);
    }
    return switch (function) {
      case CASE, IF -> evaluateBranches(arguments, order);
      case SIGN -> evaluateSign(arguments.getFirst(), order);
      case CAST ->
          arguments.getFirst().type().isInteger()
              ? evaluateSign(arguments.getFirst(), order)
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private Optional<Integer> evaluateBranches(List<Expression> branches, int order) {
    Optional<Integer> first =
        branches.stream().findFirst().flatMap(branch -> evaluateSign(branch, order));
    return branches.size() == 1
        ? first
        : first.flatMap(
            holds ->
                evaluateBranches(
                    holds == 1 ? branches.subList(1, 2) : branches.subList(2, branches.size()),
                    order));
  }

  private static Optional<Integer> evaluateComparison(ScalarFunction function, int order) {
    return Optional.ofNullable(
        switch (function) {
          case SUBTRACT -> order;
          case EQUAL -> order == 0 ? 1 : 0;
          case LESS_THAN -> order < 0 ? 1 : 0;
          case LESS_THAN_OR_EQUAL -> order <= 0 ? 1 : 0;
          case GREATER_THAN -> order > 0 ? 1 : 0;
          case GREATER_THAN_OR_EQUAL -> order >= 0 ? 1 : 0;
          default -> null;
        });
  }

  /** With a NULL key the comparator is not a total order, so no sort by key can match it. */
  private static Expression rejectNull(Expression key) {
    Expression error =
        Expressions.createFailingCondition(
            "The comparator of array_sort defines no order for a NULL key; use coalesce on the"
                + " key");
    return createCall(
        ScalarFunction.IF,
        createCall(ScalarFunction.IS_NULL, key),
        new Call(ScalarFunction.CASE, List.of(error, key), key.type()),
        key);
  }
}
