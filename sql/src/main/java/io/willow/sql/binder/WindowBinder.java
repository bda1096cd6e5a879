package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.WindowCall;
import io.willow.plan.WindowCall.Bound;
import io.willow.plan.WindowCall.BoundKind;
import io.willow.plan.WindowCall.Frame;
import io.willow.plan.WindowCall.Function;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds the window functions of one SELECT. */
final class WindowBinder {
  private final ExpressionBinder binder;
  private final Map<String, SqlWindow> namedWindows = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** An alias may lead to the same call again. */
  private final Map<SqlNode, Expression> results = new HashMap<>();

  WindowBinder(ExpressionBinder binder, List<SqlNode> definitions) {
    this.binder = binder;
    definitions.forEach(
        definition ->
            namedWindows.put(
                requireNonNull(((SqlWindow) definition).getDeclName()).getSimple(),
                resolveWindow(definition)));
  }

  Expression bindWindow(SqlCall over) {
    if (results.containsKey(over)) {
      return results.get(over);
    }
    SqlWindow window = resolveWindow(over.operand(1));
    List<ColumnReference> partitionKeys =
        Lists.map(
            window.getPartitionList(), key -> binder.assignColumn(binder.bindExpression(key)));
    List<SortKey> orderKeys = new OrderByBinder(binder, List.of()).bindItems(window.getOrderList());
    List<ColumnReference> operands = new ArrayList<>();
    Frame frame =
        window.getLowerBound() == null && orderKeys.isEmpty()
            ? WindowCall.WHOLE_PARTITION
            : new Frame(
                window.isRows(),
                window.getLowerBound() == null
                    ? WindowCall.WHOLE_PARTITION.start()
                    : bindBound(window.getLowerBound(), window.isRows(), orderKeys, operands),
                bindBound(window.getUpperBound(), window.isRows(), orderKeys, operands));
    if (frame.start().kind() == BoundKind.UNBOUNDED_FOLLOWING
        || frame.end().kind() == BoundKind.UNBOUNDED_PRECEDING) {
      throw Errors.createInvalid(
          "A frame cannot start at UNBOUNDED FOLLOWING or end at UNBOUNDED PRECEDING");
    }
    AggregateSyntax syntax = AggregateSyntax.parse(over.operand(0));
    Function function = findFunction(syntax.getName());
    AggregateCallBinder.Groups groups =
        frame.equals(WindowCall.WHOLE_PARTITION)
            ? new AggregateCallBinder.Groups(partitionKeys, List.of())
            : null;
    Expression result =
        function == Function.AGGREGATE
            ? new AggregateCallBinder(
                    syntax,
                    binder,
                    groups,
                    measure -> addAggregate(measure, partitionKeys, orderKeys, frame, operands))
                .bindCall()
            : addWindow(
                bindCall(function, syntax, frame, operands), partitionKeys, orderKeys, operands);
    results.put(over, result);
    return result;
  }

  private Expression addAggregate(
      Measure measure,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      Frame frame,
      List<ColumnReference> frameOperands) {
    if (measure.distinct() && measure.function() != AggregateFunction.COLLECT_SET) {
      if (measure.function() != AggregateFunction.COUNT || measure.arguments().size() != 1) {
        throw Errors.createUnsupported("DISTINCT in this window function");
      }
      Measure set =
          new Measure(
              AggregateFunction.COLLECT_SET,
              measure.arguments(),
              measure.filter(),
              false,
              List.of());
      return createCast(
          createCall(
              ScalarFunction.SIZE,
              addAggregate(set, partitionKeys, orderKeys, frame, frameOperands)),
          DataType.BIGINT);
    }
    List<ColumnReference> operands = Lists.concat(frameOperands, measure.streamColumns().toList());
    return addWindow(
        new WindowCall(
            Function.AGGREGATE,
            List.of(),
            0,
            measure.toCall(operands),
            false,
            frame,
            measure.getType()),
        partitionKeys,
        orderKeys,
        operands);
  }

  private ColumnReference addWindow(
      WindowCall call,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      List<ColumnReference> operands) {
    ColumnReference output = binder.environment.allocator().createColumn(call.type());
    binder.setRelation(
        new Relation.Window(
            binder.getRelation(),
            partitionKeys.stream().distinct().toList(),
            orderKeys,
            call,
            operands,
            output));
    return output;
  }

  private static Function findFunction(String name) {
    String fullName =
        name.equals("any_value") ? "first_value" : name.replaceFirst("^(first|last)$", "$1_value");
    return Arrays.stream(Function.values())
        .filter(candidate -> candidate.name().equalsIgnoreCase(fullName))
        .findFirst()
        .orElse(Function.AGGREGATE);
  }

  private SqlWindow resolveWindow(SqlNode node) {
    if (node instanceof SqlIdentifier name) {
      return Optional.ofNullable(namedWindows.get(name.getSimple()))
          .orElseThrow(() -> Errors.createInvalid("Window " + name + " is not defined"));
    }
    SqlWindow window = (SqlWindow) node;
    if (window.getRefName() == null) {
      return window;
    }
    SqlWindow base = resolveWindow(window.getRefName());
    SqlWindow merged = SqlNode.clone(window.getLowerBound() == null ? base : window);
    merged.setPartitionList(
        (window.getPartitionList().isEmpty() ? base : window).getPartitionList());
    merged.setOrderList((window.getOrderList().isEmpty() ? base : window).getOrderList());
    return merged;
  }

