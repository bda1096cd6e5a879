package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.requireValue;
import static io.willow.sql.logical.Expressions.splitConjuncts;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.MetadataColumns;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.parser.ParsedQuery;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.jspecify.annotations.Nullable;

/**
 * Binds expressions over one relation. Subqueries, windows and computed columns extend that
 * relation as they are met.
 */
final class ExpressionBinder {
  /** Workers decode and evaluate expressions recursively. */
  private static final int MAX_EXPRESSION_DEPTH = 200;

  final Scope scope;
  final NameResolver names = new NameResolver(this);
  final HigherOrderFunctions lambdas = new HigherOrderFunctions(this);
  final TimeWindows timeWindows = new TimeWindows(this);

  /** Replaced while the body of a macro is bound. */
  Environment environment;

  /** Set once the relation is aggregated. */
  @Nullable Grouping grouping;

  private final Map<Expression, ColumnReference> assignedColumns = new HashMap<>();
  private final Map<ColumnReference, Expression> pendingAssignments = new LinkedHashMap<>();
  private final Map<SqlCall, Expression> boundValues = new HashMap<>();

  private @Nullable WindowBinder windowBinder;
  private @Nullable Function<SqlCall, Expression> aggregateBinder;
  private Relation relation;

  private int depth;

  ExpressionBinder(BoundQuery input, Environment environment) {
    this.environment = environment;
    this.scope = new Scope(input.columns());
    this.relation = input.relation();
  }

  Relation getRelation() {
    relation = Project.appendColumns(relation, pendingAssignments);
    pendingAssignments.clear();
    return relation;
  }

  /**
   * Replaces the relation by one that is derived from {@link #getRelation} and keeps its columns.
   */
  void setRelation(Relation extended) {
    if (lambdas.isInsideLambda()) {
      throw Errors.createUnsupported("A subquery, window or random function inside a lambda");
    }
    relation = extended;
  }

  void setAggregation(Relation aggregate, Grouping newGrouping) {
    relation = aggregate;
    grouping = newGrouping;
    assignedColumns.clear();
    boundValues
        .values()
        .removeIf(value -> !readsOnly(value, findColumns(newGrouping.keys().keySet().stream())));
  }

  void addFilter(Expression predicate) {
    relation = Filter.create(getRelation(), splitConjuncts(predicate));
  }

  /** Makes the aliases and windows of {@code select} available. */
  void enterSelectList(SqlSelect select) {
    windowBinder = new WindowBinder(this, select.getWindowList());
    names.enterSelectList(select);
  }

  /** Gives the value of a subquery that an input of the relation computes. */
  void setBoundValue(SqlCall subquery, Expression value) {
    boundValues.put(subquery, value);
  }

  /** Returns a column of the relation that holds the value of {@code expression}. */
  ColumnReference assignColumn(Expression expression) {
    if (expression instanceof Call
        && findColumns(expression).stream().anyMatch(pendingAssignments::containsKey)) {
      relation = getRelation();
    }
    return assignedColumns.computeIfAbsent(
        requireValue(expression),
        value -> environment.allocator().assignColumn(value, pendingAssignments));
  }

  /** Returns a new column with the values of {@code column}. */
  ColumnReference copyColumn(ColumnReference column) {
    ColumnReference copy = environment.allocator().createColumn(column.type());
    pendingAssignments.put(copy, pendingAssignments.getOrDefault(column, column));
    return copy;
  }

  Expression bindExpression(SqlNode node) {
    return environment.locateErrors(node, () -> applyGrouping(bindOperand(node)));
  }

  Expression bindPredicate(SqlNode node) {
    return environment.locateErrors(node, () -> Operators.requireBoolean(bindExpression(node)));
  }

  /** Binds {@code (a, b)} as two values and anything else as one. */
  List<Expression> bindRow(SqlNode node) {
    return Lists.map(Operators.listRowFields(node), this::bindExpression);
  }

  /** Rewrites an expression over the FROM clause into one over the aggregation, if there is one. */
  Expression applyGrouping(Expression expression) {
    if (grouping == null) {
      return expression;
    }
    findUngroupedColumn(expression)
        .ifPresent(
            column -> {
              throw Errors.createInvalid(
                  "Column "
                      + column.name()
                      + " must be in GROUP BY or inside an aggregate function");
            });
    return substitute(expression, grouping.keys());
  }

  /** Returns a column that {@code expression} reads, but that the aggregation has removed. */
  Optional<NamedColumn> findUngroupedColumn(Expression expression) {
    if (grouping == null) {
      return Optional.empty();
    }
    Set<ColumnReference> columns = findColumns(substitute(expression, grouping.keys()));
    grouping.keys().values().forEach(columns::remove);
    return scope.columns().stream().filter(column -> columns.contains(column.value())).findFirst();
  }

