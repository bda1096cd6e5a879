package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.Signature;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds, inspects and rewrites expressions. */
public final class Expressions {
  public static final Literal TRUE = new Literal(true, DataType.BOOLEAN);
  public static final Literal FALSE = new Literal(false, DataType.BOOLEAN);

  /** The literal NULL before its context gives it a type. */
  public static final Literal UNTYPED_NULL = new Literal(null, DataType.VOID);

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

  /** Returns {@code column}, or else a NULL of its type. */
  static Expression keepColumnIf(boolean isKept, ColumnReference column) {
    return isKept ? column : new Literal(null, column.type());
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
    List<@Nullable DataType> types = new ArrayList<>(arguments.size());
    for (Expression argument : arguments) {
      types.add(isVoid(argument) ? null : argument.type());
    }
    Signature.Binding binding = function.bind(types, Dialect.getCurrent().isAnsi());
    TimestampParameters.recordFlow(flow -> flow.addCall(function, arguments, binding));
    List<Expression> castArguments = new ArrayList<>(arguments.size());
    for (Expression argument : arguments) {
      castArguments.add(createCast(argument, binding.parameterTypes().get(castArguments.size())));
    }
    return createTypedCall(function, castArguments, binding.returnType());
  }

  /** Keeps the operands' type, where SQL's rules would widen it. */
  public static Expression createOperation(
      ScalarFunction function, Expression left, Expression right) {
    return new Call(function, List.of(left, right), left.type());
  }

  /** Creates a call of a function that has no signature. */
  public static Expression createTypedCall(
      ScalarFunction function, List<Expression> arguments, DataType type) {
    Call call = Dialect.getCurrent().configureCall(new Call(function, arguments, type));
    Expression folded = ConstantFolder.foldCall(call);
    TimestampParameters.recordFlow(flow -> flow.addSource(folded, call));
    return folded;
  }

  /**
   * Makes the outermost call of {@code expression}, which must have a kernel, give NULL on errors.
   */
  public static Expression returnNullOnError(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    EvaluationMode.ConfiguredCall configured = EvaluationMode.decodeCall(call);
    return configured
        .mode()
        .withErrorMode(EvaluationMode.ErrorMode.TRY)
        .configureCall(configured.call());
  }

  /** Keeps the bytes of {@code value} under another type of the same physical type. */
  public static Expression reinterpret(Expression value, DataType type) {
    return value.type().equals(type)
        ? value
        : createTypedCall(ScalarFunction.REINTERPRET, List.of(value), type);
  }

  /** Casts as an assignment to a column does, which fails on an overflow in both ANSI modes. */
  public static Expression createStrictCast(Expression expression, DataType type) {
    return Dialect.getCurrent().withAnsi(true).runInScope(() -> createCast(expression, type));
  }

  public static Expression createCast(Expression expression, DataType type) {
    if (expression.type().equals(type)) {
      return expression;
    }
    if (expression.equals(UNTYPED_NULL)) {
      return new Literal(null, type);
    }
    if (expression instanceof Call call && takesElementTypes(call, type)) {
      return new Call(
          call.function(),
          IntStream.range(0, call.arguments().size())
              .mapToObj(
                  index ->
                      createCast(
                          call.arguments().get(index),
                          type.childType(index % type.children().size())))
              .toList(),
          type);
    }
    return createTypedCall(ScalarFunction.CAST, List.of(expression), type);
  }

  /** Returns whether a cast of {@code call} can be applied to the arguments of that constructor. */
  private static boolean takesElementTypes(Call call, DataType type) {
    return Set.of(ScalarFunction.MAKE_ARRAY, ScalarFunction.MAKE_MAP, ScalarFunction.MAKE_STRUCT)
            .contains(call.function())
        && call.type().kind() == type.kind()
        && call.type().children().size() == type.children().size();
  }

  public static Expression divideAsDouble(Expression dividend, Expression divisor) {
    return createOperation(
        ScalarFunction.DIVIDE,
        createCast(dividend, DataType.DOUBLE),
        createCast(divisor, DataType.DOUBLE));
  }

  public static boolean isVoid(Expression expression) {
    return expression.type().equals(DataType.VOID);
  }

  /** Casts a VOID to INT, for a use that needs another type. */
  public static Expression requireValue(Expression expression) {
    return isVoid(expression) ? createCast(expression, DataType.INTEGER) : expression;
  }

  public static DataType findCommonType(List<? extends Expression> expressions) {
    TimestampParameters.recordFlow(flow -> flow.addCoercion(expressions));
    return expressions.stream()
        .map(Expression::type)
        .reduce(
            DataType.VOID,
            (left, right) ->
                TypeCoercion.findCommonType(left, right, Dialect.getCurrent().isAnsi())
                    .orElseThrow(
                        () ->
                            new WillowException(
                                ErrorCode.INVALID_QUERY,
                                "The types " + left + " and " + right + " have no common type")));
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
    Set<ColumnReference> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  public static Set<ColumnReference> findColumns(Stream<? extends Expression> expressions) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> collectColumns(expression, columns));
    return columns;
  }

  private static void collectColumns(Expression expression, Set<ColumnReference> columns) {
    if (expression instanceof ColumnReference column) {
      columns.add(column);
    } else if (expression instanceof Call call) {
      for (Expression argument : call.arguments()) {
        collectColumns(argument, columns);
      }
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
    // Unlike substitute, this does not hash each call with all its arguments.
    return Lists.map(expressions, expression -> replaceColumns(expression, indexes));
  }

  private static Expression replaceColumns(
      Expression expression, Map<ColumnReference, ColumnReference> replacements) {
    if (expression instanceof Call call) {
      return new Call(
          call.function(),
          Lists.map(call.arguments(), argument -> replaceColumns(argument, replacements)),
          call.type());
    }
    return expression instanceof ColumnReference column
        ? replacements.getOrDefault(column, column)
        : expression;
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

  /** Returns a condition whose evaluation fails the query with {@code message}. */
  public static Expression createFailingCondition(String message) {
    return createCall(
        ScalarFunction.IS_NULL, createCall(ScalarFunction.RAISE_ERROR, createString(message)));
  }

  /**
   * Returns the literal that {@code column} has in every row of {@code relation}, or else the
   * column.
   */
  static Expression inlineConstant(Relation relation, ColumnReference column) {
    Expression value =
        switch (relation) {
          case Project project -> project.assignments().get(column);
          case Relation.Expand expand -> {
            List<Expression> values =
                expand.projections().stream()
                    .map(projection -> projection.get(expand.columns().indexOf(column)))
                    .distinct()
                    .toList();
            yield values.size() == 1 ? values.getFirst() : null;
          }
          case Filter _ -> column;
          default -> null;
        };
    Expression inlined =
        value instanceof ColumnReference source
            ? inlineConstant(relation.inputs().getFirst(), source)
            : value;
    return inlined instanceof Literal ? inlined : column;
  }
}