  private Bound bindBound(
      @Nullable SqlNode bound,
      boolean rows,
      List<SortKey> orderKeys,
      List<ColumnReference> operands) {
    if (!(bound instanceof SqlCall call)) {
      return new Bound(
          bound == null || SqlWindow.isCurrentRow(bound)
              ? BoundKind.CURRENT_ROW
              : SqlWindow.isUnboundedPreceding(bound)
                  ? BoundKind.UNBOUNDED_PRECEDING
                  : BoundKind.UNBOUNDED_FOLLOWING,
          0,
          -1);
    }
    BoundKind kind =
        call.getKind() == SqlKind.PRECEDING ? BoundKind.PRECEDING : BoundKind.FOLLOWING;
    Expression offset = binder.bindExpression(call.operand(0));
    Expression amount =
        Interval.find(offset) instanceof Interval interval
            ? Arithmetic.createOperation(
                ScalarFunction.ADD, interval.months(), interval.microseconds())
            : offset;
    if (!(amount instanceof Literal literal)
        || literal.value() == null
        || (literal.value() instanceof Number number && number.doubleValue() < 0)) {
      throw Errors.createInvalid("A frame offset must be a constant that is not negative");
    }
    if (rows) {
      return new Bound(kind, FunctionCalls.requireConstantLong(offset), -1);
    }
    if (orderKeys.size() != 1) {
      throw Errors.createInvalid("A RANGE frame with an offset needs exactly one ORDER BY key");
    }
    SortKey key = orderKeys.getFirst();
    DataType keyType = key.column().type();
    Expression boundary =
        Arithmetic.createOperation(
            (kind == BoundKind.PRECEDING) == key.descending()
                ? ScalarFunction.ADD
                : ScalarFunction.SUBTRACT,
            key.column(),
            keyType.isFloatingPoint() ? FunctionCalls.createCheckedCast(offset, keyType) : offset);
    if (!keyType.isFloatingPoint()
        && (boundary.type().scale() != keyType.scale()
            || boundary.type().isFloatingPoint()
            || (!keyType.isNumeric() && !boundary.type().equals(keyType)))) {
      throw Errors.createInvalid(
          "The RANGE offset is finer than the ORDER BY key's type " + keyType);
    }
    return new Bound(kind, 0, addOperand(createCast(boundary, keyType), operands));
  }

  private WindowCall bindCall(
      Function namedFunction, AggregateSyntax syntax, Frame frame, List<ColumnReference> operands) {
    String name = syntax.getName();
    Function function = namedFunction;
    if (syntax.filter() != null || syntax.call().getFunctionQuantifier() != null) {
      throw Errors.createInvalid(name + " takes neither FILTER nor DISTINCT");
    }
    List<Expression> values = Lists.map(syntax.getArguments(), binder::bindExpression);
    List<Expression> arguments = List.of();
    long offset = 0;
    switch (function) {
      case NTILE, NTH_VALUE -> {
        int count = function == Function.NTILE ? 1 : 2;
        Errors.checkArgumentCount(name, values, count, count);
        arguments = values.subList(0, count - 1);
        offset = FunctionCalls.requireConstantLong(values.getLast());
        if (offset < 1) {
          throw Errors.createInvalid(name + " needs a positive number, got " + offset);
        }
      }
      case LAG, LEAD -> {
        Errors.checkArgumentCount(name, values, 1, 3);
        arguments =
            values.size() == 3
                ? List.of(values.getFirst(), castDefault(values.getLast(), values.getFirst()))
                : values.subList(0, 1);
        offset = values.size() == 1 ? 1 : FunctionCalls.requireConstantLong(values.get(1));
        if (offset < 0) {
          function = function == Function.LAG ? Function.LEAD : Function.LAG;
          offset = -offset;
        }
      }
      case FIRST_VALUE, LAST_VALUE -> {
        Errors.checkArgumentCount(name, values, 1, 1);
        arguments = values;
      }
      default -> Errors.checkArgumentCount(name, values, 0, 0);
    }
    DataType type =
        !arguments.isEmpty()
            ? Expressions.findCommonType(arguments)
            : function == Function.PERCENT_RANK || function == Function.CUME_DIST
                ? DataType.DOUBLE
                : DataType.BIGINT;
    return new WindowCall(
        function,
        Lists.map(arguments, argument -> addOperand(createCast(argument, type), operands)),
        offset,
        null,
        syntax.ignoreNulls(),
        frame,
        type);
  }

  /** The default of LAG or LEAD takes the type of the value. */
  private static Expression castDefault(Expression defaultValue, Expression value) {
    return value.equals(Expressions.UNTYPED_NULL) || Interval.find(value) != null
        ? defaultValue
        : FunctionCalls.createCheckedCast(defaultValue, requireValue(value).type());
  }

  private int addOperand(Expression value, List<ColumnReference> operands) {
    operands.add(binder.assignColumn(value));
    return operands.size() - 1;
  }
}
