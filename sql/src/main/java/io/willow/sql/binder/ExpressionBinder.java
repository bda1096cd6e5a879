package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.requireValue;
import static io.willow.sql.logical.Expressions.splitConjuncts;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.MetadataColumns;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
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

  /** Replaced while the body of a macro is bound. */
  Environment environment;

  /** Set once the relation is aggregated. */
  @Nullable Grouping grouping;

  private final Map<String, SqlNode> aliases = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<Expression, ColumnReference> assignedColumns = new HashMap<>();
  private final Map<ColumnReference, Expression> pendingAssignments = new LinkedHashMap<>();
  private final Map<SqlCall, Expression> boundValues = new HashMap<>();
  private final HigherOrderFunctions lambdas = new HigherOrderFunctions(this);
  private @Nullable WindowBinder windowBinder;
  private @Nullable Function<SqlCall, Expression> aggregateBinder;
  private Relation relation;
  private boolean prefersAliases;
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
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlCall call && call.getKind() == SqlKind.AS) {
        aliases.putIfAbsent(call.<SqlIdentifier>operand(1).getSimple(), call.operand(0));
      }
    }
    for (SqlNode key : requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY)) {
      // Spark names a time window after its function, and drops the rows that have no time.
      if (key instanceof SqlCall call
          && FunctionCalls.getName(call).equals("window")
          && call.operandCount() > 0) {
        aliases.putIfAbsent("window", key);
        addFilter(createCall(ScalarFunction.IS_NOT_NULL, bindExpression(call.operand(0))));
      }
    }
  }

  /** Gives the value of a subquery that an input of the relation computes. */
  void setBoundValue(SqlCall subquery, Expression value) {
    boundValues.put(subquery, value);
  }

  void enterOrderBy() {
    prefersAliases = true;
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
    Expression grouped = substitute(expression, grouping.keys());
    Set<ColumnReference> columns = findColumns(grouped);
    for (NamedColumn column : scope.columns()) {
      if (columns.contains(column.value()) && !grouping.keys().containsValue(column.value())) {
        throw Errors.createInvalid(
            "Column " + column.name() + " must be in GROUP BY or inside an aggregate function");
      }
    }
    return grouped;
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
                  case SqlIdentifier name -> bindIdentifier(name);
                  case SqlNumericLiteral number -> createInteger(number.intValue(true));
                  case SqlLiteral literal ->
                      literal.getValue() == null
                          ? Expressions.UNTYPED_NULL
                          : new Literal(literal.booleanValue(), DataType.BOOLEAN);
                  case SqlCall call -> bindCall(call);
                  default -> throw Errors.createUnsupported(node);
                });
    depth--;
    return expression;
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
    if (!(call.getOperator() instanceof SqlUnresolvedFunction)) {
      return new Operators(this).bindOperator(call);
    }
    String name = FunctionCalls.getName(call);
    if (call.getFunctionQuantifier() != null) {
      throw Errors.createInvalid(name + " is not an aggregate function");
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
    return grouping != null && (name.equals("grouping") || name.equals("grouping_id"))
        ? grouping.createGroupingId(arguments)
        : FunctionCalls.createFunctionCall(name, arguments, environment.context().getStartTime());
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

  private Expression bindIdentifier(SqlIdentifier identifier) {
    Optional<Expression> parameter = lambdas.findParameter(identifier.names);
    if (parameter.isPresent()) {
      return parameter.get();
    }
    if (Operators.isMarker(identifier, "$lambda")) {
      throw Errors.createInvalid("A lambda is allowed only as an argument of a function");
    }
    String name = String.join(".", identifier.names);
    Optional<Expression> column = scope.findColumn(identifier.names);
    boolean isUngrouped =
        column.isPresent()
            && grouping != null
            && !readsOnly(column.get(), findColumns(grouping.keys().keySet().stream()));
    Token token = environment.source().getFirstToken(identifier);
    boolean mayBeString = identifier.isSimple() && token.kind() == Token.Kind.DOUBLE_QUOTED;
    // In IF(type = "click", 1, 0) AS click, the alias is not defined yet.
    boolean seesAlias =
        aliases.get(name) instanceof SqlNode definition
            && (!mayBeString
                || definition.getParserPosition().getEndLineNum()
                    < identifier.getParserPosition().getLineNum());
    SqlNode aliased =
        seesAlias && (column.isEmpty() || isUngrouped || prefersAliases)
            ? aliases.remove(name)
            : null;
    if (aliased != null) {
      // Inside an aliased expression, names mean what they mean in the select list.
      boolean previousPreference = prefersAliases;
      prefersAliases = false;
      Expression value = bindOperand(aliased);
      prefersAliases = previousPreference;
      aliases.put(name, aliased);
      return value;
    }
    for (ExpressionBinder outer = environment.outer();
        column.isEmpty() && outer != null;
        outer = outer.environment.outer()) {
      column = outer.scope.findColumn(identifier.names).map(outer::applyGrouping);
    }
    if (column.isPresent()) {
      return column.get();
    }
    if (!identifier.isSimple()
        && !identifier.isStar()
        && aliases.containsKey(identifier.names.getFirst())) {
      return NestedValues.createFieldAccess(
          bindOperand(identifier.skipLast(1)), identifier.names.getLast());
    }
    if (name.matches("(?i)current_date|current_timestamp")) {
      return FunctionCalls.createFunctionCall(
          name.toLowerCase(Locale.ROOT), List.of(), environment.context().getStartTime());
    }
    if (grouping != null && name.equalsIgnoreCase("grouping__id")) {
      return grouping.createGroupingId(List.of());
    }
    if (mayBeString) {
      return createString(token.text());
    }
    throw Errors.createInvalid(
        "Column "
            + name
            + " does not exist; available columns include "
            + scope.columns().stream().map(NamedColumn::name).limit(20).toList());
  }
}
