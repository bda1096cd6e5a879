package io.willow.sql.binder;

import io.willow.plan.AggregateFunction;
import io.willow.sql.logical.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.jspecify.annotations.Nullable;

/** A call with the FILTER, WITHIN GROUP and IGNORE NULLS clauses that Calcite wraps around it. */
record AggregateSyntax(
    SqlCall call, @Nullable SqlNode filter, List<SqlNode> order, boolean ignoreNulls) {
  private static final Map<String, AggregateFunction> FUNCTIONS =
      Arrays.stream(AggregateFunction.values())
          .flatMap(
              function -> function.getSqlNames().stream().map(name -> Map.entry(name, function)))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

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
    return call.getOperator() instanceof SqlUnresolvedFunction
        && (findFunction().isPresent()
            || Set.of("mode", "skewness", "kurtosis").contains(getName())
            || getName().startsWith("regr_"));
  }

  Optional<AggregateFunction> findFunction() {
    return Optional.ofNullable(FUNCTIONS.get(getName()))
        .map(
            function ->
                switch (function) {
                  case FIRST -> ignoreNulls ? AggregateFunction.MIN : function;
                  case LAST -> ignoreNulls ? AggregateFunction.MAX : function;
                  default -> function;
                });
  }
}
