package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.jspecify.annotations.Nullable;

/** A call with the FILTER, WITHIN GROUP and IGNORE NULLS clauses that Calcite wraps around it. */
record AggregateSyntax(
    SqlCall call, @Nullable SqlNode filter, List<SqlNode> order, boolean ignoreNulls) {
  static AggregateSyntax parse(SqlCall call) {
    if (!call.isA(
        Set.of(
            SqlKind.FILTER, SqlKind.WITHIN_GROUP, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS))) {
      return new AggregateSyntax(
          call,
          null,
          List.of(),
          hasIgnoreNullsArgument(call) && call.<SqlLiteral>operand(1).booleanValue());
    }
    AggregateSyntax inner = parse(call.operand(0));
    return new AggregateSyntax(
        inner.call,
        call.getKind() == SqlKind.FILTER ? call.operand(1) : inner.filter,
        call.getKind() == SqlKind.WITHIN_GROUP ? call.<SqlNodeList>operand(1) : inner.order,
        call.getKind() == SqlKind.IGNORE_NULLS || inner.ignoreNulls);
  }

  private static boolean hasIgnoreNullsArgument(SqlCall call) {
    return call.operandCount() == 2
        && call.operand(1) instanceof SqlLiteral flag
        && flag.getValue() instanceof Boolean
        && FunctionCalls.getName(call).matches("(first|last|any)(_value)?");
  }

  String getName() {
    return FunctionCalls.getName(call);
  }

  List<SqlNode> getArguments() {
    return hasIgnoreNullsArgument(call)
        ? List.of(call.<SqlNode>operand(0))
        : Lists.filter(
            call.getOperandList(),
            operand ->
                !(operand instanceof SqlIdentifier name
                    && name.isStar()
                    && name.names.size() == 1));
  }

  boolean isAggregate() {
    return call.getOperator() instanceof SqlUnresolvedFunction && findFunction().isPresent();
  }

  private Optional<AggregateFunction> findFunction() {
    String name = getName().replaceFirst("^percentile_(cont|disc)$", "quantile_$1");
    return Arrays.stream(AggregateFunction.values())
        .filter(function -> function.sqlNames().contains(name))
        .findFirst();
  }

  Measure bindMeasure(ExpressionBinder binder) {
    AggregateFunction function =
        findFunction()
            .orElseThrow(() -> Errors.createUnsupported("The window function " + getName()));
    List<Expression> values =
        Lists.map(getArguments(), argument -> requireValue(binder.bindExpression(argument)));
    List<SortKey> keys = binder.bindOrderBy(order, List.of());
    if (getName().matches("percentile_(cont|disc)")
        && keys.size() == 1
        && !keys.getFirst().descending()) {
      values = Lists.concat(List.of(keys.getFirst().column()), values);
      keys = List.of();
    } else if (function == AggregateFunction.STRING_AGG && values.size() == 1) {
      values = List.of(values.getFirst(), createString(""));
    } else if (!keys.isEmpty()
        && function != AggregateFunction.STRING_AGG
        && function != AggregateFunction.COLLECT_LIST) {
      throw Errors.createUnsupported("This ORDER BY in " + getName());
    }
    List<ColumnReference> arguments = new ArrayList<>();
    for (DataType type : function.getParameterTypes(Lists.map(values, Expression::type))) {
      arguments.add(binder.assignColumn(createCast(values.get(arguments.size()), type)));
    }
    keys.forEach(key -> arguments.add(key.column()));
    SqlLiteral quantifier = call.getFunctionQuantifier();
    // Removing duplicates first keeps them from counting against the size limit of a set.
    boolean distinct =
        function == AggregateFunction.COLLECT_SET
            || (quantifier != null
                && quantifier.getValue() == SqlSelectKeyword.DISTINCT
                && function != AggregateFunction.MIN
                && function != AggregateFunction.MAX);
    return new Measure(
        function,
        arguments,
        filter == null ? null : binder.assignColumn(binder.bindPredicate(filter)),
        distinct,
        Lists.map(keys, key -> new AggregateCall.Ordering(key.descending(), key.nullsFirst())));
  }
}
