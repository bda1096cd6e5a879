package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.Signature;
import io.willow.plan.TypeCoercion;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, inspects and rewrites expressions. */
public final class Expressions {
  public static final Literal TRUE = new Literal(true, DataType.BOOLEAN);
  public static final Literal FALSE = new Literal(false, DataType.BOOLEAN);

  /** The literal NULL before its context gives it a type. */
  public static final Literal UNTYPED_NULL =
      new Literal(null, DataType.struct(List.of(new Field("$null", DataType.BOOLEAN))));

  public static final Set<ScalarFunction> COMPARISONS =
      Set.of(
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS_THAN,
          ScalarFunction.LESS_THAN_OR_EQUAL,
          ScalarFunction.GREATER_THAN,
          ScalarFunction.GREATER_THAN_OR_EQUAL);

  private Expressions() {}

  public static Literal createLong(long value) {
    return new Literal(value, DataType.BIGINT);
  }

  public static Literal createInteger(int value) {
    return new Literal(value, DataType.INTEGER);
  }

  public static Literal createString(String value) {
    return new Literal(value, DataType.VARCHAR);
  }

  public static Expression createCall(ScalarFunction function, Expression... arguments) {
    return createCall(function, List.of(arguments));
  }

  /** Resolves the function's signature and casts the arguments to it. */
  public static Expression createCall(ScalarFunction function, List<Expression> arguments) {
    Signature.Binding binding =
        function.bind(
            arguments.stream()
                .map(
                    argument ->
                        takesTypeFrom(argument, arguments) ? null : requireValue(argument).type())
                .toList());
    List<Expression> castArguments =
        IntStream.range(0, arguments.size())
            .mapToObj(
                index -> createCast(arguments.get(index), binding.parameterTypes().get(index)))
            .toList();
    return ConstantFolder.foldCall(new Call(function, castArguments, binding.returnType()));
  }

  /** Creates a call of a function that has no signature. */
  public static Expression createTypedCall(
      ScalarFunction function, List<Expression> arguments, DataType type) {
    return ConstantFolder.foldCall(new Call(function, arguments, type));
  }

  /** Returns whether {@code value} is NULL, or an untyped collection next to a typed one. */
  private static boolean takesTypeFrom(Expression value, List<? extends Expression> siblings) {
    return value.equals(UNTYPED_NULL)
        || (isUntypedCollection(value)
            && siblings.stream()
                .anyMatch(
                    sibling ->
                        sibling.type().kind() == value.type().kind()
                            && !isUntypedCollection(sibling)));
  }

  /** Recognizes {@code array()} and {@code map()}. */
  private static boolean isUntypedCollection(Expression value) {
    return value instanceof Call call && call.arguments().isEmpty() && call.type().isNested();
  }

  public static Expression createCast(Expression expression, DataType type) {
    if (isUntypedCollection(expression) && expression.type().kind() == type.kind()) {
      return new Literal(new byte[0], type);
    }
    return expression.type().equals(type)
        ? expression
        : ConstantFolder.foldCall(
            new Call(ScalarFunction.CAST, List.of(requireValue(expression)), type));
  }

  /** Gives an untyped NULL its default type and rejects an interval. */
  public static Expression requireValue(Expression expression) {
    if (expression.type().equals(Interval.TYPE)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "An interval can only be added to or subtracted from a date or timestamp");
    }
    return expression.equals(UNTYPED_NULL) ? new Literal(null, DataType.INTEGER) : expression;
  }

  public static DataType findCommonType(List<? extends Expression> expressions) {
    return expressions.stream()
        .filter(expression -> !takesTypeFrom(expression, expressions))
        .map(expression -> requireValue(expression).type())
        .reduce(
            (left, right) ->
                TypeCoercion.findCommonType(left, right)
                    .orElseThrow(
                        () ->
                            new WillowException(
                                ErrorCode.INVALID_QUERY,
                                "The types " + left + " and " + right + " have no common type")))
        .orElse(DataType.INTEGER);
  }

  public static Expression createConjunction(List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? TRUE
        : conjuncts.size() == 1
            ? conjuncts.getFirst()
            : new Call(ScalarFunction.AND, conjuncts, DataType.BOOLEAN);
  }

  public static List<Expression> splitConjuncts(Expression expression) {
    return Lists.filter(
        flattenCalls(ScalarFunction.AND, expression), conjunct -> !conjunct.equals(TRUE));
  }

  /** Returns the operands of nested calls to an associative function. */
  public static List<Expression> flattenCalls(ScalarFunction function, Expression expression) {
    return expression instanceof Call call && call.function() == function
        ? call.arguments().stream()
            .flatMap(argument -> flattenCalls(function, argument).stream())
            .toList()
        : List.of(expression);
  }

  public static Set<ColumnReference> findColumns(Expression expression) {
    return findColumns(Stream.of(expression));
  }

  public static Set<ColumnReference> findColumns(Stream<? extends Expression> expressions) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> collectColumns(expression, columns));
    return columns;
  }

  private static void collectColumns(Expression expression, Set<ColumnReference> columns) {
    switch (expression) {
      case ColumnReference column -> columns.add(column);
      case Call call -> call.arguments().forEach(argument -> collectColumns(argument, columns));
      case Literal _ -> {}
    }
  }

  /** Replaces each column id by the column's index in {@code layout}, as physical plans need. */
  public static List<Expression> resolveIndexes(
      List<? extends Expression> expressions, List<ColumnReference> layout) {
    Map<ColumnReference, ColumnReference> indexes = new HashMap<>();
    for (int index = 0; index < layout.size(); index++) {
      indexes.put(layout.get(index), new ColumnReference(index, layout.get(index).type()));
    }
    if (!indexes.keySet().containsAll(findColumns(expressions.stream()))) {
      throw new IllegalStateException(expressions + " read a column outside " + layout);
    }
    return Lists.map(expressions, expression -> substitute(expression, indexes));
  }

  public static int countNodes(Expression expression) {
    return expression instanceof Call call
        ? 1 + call.arguments().stream().mapToInt(Expressions::countNodes).sum()
        : 1;
  }

  public static boolean readsOnly(Expression expression, Collection<ColumnReference> columns) {
    return columns.containsAll(findColumns(expression));
  }

  /** Replaces each outermost subexpression that is a key of {@code replacements}. */
  public static Expression substitute(
      Expression expression, Map<? extends Expression, ? extends Expression> replacements) {
    Expression replacement = replacements.get(expression);
    if (replacement != null) {
      return replacement;
    }
    return expression instanceof Call call
        ? new Call(
            call.function(),
            Lists.map(call.arguments(), argument -> substitute(argument, replacements)),
            call.type())
        : expression;
  }
}
