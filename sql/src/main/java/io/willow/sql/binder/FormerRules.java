package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of a view or job from an earlier release whose rule has changed since. Each
 * either keeps its former value or is refused. docs/stored-formats.md lists them.
 */
record FormerRules(ExpressionBinder binder) {
  private static final Set<String> RANKINGS = Set.of("row_number", "rank", "dense_rank", "ntile");
  private static final Set<String> ORDER_DEPENDENT_FUNCTIONS =
      Set.of(
          "first",
          "first_value",
          "last",
          "last_value",
          "any_value",
          "collect_list",
          "array_agg",
          "string_agg",
          "listagg");

  static void refuseInFirstRelease(Environment environment, boolean hasChanged, String construct) {
    refuseIf(hasChanged && environment.getSettings().hasFirstReleaseRules(), construct);
  }

  static void refuseIf(boolean hasChanged, String construct) {
    if (hasChanged) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "The result of " + construct + " has changed");
    }
  }

  /**
   * Refuses the stars under {@code node} whose order changes when USING moves {@code inputs} to
   * {@code outputs}. That did not apply to {@code t.*}, nor to semi and anti joins.
   */
  static void checkStars(
      List<NamedColumn> inputs, List<NamedColumn> outputs, boolean isSemiOrAnti, Node node) {
    if (node instanceof QueryNode.Select select) {
      for (ExpressionNode item : select.items()) {
        if (item instanceof ExpressionNode.Star star
            && (isSemiOrAnti || !star.qualifier().isEmpty())) {
          refuseIf(
              !listNames(inputs, star).equals(listNames(outputs, star)),
              "a star over a join with USING");
        }
      }
    }
    node.listChildren().forEach(child -> checkStars(inputs, outputs, isSemiOrAnti, child));
  }

  private static List<String> listNames(List<NamedColumn> columns, ExpressionNode.Star star) {
    return columns.stream()
        .filter(
            column ->
                star.qualifier().isEmpty()
                    || column.matchesQualifier(String.join(".", star.qualifier())))
        .map(NamedColumn::name)
        .distinct()
        .toList();
  }

  private boolean isFirstRelease() {
    return binder.environment.getSettings().hasFirstReleaseRules() && !binder.environment.isMacro();
  }

  /** Returns the former value of {@code node}, given its current {@code value}. */
  Expression restoreValue(ExpressionNode node, Expression value) {
    if (!isFirstRelease()) {
      return value;
    }
    Expression former =
        switch (node) {
          case Cast cast -> restoreCast(cast, value);
          case Operation difference when difference.operator() == Operator.SUBTRACT ->
              restoreDifference(difference, value);
          case Over over -> restoreWindow(over, value);
          case FunctionCall call -> {
            checkCall(call);
            yield call.name().equals("grouping") ? createCast(value, DataType.BIGINT) : value;
          }
          default -> value;
        };
    // There was one timestamp type, and one time zone.
    return former.type().equals(DataType.TIMESTAMP_NTZ)
        ? createCast(former, DataType.TIMESTAMP)
        : former;
  }

  private Expression restoreCast(Cast cast, Expression value) {
    DataType type = cast.type();
    refuseIf(type.isNested() && cast.isTry(), "TRY_CAST to a nested type");
    refuseIf(
        type.isNested() && type.containsType(DataType.TIMESTAMP_NTZ::equals), "a cast to " + type);
    return type.equals(DataType.TIMESTAMP_NTZ)
            && value.type().equals(type)
            && binder.findValue(cast.value()) instanceof Expression operand
        ? FunctionCalls.createExplicitCast(operand, DataType.TIMESTAMP, cast.isTry())
        : value;
  }

  /** The difference of two dates was a number of days, which was also valid as an interval. */
  private Expression restoreDifference(Operation difference, Expression value) {
    List<Expression> operands = binder.listOperandValues(difference);
    return value.type().isInterval()
            && operands.stream().anyMatch(operand -> operand.type().equals(DataType.DATE))
            && operands.stream().noneMatch(operand -> operand.type().isTimestamp())
            && !isUsedAsInterval(difference, binder.environment.source().getRoot())
        ? createCall(ScalarFunction.DATE_DIFF, operands)
        : value;
  }

  private static boolean isUsedAsInterval(Operation difference, Node node) {
    List<Node> children = node.listChildren();
    if (node instanceof FunctionCall call && children.contains(difference)) {
      return call.name().matches("extract|date_?part");
    }
    return children.contains(difference)
        ? children.stream().anyMatch(ExpressionNode.IntervalConstant.class::isInstance)
            && !(node instanceof Operation product
                && (product.operator() == Operator.MULTIPLY
                    || product.operator() == Operator.DIVIDE))
        : children.stream().anyMatch(child -> isUsedAsInterval(difference, child));
  }

  private Expression restoreWindow(Over over, Expression value) {
    String name = over.call().name();
    checkCall(over.call());
    refuseIf(name.equals("any_value"), "any_value over a window");
    if (binder.resolveWindow(over.window()).order().isEmpty()) {
      checkInputOrder(over.call());
    }
    if (name.matches("lag|lead")
        && over.call().arguments().size() == 3
        && binder.findValue(over.call().arguments().getLast()) instanceof Expression fallback) {
      refuseIf(
          !Expressions.findCommonType(List.of(value, fallback)).equals(value.type()),
          name + " with a default of another type");
    }
    return RANKINGS.contains(name)
            && value instanceof Call narrowing
            && narrowing.function() == ScalarFunction.CAST
        ? narrowing.arguments().getFirst()
        : value;
  }

  /** Takes an aggregate call before the binder's relation is aggregated. */
  void checkAggregate(FunctionCall call) {
    if (isFirstRelease()) {
      checkCall(call);
      checkInputOrder(call);
    }
  }

  private void checkInputOrder(FunctionCall call) {
    refuseIf(
        ORDER_DEPENDENT_FUNCTIONS.contains(call.name())
            && call.order().isEmpty()
            && !call.distinct()
            && RowOrders.mayHaveOrder(binder.getRelation()),
        call.name() + " over sorted, generated or literal rows");
  }

  private static void checkCall(FunctionCall call) {
    refuseIf(
        call.name()
            .matches(
                "approx_count_distinct|from_json|input_file_name|monotonically_increasing_id|typeof"),
        call.name());
  }

  /** Returns null unless the scalar function {@code name} had another value. */
  @Nullable Expression findFormerCall(String name, List<Expression> arguments) {
    if (!binder.environment.getSettings().hasEarlierReleaseRules()
        || binder.environment.isMacro()
        || arguments.isEmpty()) {
      return null;
    }
    Expression first = arguments.getFirst();
    refuseIf(
        name.matches("hash|xxhash64")
            && arguments.stream()
                .anyMatch(
                    value ->
                        Intervals.isInterval(value)
                            && (isFirstRelease() || !value.type().isInterval())),
        name + " of an interval");
    refuseIf(
        name.equals("regexp_replace")
            && arguments.size() == 4
            && !arguments.getLast().equals(Expressions.createInteger(1)),
        "regexp_replace with a position");
    if (name.matches("(try_)?to_(date|timestamp(_[ln]tz)?)")
        && arguments.size() == 2
        && first.type().isDatetime()) {
      return DatetimeCalls.findCall(name, List.of(first));
    }
    if (name.matches("bit_get|getbit")
        && first.type().isInteger()
        && FunctionMacros.findMacro(name, arguments.size()) instanceof FunctionMacros.Macro macro) {
      return binder.expandMacro(
          macro, List.of(createCast(first, DataType.BIGINT), arguments.getLast()));
    }
    if (name.matches("format_string|printf")) {
      return FunctionCalls.createFunctionCall(
          name, Lists.map(arguments, this::restoreFormatArgument), binder.environment);
    }
    return isFirstRelease() ? findFirstReleaseCall(name, arguments) : null;
  }

  private static @Nullable Expression findFirstReleaseCall(
      String name, List<Expression> arguments) {
    Expression first = arguments.getFirst();
    Expression last = arguments.getLast();
    switch (name) {
      case "floor", "ceil", "ceiling" ->
          refuseIf(arguments.size() == 2 && !first.type().isDecimal(), name + " with digits");
      case "trunc" ->
          refuseIf(
              !(last instanceof Literal(String unit, _)
                  && unit.matches("(?i)year|yyyy|yy|quarter|month|mon|mm|week")),
              "trunc with another unit than year, quarter, month or week");
      case "get_json_object" ->
          refuseIf(
              last instanceof Literal(String path, _) && path.matches(".*\\[.*\\[\\*].*"),
              "a JSON path with [*] after another subscript");
      case "to_json" ->
          refuseIf(
              first
                  .type()
                  .containsType(
                      type ->
                          type.isInterval()
                              || (type.kind() == TypeKind.MAP && type.keyType().isNested())),
              "to_json of " + first.type());
      default -> {}
    }
    return switch (name) {
      case "to_timestamp_ntz", "make_timestamp_ntz" ->
          DatetimeCalls.findCall(name.replace("_ntz", ""), arguments);
      case "unix_timestamp", "to_unix_timestamp" ->
          arguments.size() == 1 ? DatetimeCalls.findCall("unix_seconds", arguments) : null;
      case "locate", "position" ->
          arguments.size() == 3
              ? createCall(
                  ScalarFunction.IF,
                  createCall(ScalarFunction.IS_NULL, last),
                  Expressions.UNTYPED_NULL,
                  createCall(ScalarFunction.POSITION, arguments))
              : null;
      default -> null;
    };
  }

  private Expression restoreFormatArgument(Expression value) {
    DataType type = value.type();
    if (type.equals(DataType.TINYINT) || type.equals(DataType.SMALLINT)) {
      return createCast(value, DataType.INTEGER);
    }
    if (!isFirstRelease()) {
      return value;
    }
    refuseIf(
        type.isTimestamp() || Intervals.isInterval(value),
        "format_string of a timestamp or an interval");
    return type.equals(DataType.DATE) ? createCast(value, DataType.VARCHAR) : value;
  }
}
