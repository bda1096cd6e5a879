package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Binds {@code array_sort} with a comparator. If that depends only on how one expression of the
 * left element compares with the same expression of the right, it is a sort by that key. Spark
 * passes the later element as the left one, so ties keep their order unless their sign is negative.
 * Otherwise, or if a key is NULL, all pairs are compared.
 */
record ComparatorSort(Expression leftKey, Expression rightKey) {
  /** Gives the inner transform parameters that no lambda inside the comparator has. */
  private static final int INNER_DEPTH = 1000;

  static Expression createSort(
      Expression array, int depth, Function<List<Expression>, Expression> comparator) {

    // The left parameter is also the element parameter of a transform at this depth.
    Expression left = HigherOrderFunctions.createParameter(depth, 1, array.type().elementType());
    Expression right = HigherOrderFunctions.createParameter(depth, 2, left.type());
    Expression body = comparator.apply(List.of(left, right));
    Expression byRank =
        sortByRank(
            array,
            depth,
            substitute(
                body,
                Map.of(
                    right,
                    HigherOrderFunctions.createParameter(depth + INNER_DEPTH, 1, left.type()))));
    for (Expression key : streamSubexpressions(body).toList()) {
      ComparatorSort sort = new ComparatorSort(key, substitute(key, Map.of(left, right)));
      int signIfLess = sort.evaluateSign(body, -1).orElse(0);
      if (signIfLess != 0
          && sort.evaluateSign(body, 1).orElse(0) == -signIfLess
          && sort.evaluateSign(body, 0).isPresent()
          && streamSubexpressions(key).noneMatch(right::equals)) {
        Expression hasNullKey =
            createCall(
                ScalarFunction.ARRAY_CONTAINS,
                HigherOrderFunctions.createTransform(
                    array, depth, _ -> createCall(ScalarFunction.IS_NULL, key)),
                Expressions.TRUE);
        return createCall(
            ScalarFunction.IF,
            hasNullKey,
            byRank,
            sortByKey(
                array,
                depth,
                key,
                /* ascending= */ signIfLess < 0,
                /* reversesTies= */ sort.evaluateSign(body, 0).orElseThrow() < 0));
      }
    }
    return byRank;
  }

  /**
   * Counts the predecessors of each element. {@code order} compares the element of a transform at
   * {@code depth} with that of an inner one. The counts are distinct only if it is a consistent
   * order; otherwise Spark's result depends on its sorting algorithm.
   */
  private static Expression sortByRank(Expression array, int depth, Expression order) {
    Expression sign =
        createCall(
            ScalarFunction.COALESCE,
            order,
            createCast(
                createCall(
                    ScalarFunction.RAISE_ERROR,
                    createString("The comparator of array_sort returned NULL")),
                order.type()));
    Expression entries =
        createCall(
            ScalarFunction.SORT_ARRAY,
            HigherOrderFunctions.createTransform(
                array,
                depth,
                outer -> {
                  Expression follows =
                      HigherOrderFunctions.createTransform(
                          array,
                          depth + INNER_DEPTH,
                          inner ->
                              Operators.createCase(
                                  List.of(
                                      createCall(
                                          ScalarFunction.EQUAL, outer.getFirst(), inner.getFirst()),
                                      createCall(
                                          ScalarFunction.GREATER_THAN,
                                          outer.getFirst(),
                                          inner.getFirst())),
                                  List.of(
                                      Expressions.FALSE,
                                      createCall(
                                          ScalarFunction.GREATER_THAN_OR_EQUAL,
                                          sign,
                                          createInteger(0)),
                                      createCall(
                                          ScalarFunction.GREATER_THAN, sign, createInteger(0)))));
                  return NestedValues.createStruct(
                      List.of("rank", "element"),
                      List.of(
                          createCall(
                              ScalarFunction.SIZE,
                              createCall(ScalarFunction.ARRAY_REMOVE, follows, Expressions.FALSE)),
                          outer.getLast()));
                }));
    Expression isConsistent =
        createCall(
            ScalarFunction.OR,
            createCall(
                ScalarFunction.EQUAL,
                NestedValues.createFieldAccess(entries, "rank"),
                HigherOrderFunctions.createTransform(array, depth, List::getFirst)),
            createCall(ScalarFunction.IS_NULL, array),
            Expressions.createFailingCondition(
                "The comparator of array_sort is not a consistent order; make it handle NULL and ties"));
    return Operators.createCase(
        List.of(isConsistent),
        List.of(NestedValues.createFieldAccess(entries, "element"), Expressions.UNTYPED_NULL));
  }

  private static Stream<Expression> streamSubexpressions(Expression expression) {
    return expression instanceof Call call
        ? Stream.concat(
            Stream.of(call),
            call.arguments().stream().flatMap(ComparatorSort::streamSubexpressions))
        : Stream.empty();
  }

  private static Expression sortByKey(
      Expression array, int depth, Expression key, boolean ascending, boolean reversesTies) {
    Expression entries =
        HigherOrderFunctions.createTransform(
            array,
            depth,
            parameters ->
                NestedValues.createStruct(
                    List.of("key", "position", "element"),
                    List.of(
                        key,
                        ascending != reversesTies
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
}
