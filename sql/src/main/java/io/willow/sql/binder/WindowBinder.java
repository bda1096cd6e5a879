package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Bound;
import io.willow.plan.expression.WindowCall.BoundKind;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.expression.WindowCall.Function;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.WindowDefinition;
import io.willow.sql.syntax.WindowDefinition.FrameBound;
import io.willow.sql.syntax.WindowDefinition.FrameClause;
import io.willow.sql.syntax.WindowDefinition.Reference;
import io.willow.sql.syntax.WindowDefinition.Specification;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the window functions of one SELECT. */
final class WindowBinder {
  /** The operators compute these as BIGINT. */
  private static final Set<Function> INT_RANKINGS =
      Set.of(Function.ROW_NUMBER, Function.RANK, Function.DENSE_RANK, Function.NTILE);

  private final ExpressionBinder binder;
  private final Map<String, WindowDefinition> namedWindows;

  /** An alias may lead to the same call again. */
  private final IdentityHashMap<Over, Expression> results = new IdentityHashMap<>();

  private final boolean hasSeveralExtremumCalls;

  WindowBinder(ExpressionBinder binder, Select select) {
    this.binder = binder;
    this.namedWindows = select.windows();
    this.hasSeveralExtremumCalls =
        Stream.concat(select.items().stream(), Stream.ofNullable(select.qualify()))
                .flatMap(ExpressionNode::streamOwnNodes)
                .filter(
                    node -> node instanceof Over over && over.call().name().matches("(min|max)_by"))
                .count()
            > 1;
  }

  Expression bindWindow(Over over) {
    if (results.containsKey(over)) {
      return results.get(over);
    }
    Specification window = resolveWindow(over.window(), new HashSet<>());
    List<ColumnReference> partitionKeys =
        Lists.map(window.partitionKeys(), key -> binder.assignKey(binder.bindExpression(key)));
    List<SortKey> orderKeys =
        Lists.map(
            new OrderByBinder(binder, List.of()).bindItems(window.order()),
            key -> widenKey(key, window.frame()));
    List<ColumnReference> operands = new ArrayList<>();
    Frame frame = bindFrame(window.frame(), orderKeys, operands);
    if (frame.start().kind() == BoundKind.UNBOUNDED_FOLLOWING
        || frame.end().kind() == BoundKind.UNBOUNDED_PRECEDING) {
      throw Errors.createInvalid(
          "A frame cannot start at UNBOUNDED FOLLOWING or end at UNBOUNDED PRECEDING");
    }
    FunctionCall syntax = over.call();
    Function function = findFunction(syntax.name());
    AggregateCallBinder.Groups groups =
        frame.equals(WindowCall.WHOLE_PARTITION)
            ? new AggregateCallBinder.Groups(partitionKeys)
            : null;
    Expression result =
        function == Function.AGGREGATE
            ? new AggregateCallBinder(
                    syntax,
                    binder,
                    groups,
                    measure ->
                        addAlignedAggregate(measure, partitionKeys, orderKeys, frame, operands))
                .bindCall()
            : addWindow(
                bindCall(function, syntax, frame, operands), partitionKeys, orderKeys, operands);
    if (INT_RANKINGS.contains(function)) {
      result = Expressions.createStrictCast(result, DataType.INTEGER);
    }
    results.put(over, result);
    return result;
  }

  /**
   * MIN_BY and MAX_BY break ties by their value. A row number before the value makes several calls
   * choose one row: the last, as in Spark.
   */
  private Expression addAlignedAggregate(
      Measure measure,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      Frame frame,
      List<ColumnReference> frameOperands) {
    boolean isMaximum = measure.function() == AggregateFunction.MAX_BY;
    if (!hasSeveralExtremumCalls
        || !(isMaximum || measure.function() == AggregateFunction.MIN_BY)) {
      return addAggregate(measure, partitionKeys, orderKeys, frame, frameOperands);
    }
    Expression number =
        addWindow(
            WindowCall.createRanking(Function.ROW_NUMBER), partitionKeys, orderKeys, List.of());
    ColumnReference numberedValue =
        binder.assignColumn(
            NestedValues.createStruct(
                List.of("number", "value"),
                List.of(
                    isMaximum ? number : createCall(ScalarFunction.NEGATE, number),
                    measure.arguments().getFirst())));
    Measure numbered =
        Measure.create(measure.function(), numberedValue, measure.arguments().getLast())
            .withFilter(measure.filter());
    return NestedValues.createFieldAccess(
        addAggregate(numbered, partitionKeys, orderKeys, frame, frameOperands), "value");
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
    // Adding 0.0 merges -0.0 with 0.0, as a set does.
    Measure normalized =
        measure.function() == AggregateFunction.COLLECT_SET
                && measure.arguments().getFirst().type().isFloatingPoint()
            ? new Measure(
                measure.function(),
                List.of(binder.assignColumn(addZero(measure.arguments().getFirst()))),
                measure.filter(),
                measure.distinct(),
                List.of())
            : measure;
    List<ColumnReference> operands =
        Lists.concat(frameOperands, normalized.streamColumns().toList());
    return addWindow(
        new WindowCall(
            Function.AGGREGATE,
            List.of(),
            0,
            normalized.toCall(operands),
            false,
            frame,
            measure.getType()),
        partitionKeys,
        orderKeys,
        operands);
  }