  static void checkDepth(int depth) {
    if (depth > MAX_EXPRESSION_DEPTH) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The expression is nested more than " + MAX_EXPRESSION_DEPTH + " levels deep");
    }
  }

  /** Binds a part of an expression, without {@link #applyGrouping}. */
  Expression bindOperand(SqlNode node) {
    checkDepth(++depth);
    Expression expression =
        environment.locateErrors(
            node,
            () ->
                switch (node) {
                  case SqlIdentifier name ->
                      lambdas.findParameter(name.names).orElseGet(() -> names.bindIdentifier(name));
                  case SqlNumericLiteral number -> createInteger(number.intValue(true));
                  case SqlLiteral literal ->
                      literal.getValue() == null
                          ? Expressions.UNTYPED_NULL
                          : new Literal(literal.booleanValue(), DataType.BOOLEAN);
                  case SqlCall call -> bindCall(call);
                  default -> throw Errors.createUnsupported(node);
                });
    depth--;
    return environment.source().getSettings().keepsLastMapValue()
        ? DuplicateMapKeys.keepLastValues(expression)
        : expression;
  }

  private Expression bindCall(SqlCall call) {
    if (boundValues.getOrDefault(call, environment.source().findConstant(call))
        instanceof Expression known) {
      return known;
    }
    if (SubqueryBinder.hasSubqueryOperand(call) || call.isA(SqlKind.QUERY)) {
      SubqueryBinder subqueries = new SubqueryBinder(this);
      return rememberValue(
          call,
          call.isA(SqlKind.QUERY) ? subqueries.bindScalar(call) : subqueries.bindPredicate(call));
    }
    if (call.getKind() == SqlKind.OVER) {
      if (windowBinder == null) {
        throw Errors.createInvalid(
            "A window function is allowed only in the select list, QUALIFY and ORDER BY");
      }
      return windowBinder.bindWindow(call);
    }
    if (AggregateSyntax.parse(call).isAggregate()) {
      if (aggregateBinder != null) {
        return aggregateBinder.apply(call);
      }
      Expression result = grouping == null ? null : grouping.results().get(call);
      if (result == null) {
        throw Errors.createInvalid("An aggregate function is not allowed here");
      }
      return result;
    }
    if (!lambdas.hasParameters() && names.findHiddenGroupingKey(call) instanceof Expression key) {
      return key;
    }
    if (!(call.getOperator() instanceof SqlUnresolvedFunction)) {
      return new Operators(this).bindOperator(call);
    }
    String name = FunctionCalls.getName(call);
    if (call.getFunctionQuantifier() != null) {
      throw Errors.createInvalid(name + " is not an aggregate function");
    }
    if (new Operators(this).bindArithmeticFunction(call) instanceof Expression result) {
      return result;
    }
    if (HigherOrderFunctions.hasLambda(call)) {
      return lambdas.bindCall(call);
    }
    if (name.equals("struct") || name.equals("arrays_zip")) {
      return NestedValues.bindNamedFields(call, this);
    }
    if (Set.of("rand", "random", "uuid", "monotonically_increasing_id").contains(name)) {
      return rememberValue(call, RandomFunctions.bindCall(call, this));
    }
    if (name.equals("input_file_name")) {
      return rememberValue(call, ScanMetadata.bindColumn(MetadataColumns.FILE_NAME, this));
    }
    List<Expression> arguments = bindArguments(call.getOperandList());
    if (FunctionMacros.findMacro(name, arguments.size()) instanceof FunctionMacros.Macro macro) {
      return expandMacro(macro, arguments);
    }
    if (TimeWindows.isTimeWindow(call)) {
      return timeWindows.bindCall(name, arguments);
    }
    return grouping != null && (name.equals("grouping") || name.equals("grouping_id"))
        ? grouping.createGroupingId(arguments)
        : FunctionCalls.createFunctionCall(name, arguments, environment);
  }

  /**
   * An alias, or a position in GROUP BY, can lead to a call that has extended the relation before.
   */
  private Expression rememberValue(SqlCall call, Expression value) {
    setBoundValue(call, value);
    return value;
  }

  /** Binds the operands of a function, among which a star stands for its columns. */
  List<Expression> bindArguments(List<SqlNode> operands) {
    return operands.stream()
        .flatMap(
            operand ->
                findStarColumns(operand) instanceof List<NamedColumn> columns
                    ? columns.stream().map(NamedColumn::value)
                    : Stream.of(bindOperand(operand)))
        .toList();
  }

  @Nullable List<NamedColumn> findStarColumns(SqlNode node) {
    return node instanceof SqlIdentifier name && (name.isStar() || Operators.isMarker(name, "$all"))
        ? scope.expandStar(name.names.subList(0, name.names.size() - 1))
        : null;
  }

  Expression expandMacro(FunctionMacros.Macro macro, List<Expression> arguments) {
    return bindSelectItem(macro.parseBody(), macro.createScope(arguments));
  }

  /** Binds the only select item of a query that was parsed separately. */
  Expression bindSelectItem(ParsedQuery query, Scope parameters) {
    if (!(query.getRoot() instanceof SqlSelect select)
        || select.getSelectList().size() != 1
        || select.getFrom() != null) {
      throw Errors.createInvalid("Expected one expression");
    }
    Environment caller = environment;
    environment = caller.withMacro(query);
    Expression result = lambdas.bindWithParameters(select.getSelectList().getFirst(), parameters);
    environment = caller;
    return result;
  }

  /** Runs {@code action}, during which {@code binder} gives the value of each aggregate call. */
  Expression bindWithAggregates(Function<SqlCall, Expression> binder, Supplier<Expression> action) {
    Function<SqlCall, Expression> previous = aggregateBinder;
    aggregateBinder = binder;
    Expression result = action.get();
    aggregateBinder = previous;
    return result;
  }
}
