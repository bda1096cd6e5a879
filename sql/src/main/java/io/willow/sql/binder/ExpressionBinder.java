package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.splitConjuncts;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.IntervalLiteral;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.session.Definition;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.Assignment;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FieldAccess;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;
import io.willow.sql.syntax.ExpressionNode.Lambda;
import io.willow.sql.syntax.ExpressionNode.MetadataColumn;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.ExpressionNode.Subquery;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.WindowDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private final IdentityHashMap<ExpressionNode, Expression> boundValues = new IdentityHashMap<>();

  private final IdentityHashMap<ExpressionNode, Expression> valuesByNode;
  private @Nullable WindowBinder windowBinder;
  private @Nullable Function<FunctionCall, Expression> aggregateBinder;
  private @Nullable Expression fileUri;
  private Relation relation;

  private int depth;

  ExpressionBinder(BoundQuery input, Environment environment) {
    this(input, environment, new IdentityHashMap<>());
  }

  private ExpressionBinder(
      BoundQuery input,
      Environment environment,
      IdentityHashMap<ExpressionNode, Expression> valuesByNode) {
    this.environment = environment;
    this.scope = new Scope(input.columns());
    this.relation = input.relation();
    this.valuesByNode = valuesByNode;
  }

  /** Returns a binder that gives an expression the value that it had before the aggregation. */
  ExpressionBinder createInputBinder() {
    ExpressionBinder binder =
        new ExpressionBinder(
            new BoundQuery(Relation.Values.SINGLE_ROW, scope.columns()), environment, valuesByNode);
    binder.timeWindows.addAll(timeWindows);
    return binder;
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
    Set<ColumnReference> keyInputs = findColumns(newGrouping.keys().keySet().stream());
    boundValues.values().removeIf(value -> !readsOnly(value, keyInputs));
  }

  void addFilter(Expression predicate) {
    relation = Filter.create(getRelation(), splitConjuncts(predicate));
  }

  boolean hasRequestedInputOrder() {
    return RowOrders.hasRequestedOrder(relation, environment.allocator().getSharedDefinitions());
  }

  /** Makes the aliases and windows of {@code select} available. */
  void enterSelectList(Select select) {
    windowBinder = new WindowBinder(this, select);
    names.enterSelectList(select);
  }

  /** Gives the value of a subquery that an input of the relation computes. */
  void setBoundValue(ExpressionNode subquery, Expression value) {
    boundValues.put(subquery, value);
  }

  /** Returns a column of the relation that holds the value of {@code expression}. */
  ColumnReference assignColumn(Expression expression) {
    if (expression instanceof Call
        && findColumns(expression).stream().anyMatch(pendingAssignments::containsKey)) {
      relation = getRelation();
    }
    if (TimestampParameters.isUndecidedConstant(expression)) {
      return environment.allocator().assignColumn(expression, pendingAssignments);
    }
    ColumnReference column =
        assignedColumns.computeIfAbsent(
            expression, value -> environment.allocator().assignColumn(value, pendingAssignments));
    // Equal expressions over columns and different parameters share the column.
    TimestampParameters.recordFlow(flow -> flow.addSource(column, expression));
    return column;
  }

  /** Like {@link #assignColumn}, for a value by which rows are grouped or sorted. */
  ColumnReference assignKey(Expression expression) {
    return assignColumn(Comparisons.normalizeKey(expression));
  }

  /** Returns a new column with the values of {@code column}. */
  ColumnReference copyColumn(ColumnReference column) {
    ColumnReference copy = environment.allocator().createCopy(column);
    pendingAssignments.put(copy, pendingAssignments.getOrDefault(column, column));
    return copy;
  }

  Expression bindExpression(ExpressionNode node) {
    return environment.locateErrors(node, () -> applyGrouping(bindOperand(node)));
  }

  Expression bindPredicate(ExpressionNode node) {
    return environment.locateErrors(node, () -> Operators.requireBoolean(bindExpression(node)));
  }

  /** Binds {@code (a, b)} as two values and anything else as one. */
  List<Expression> bindRow(ExpressionNode node) {
    return Lists.map(node.listRowFields(), this::bindExpression);
  }

  /** Rewrites an expression over the FROM clause into one over the aggregation, if there is one. */
  Expression applyGrouping(Expression expression) {
    if (grouping == null) {
      return expression;
    }

    Expression respelled =
        findUngroupedColumn(expression).isEmpty()
            ? expression
            : CanonicalForm.respellParts(expression, grouping.keys().keySet());
    findUngroupedColumn(respelled)
        .ifPresent(
            column -> {
              throw Errors.createInvalid(
                  "Column "
                      + column.name()
                      + " must be in GROUP BY or inside an aggregate function");
            });
    return substitute(respelled, grouping.keys());
  }

  /** Returns a column that {@code expression} reads, but that the aggregation has removed. */
  Optional<NamedColumn> findUngroupedColumn(Expression expression) {
    if (grouping == null) {
      return Optional.empty();
    }
    Set<ColumnReference> columns = findColumns(substitute(expression, grouping.keys()));
    grouping.outputs().values().forEach(columns::remove);
    return scope.columns().stream().filter(column -> columns.contains(column.value())).findFirst();
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_EXPRESSION_DEPTH) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The expression is nested more than " + MAX_EXPRESSION_DEPTH + " levels deep");
    }
  }

  /** Binds a part of an expression, without {@link #applyGrouping}. */
  Expression bindOperand(ExpressionNode node) {
    checkDepth(++depth);
    Expression expression = environment.locateErrors(node, () -> bindNode(node));
    depth--;
    environment.allocator().getExpressionSizes().checkSize(expression);
    if (expression.type().isNumeric() || expression.type().equals(DataType.VARCHAR)) {
      TimestampParameters.recordFlow(flow -> flow.addInstantUses(listOperandValues(node)));
    }
    if (!environment.isMacro()) {
      valuesByNode.put(node, expression);
    }
    return environment.getSettings().keepsLastMapValue()
        ? DuplicateMapKeys.keepLastValues(expression)
        : expression;
  }

  List<Expression> listOperandValues(ExpressionNode node) {
    return node.listChildren().stream()
        .flatMap(
            child ->
                Stream.ofNullable(
                    child instanceof ExpressionNode operand ? findValue(operand) : null))
        .toList();
  }

  /** Returns the last result of {@link #bindOperand} for {@code node}, or null. */
  @Nullable Expression findValue(ExpressionNode node) {
    return valuesByNode.get(node);
  }

  /** Returns the definition of a window that has been bound. */
  WindowDefinition.Specification resolveWindow(WindowDefinition window) {
    return requireNonNull(windowBinder).resolveWindow(window, new HashSet<>());
  }

  private Expression bindNode(ExpressionNode node) {
    if (names.findGroupingKey(node) instanceof Expression key) {
      return key;
    }
    if (boundValues.get(node) instanceof Expression known) {
      return known;
    }
    return ExpressionTypes.recordValue(node, createValue(node));
  }

  private Expression createValue(ExpressionNode node) {
    return switch (node) {
      case Constant constant -> constant.literal();
      case IntervalConstant interval -> IntervalLiteral.parseInterval(interval);
      case ColumnName name ->
          lambdas
              .findParameter(name.parts())
              .orElseGet(() -> ExpressionTypes.bindName(name, names));
      case ExpressionNode.BoundColumn column -> column.value();
      case Operation operation -> {
        Expression value = new Operators(this).bindOperation(operation);
        yield operation.operator() == Operator.NOT && Operators.containsMembership(operation)
            ? rememberValue(node, value)
            : value;
      }
      case Case branches -> new Operators(this).bindCase(branches);
      case Cast cast -> {
        Expression operand = bindOperand(cast.value());
        Expression value =
            TimestampParameters.bindLiteral(
                cast.span().start(), operand, FunctionCalls.bindCast(cast, operand));
        yield removeCharType(value);
      }
      case Assignment assignment ->
          ColumnValues.enforceLength(
              ColumnValues.assignValue(
                  bindOperand(assignment.value()),
                  assignment.column(),
                  assignment.byName(),
                  environment.getSettings()),
              assignment.column().name(),
              assignment.length());
      case MetadataColumn column ->
          rememberValue(node, ScanMetadata.bindColumn(column.field(), this));
      case FieldAccess access ->
          NestedValues.createFieldAccess(bindOperand(access.value()), access.field());
      case Row row -> NestedValues.bindNamedFields(row.fields(), /* zips= */ false, this);
      case FunctionCall call ->
          AggregateCallBinder.isAggregate(call, environment) ? bindAggregate(call) : bindCall(call);
      case ExpressionNode.UserCall call -> UserFunctions.bindCall(call, this);
      case Subquery subquery -> rememberValue(node, new SubqueryBinder(this).bindValue(subquery));
      case Over over -> {
        if (windowBinder == null) {
          throw Errors.createInvalid(
              "A window function is allowed only in the select list, QUALIFY and ORDER BY");
        }
        yield windowBinder.bindWindow(over);
      }
      case Lambda _ ->
          throw Errors.createInvalid("A lambda is allowed only as an argument of a function");
      case Star _ -> throw Errors.createInvalid("* is not allowed here");
      case Alias _ -> throw Errors.createInvalid("An alias is not allowed here");
      case GroupingSets _ -> throw Errors.createInvalid("Grouping sets are not allowed here");
    };
  }

  /** A CHAR column that is converted to STRING no longer compares as a CHAR. */
  Expression removeCharType(Expression value) {
    return environment.allocator().findStringLength(value)
                instanceof ColumnRules.StringLength length
            && length.isPadded()
        ? createCall(ScalarFunction.CONCAT, value)
        : value;
  }

  private Expression bindAggregate(FunctionCall call) {
    if (aggregateBinder != null) {
      return aggregateBinder.apply(call);
    }
    Expression result = grouping == null ? null : grouping.results().get(call);
    if (result == null) {
      throw Errors.createInvalid("An aggregate function is not allowed here");
    }
    return result;
  }

  private Expression bindCall(FunctionCall call) {
    String name = call.name();
    if (call.hasAggregateClauses()) {
      // Refuses the class of an aggregate by name.
      var _ = UserFunctions.isTableFunction(call, environment);
      throw Errors.createInvalid(name + " is not an aggregate function");
    }
    if (UserFunctions.findDefinition(name, environment) instanceof Definition function) {
      return UserFunctions.bindCall(call, function, this);
    }
    if (new Operators(this).bindArithmeticFunction(name, call.arguments())
        instanceof Expression result) {
      return result;
    }
    if (HigherOrderFunctions.hasLambda(call)) {
      return lambdas.bindCall(call);
    }
    if (name.equals("struct") || name.equals("arrays_zip")) {
      return NestedValues.bindNamedFields(call.arguments(), name.equals("arrays_zip"), this);
    }
    if (call.isRandom() || name.equals("monotonically_increasing_id")) {
      return rememberValue(call, RandomFunctions.bindCall(call, this));
    }
    if (name.equals("input_file_name")) {
      return getFileUri();
    }
    List<Expression> arguments = bindArguments(call.arguments());

    if (FunctionMacros.findMacro(name, arguments.size()) instanceof FunctionMacros.Macro macro) {
      return expandMacro(macro, arguments);
    }
    if (TimeWindows.isTimeWindow(call)) {
      return timeWindows.bindCall(name, arguments);
    }
    return grouping != null && (name.equals("grouping") || name.equals("grouping_id"))
        ? createCast(
            grouping.createGroupingId(arguments),
            name.equals("grouping") ? DataType.TINYINT : DataType.BIGINT)
        : FunctionCalls.createFunctionCall(name, arguments, environment);
  }

  /** All references are one expression, so that GROUP BY can name it. */
  Expression getFileUri() {
    if (fileUri == null) {
      fileUri = ScanMetadata.bindFileUri(this);
    }
    return fileUri;
  }

  /**
   * An alias, or a position in GROUP BY, can lead to a call that has extended the relation before.
   */
  Expression rememberValue(ExpressionNode call, Expression value) {
    setBoundValue(call, value);
    return value;
  }

  /** Binds the operands of a function, among which a star stands for its columns. */
  List<Expression> bindArguments(List<ExpressionNode> operands) {
    return operands.stream()
        .flatMap(
            operand ->
                operand instanceof Star star
                    ? scope.expandStar(star).stream().map(NamedColumn::value)
                    : Stream.of(bindOperand(operand)))
        .toList();
  }

  Expression expandMacro(FunctionMacros.Macro macro, List<Expression> arguments) {
    Environment caller = environment;
    environment = caller.enterMacro();
    Expression result =
        lambdas.bindWithParameters(
            macro.parseBody(environment.source().getParser()), macro.createScope(arguments));
    environment = caller;
    return result;
  }

  /** Runs {@code action}, during which {@code binder} gives the value of each aggregate call. */
  Expression bindWithAggregates(
      Function<FunctionCall, Expression> binder, Supplier<Expression> action) {
    Function<FunctionCall, Expression> previous = aggregateBinder;
    aggregateBinder = binder;
    Expression result = action.get();
    aggregateBinder = previous;
    return result;
  }
}