  private static Expression addZero(Expression number) {
    return Expressions.createOperation(
        ScalarFunction.ADD, number, createCast(Expressions.createInteger(0), number.type()));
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

  /** {@code name} must not be an aggregate function. */
  static boolean needsWindow(String name) {
    return findFunction(name) != Function.AGGREGATE;
  }

  private static Function findFunction(String name) {
    String fullName =
        name.equals("any_value") ? "first_value" : name.replaceFirst("^(first|last)$", "$1_value");
    return Arrays.stream(Function.values())
        .filter(candidate -> candidate.name().equalsIgnoreCase(fullName))
        .findFirst()
        .orElse(Function.AGGREGATE);
  }

  Specification resolveWindow(WindowDefinition definition, Set<String> visitedNames) {
    if (definition instanceof Reference(String name)) {
      if (!namedWindows.containsKey(name) || !visitedNames.add(name)) {
        throw Errors.createInvalid("Window " + name + " is not defined");
      }
      return resolveWindow(namedWindows.get(name), visitedNames);
    }
    Specification window = (Specification) definition;
    if (window.base() == null) {
      return window;
    }
    Specification base = resolveWindow(new Reference(window.base()), visitedNames);
    return new Specification(
        null,
        base.partitionKeys(),
        (window.order().isEmpty() ? base : window).order(),
        (window.frame() == null ? base : window).frame());
  }

  /**
   * A boundary has the type of its key. If the frame excludes the current row, a boundary outside a
   * decimal type cannot be clamped, since that would include the rows with the extreme value.
   */
  private SortKey widenKey(SortKey key, @Nullable FrameClause frame) {
    DataType type = key.column().type();
    int precision = DataType.MAX_DECIMAL_PRECISION - 1;
    return frame != null
            && !frame.rows()
            && type.isDecimal()
            && type.precision() < precision
            && (frame.start().kind() == BoundKind.FOLLOWING
                || frame.end().kind() == BoundKind.PRECEDING)
        ? new SortKey(
            binder.assignColumn(
                createCast(key.column(), DataType.decimal(precision, type.scale()))),
            key.descending(),
            key.nullsFirst())
        : key;
  }

  private static Expression clampBoundary(Expression boundary, DataType keyType) {
    if (!keyType.isDecimal()) {
      return createCast(boundary, keyType);
    }
    BigDecimal limit =
        BigDecimal.TEN
            .pow(keyType.precision())
            .subtract(BigDecimal.ONE)
            .movePointLeft(keyType.scale());
    Literal maximum = new Literal(limit, keyType);
    Literal minimum = new Literal(limit.negate(), keyType);
    return Operators.createCase(
        List.of(
            createCall(ScalarFunction.GREATER_THAN, boundary, maximum),
            createCall(ScalarFunction.LESS_THAN, boundary, minimum)),
        List.of(maximum, minimum, createCast(boundary, keyType)));
  }

  private Frame bindFrame(
      @Nullable FrameClause clause, List<SortKey> orderKeys, List<ColumnReference> operands) {
    if (clause == null) {
      return orderKeys.isEmpty()
          ? WindowCall.WHOLE_PARTITION
          : new Frame(
              false, WindowCall.WHOLE_PARTITION.start(), new Bound(BoundKind.CURRENT_ROW, 0, -1));
    }
    return new Frame(
        clause.rows(),
        bindBound(clause.start(), clause.rows(), orderKeys, operands),
        bindBound(clause.end(), clause.rows(), orderKeys, operands));
  }

  private Bound bindBound(
      FrameBound bound, boolean rows, List<SortKey> orderKeys, List<ColumnReference> operands) {
    BoundKind kind = bound.kind();
    if (bound.offset() == null) {
      return new Bound(kind, 0, -1);
    }
    Expression offset = binder.bindExpression(bound.offset());
    Expression amount = offset.type().isInterval() ? Intervals.getAmount(offset) : offset;
    if (!(amount instanceof Literal literal) || literal.value() == null) {
      throw Errors.createInvalid("A frame offset must be a constant that is not NULL");
    }
    if (literal.value() instanceof Number number && number.doubleValue() < 0) {
      if (offset.type().isFloatingPoint()) {
        throw Errors.createInvalid("A floating-point frame offset must not be negative");
      }
      return bindBound(
          new FrameBound(
              kind == BoundKind.PRECEDING ? BoundKind.FOLLOWING : BoundKind.PRECEDING,
              new ExpressionNode.Operation(
                  bound.offset().span(), Operator.NEGATE, List.of(bound.offset()))),
          rows,
          orderKeys,
          operands);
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
    return new Bound(kind, 0, addOperand(clampBoundary(boundary, keyType), operands));
  }

  private WindowCall bindCall(
      Function namedFunction, FunctionCall syntax, Frame frame, List<ColumnReference> operands) {
    String name = syntax.name();
    Function function = namedFunction;
    if (syntax.filter() != null || syntax.distinct()) {
      throw Errors.createInvalid(name + " takes neither FILTER nor DISTINCT");
    }
    List<Expression> values = Lists.map(syntax.arguments(), binder::bindExpression);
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
      // As in Hive, a rank may repeat its ORDER BY keys as arguments.
      case RANK, DENSE_RANK, PERCENT_RANK -> {}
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
    return Expressions.isVoid(value)
        ? defaultValue
        : FunctionCalls.createCheckedCast(defaultValue, value.type());
  }

  private int addOperand(Expression value, List<ColumnReference> operands) {
    operands.add(binder.assignColumn(value));
    return operands.size() - 1;
  }
}
