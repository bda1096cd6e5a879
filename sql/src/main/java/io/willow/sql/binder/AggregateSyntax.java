package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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
    return call.getOperator() instanceof SqlUnresolvedFunction
        && (findFunction().isPresent()
            || getName().equals("mode")
            || getName().startsWith("regr_"));
  }

  private Optional<AggregateFunction> findFunction() {
    String name = getName().replaceFirst("^percentile_(cont|disc)$", "quantile_$1");
    return Arrays.stream(AggregateFunction.values())
        .filter(function -> function.sqlNames().contains(name))
        .findFirst();
  }

  /**
   * Returns the value of the call, as an expression over one or more measures.
   *
   * @param groupKeys the columns whose equal values make up the aggregated rows, if there are such
   * @param evaluator gives the column with a measure's result
   */
  Expression bindResult(
      ExpressionBinder binder,
      @Nullable List<ColumnReference> groupKeys,
      Function<Measure, Expression> evaluator) {
    ColumnReference condition =
        filter == null ? null : binder.assignColumn(binder.bindPredicate(filter));
    Function<Measure, Expression> filtered =
        measure -> evaluator.apply(condition == null ? measure : measure.withFilter(condition));
    List<Expression> values =
        Lists.map(
            binder.bindArguments(getArguments()),
            value -> requireValue(binder.applyGrouping(value)));
    List<SortKey> keys = binder.bindOrderBy(order, List.of());
    if (call.getFunctionQuantifier() == null
        && FunctionMacros.findMacro(getName(), values.size()) instanceof FunctionMacros.Macro macro
        && isAggregate()) {
      return binder.bindWithAggregates(
          inner -> parse(inner).bindResult(binder, null, filtered),
          () -> binder.expandMacro(macro, values));
    }
    if (getName().equals("mode") && groupKeys != null && call.getFunctionQuantifier() == null) {
      return filtered.apply(bindMode(binder, values, keys, groupKeys, condition));
    }
    if (getName().matches("percentile_(cont|disc)") && keys.size() == 1) {
      Expression key = keys.getFirst().column();
      UnaryOperator<Expression> orient =
          value -> keys.getFirst().descending() ? createCall(ScalarFunction.NEGATE, value) : value;
      return orient.apply(
          filtered.apply(
              createMeasure(
                  binder,
                  Lists.concat(
                      List.of(
                          orient.apply(
                              key.type().isNumeric() ? createCast(key, DataType.DOUBLE) : key)),
                      values),
                  List.of())));
    }
    if (getName().contains("percentile")
        && values.size() > 1
        && values.get(1) instanceof Call fractions
        && fractions.function() == ScalarFunction.MAKE_ARRAY
        && !fractions.arguments().isEmpty()) {
      // Over a moving frame, only a single fraction is computed incrementally.
      List<Expression> results = new ArrayList<>();
      for (Expression fraction : fractions.arguments()) {
        results.add(
            filtered.apply(
                createMeasure(
                    binder,
                    Lists.concat(
                        List.of(values.getFirst(), fraction), values.subList(2, values.size())),
                    keys)));
      }
      return createCall(
          ScalarFunction.NVL2,
          results.getFirst(),
          NestedValues.createArray(results),
          Expressions.UNTYPED_NULL);
    }
    if (getName().matches("sum|avg|mean|median|.*percentile.*")
        && !values.isEmpty()
        && Interval.find(values.getFirst()) instanceof Interval interval) {
      return interval
          .withAmount(
              filtered.apply(
                  createMeasure(
                      binder,
                      Lists.concat(List.of(interval.getAmount()), values.subList(1, values.size())),
                      keys)))
          .toExpression();
    }
    return filtered.apply(createMeasure(binder, values, keys));
  }

  /**
   * A window counts each value's occurrences. The least value wins a tie, or the greatest with
   * DESC.
   */
  private static Measure bindMode(
      ExpressionBinder binder,
      List<Expression> values,
      List<SortKey> keys,
      List<ColumnReference> groupKeys,
      @Nullable ColumnReference condition) {
    List<Expression> operands = Lists.concat(Lists.map(keys, SortKey::column), values);
    Errors.checkArgumentCount("mode", operands, 1, 2);
    ColumnReference value = binder.assignColumn(operands.getFirst());
    ColumnReference count = binder.environment.allocator().createColumn(DataType.BIGINT);
    binder.setRelation(
        Relation.Window.createPartitionAggregate(
            binder.getRelation(),
            Lists.concat(groupKeys, List.of(value)).stream().distinct().toList(),
            List.of(),
            Measure.create(AggregateFunction.COUNT, value).withFilter(condition),
            count));
    return !keys.isEmpty() && keys.getFirst().descending()
        ? Measure.create(AggregateFunction.MAX_BY, value, count)
        : Measure.create(
            AggregateFunction.MIN_BY,
            value,
            binder.assignColumn(createCall(ScalarFunction.NEGATE, count)));
  }

  private Measure createMeasure(
      ExpressionBinder binder, List<Expression> operands, List<SortKey> keys) {
    AggregateFunction function =
        findFunction().orElseThrow(() -> Errors.createUnsupported("This use of " + getName()));
    if (!keys.isEmpty()
        && function != AggregateFunction.STRING_AGG
        && function != AggregateFunction.COLLECT_LIST) {
      throw Errors.createUnsupported("This ORDER BY in " + getName());
    }
    List<Expression> values = operands;
    if (function == AggregateFunction.STRING_AGG && values.size() == 1) {
      values = List.of(values.getFirst(), createString(""));
    } else if (function == AggregateFunction.APPROX_COUNT_DISTINCT && values.size() == 2) {
      // An exact count has every relative error that a caller can ask for.
      return new Measure(
          AggregateFunction.COUNT,
          List.of(binder.assignColumn(values.getFirst())),
          null,
          /* distinct= */ true,
          List.of());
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
