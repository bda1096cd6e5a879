package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalUnits;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Bound;
import io.willow.plan.expression.WindowCall.BoundKind;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.IntervalLiteral;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds {@code window} and {@code session_window}, which give a struct of a start and an end. */
final class TimeWindows {
  private static final int MAX_WINDOWS_PER_ROW = 100_000;

  private static final Frame UP_TO_PEERS =
      new Frame(false, WindowCall.WHOLE_PARTITION.start(), new Bound(BoundKind.CURRENT_ROW, 0, -1));

  private final ExpressionBinder binder;

  // The select list may repeat the call in GROUP BY, which has extended the relation.
  private final Map<List<Expression>, Expression> windowsByArguments = new HashMap<>();
  private final Map<List<Expression>, Expression> sessionsByArguments = new HashMap<>();

  TimeWindows(ExpressionBinder binder) {
    this.binder = binder;
  }

  void addAll(TimeWindows other) {
    windowsByArguments.putAll(other.windowsByArguments);
    sessionsByArguments.putAll(other.sessionsByArguments);
  }

  static boolean isTimeWindow(FunctionCall call) {
    return call.name().matches("(session_)?window");
  }

  Expression bindCall(String name, List<Expression> arguments) {
    if (name.equals("window")) {
      return windowsByArguments.computeIfAbsent(
          normalizeArguments(arguments), this::addFixedWindows);
    }
    return Optional.ofNullable(sessionsByArguments.get(arguments))
        .orElseThrow(() -> Errors.createInvalid("session_window must be an item of GROUP BY"));
  }

  /**
   * Returns the time, and the duration, slide and offset in microseconds, whatever their spelling.
   */
  private static List<Expression> normalizeArguments(List<Expression> arguments) {
    Errors.checkArgumentCount("window", arguments, 2, 4);
    long duration = Intervals.requireMicroseconds(arguments.get(1));
    long slide = arguments.size() > 2 ? Intervals.requireMicroseconds(arguments.get(2)) : duration;
    long offset = arguments.size() > 3 ? Intervals.requireMicroseconds(arguments.get(3)) : 0;
    return List.of(
        arguments.getFirst(), createLong(duration), createLong(slide), createLong(offset));
  }

  private Expression addFixedWindows(List<Expression> arguments) {
    long duration = FunctionCalls.requireConstantLong(arguments.get(1));
    long slide = FunctionCalls.requireConstantLong(arguments.get(2));
    long offset = FunctionCalls.requireConstantLong(arguments.get(3));
    if (slide <= 0 || slide > duration || duration / slide > MAX_WINDOWS_PER_ROW) {
      throw Errors.createInvalid(
          "The duration of a window must be positive, and 1 to "
              + MAX_WINDOWS_PER_ROW
              + " times its slide");
    }
    Expression time = requireTime(arguments.getFirst());
    Expression start =
        subtract(
            time,
            createCall(ScalarFunction.PMOD, subtract(time, createLong(offset)), createLong(slide)));
    if (slide < duration) {
      Expression earliestStart = subtract(time, createLong(duration - 1));
      start =
          Generators.appendExplode(
                  createCall(ScalarFunction.SEQUENCE, start, earliestStart, createLong(-slide)),
                  /* outer= */ false,
                  binder)
              .getLast();
    }
    return createWindow(
        getWindowType(arguments.getFirst()),
        start,
        Arithmetic.createOperation(ScalarFunction.ADD, start, createLong(duration)));
  }

  /**
   * Takes the time and the gap. A session ends where the next row with the same {@code keys} is
   * more than the gap later.
   */
  void addSessions(List<Expression> arguments, List<ColumnReference> keys) {
    Errors.checkArgumentCount("session_window", arguments, 2, 2);
    long gap = Intervals.requireMicroseconds(arguments.getLast());
    if (gap <= 0) {
      throw Errors.createInvalid("The gap of session_window must be positive");
    }
    ColumnReference time = binder.assignColumn(requireTime(arguments.getFirst()));
    Expression rowEnd =
        createEnd(time, getWindowType(arguments.getFirst()), arguments.getLast(), keys);
    ColumnReference previousEnd =
        addOrderedWindow(
            new WindowCall(
                WindowCall.Function.LAG, List.of(0), 1, null, false, UP_TO_PEERS, time.type()),
            binder.assignColumn(rowEnd),
            keys,
            time);
    Expression continuesSession = createCall(ScalarFunction.LESS_THAN_OR_EQUAL, time, previousEnd);
    ColumnReference start =
        addRunningMaximum(
            createCall(ScalarFunction.IF, continuesSession, Expressions.UNTYPED_NULL, time),
            keys,
            time);
    ColumnReference end = binder.environment.allocator().createColumn(time.type());
    binder.setRelation(
        Relation.Window.createPartitionAggregate(
            binder.getRelation(),
            Lists.concat(keys, List.of(start)),
            List.of(),
            Measure.create(AggregateFunction.MAX, binder.assignColumn(rowEnd)),
            end));
    sessionsByArguments.put(
        arguments, createWindow(getWindowType(arguments.getFirst()), start, end));
  }

  /** Returns when the session ends if no row follows. The days of {@code gap} are calendar days. */
  private Expression createEnd(
      ColumnReference time, DataType type, Expression gap, List<ColumnReference> keys) {
    Expression interval =
        Intervals.isInterval(gap)
            ? gap
            : IntervalLiteral.createCalendarInterval(
                IntervalUnits.parseAmounts(FunctionCalls.requireConstantString(gap)));
    if (Intervals.splitParts(interval).days().equals(Intervals.ZERO)) {
      return Arithmetic.createOperation(
          ScalarFunction.ADD, time, createLong(Intervals.requireMicroseconds(gap)));
    }
    // In the hour that a time zone repeats, a later row can end earlier.
    return addRunningMaximum(
        Expressions.reinterpret(
            Arithmetic.createOperation(
                ScalarFunction.ADD, Expressions.reinterpret(time, type), interval),
            DataType.BIGINT),
        keys,
        time);
  }

  private ColumnReference addRunningMaximum(
      Expression value, List<ColumnReference> keys, ColumnReference time) {
    ColumnReference operand = binder.assignColumn(value);
    return addOrderedWindow(
        Measure.create(AggregateFunction.MAX, operand).toWindowCall(UP_TO_PEERS),
        operand,
        keys,
        time);
  }

  private ColumnReference addOrderedWindow(
      WindowCall call, ColumnReference operand, List<ColumnReference> keys, ColumnReference time) {
    ColumnReference output = binder.environment.allocator().createColumn(call.type());
    binder.setRelation(
        new Relation.Window(
            binder.getRelation(),
            keys,
            List.of(SortKey.createAscending(time)),
            call,
            List.of(operand),
            output));
    return output;
  }

  /** Returns the time in microseconds. As in Spark, the rows without one are dropped. */
  private Expression requireTime(Expression timestamp) {
    Expression time =
        Expressions.reinterpret(
            FunctionCalls.createImplicitCast(
                binder.applyGrouping(timestamp), getWindowType(timestamp)),
            DataType.BIGINT);
    binder.setRelation(
        new Filter(binder.getRelation(), List.of(createCall(ScalarFunction.IS_NOT_NULL, time))));
    return time;
  }

  private static Expression subtract(Expression left, Expression right) {
    return Arithmetic.createOperation(ScalarFunction.SUBTRACT, left, right);
  }

  private static DataType getWindowType(Expression time) {
    return time.type().isTimestamp() ? time.type() : DataType.TIMESTAMP;
  }

  private static Expression createWindow(
      DataType type, Expression startMicros, Expression endMicros) {
    return NestedValues.createStruct(
        List.of("start", "end"),
        Lists.map(
            List.of(startMicros, endMicros), micros -> Expressions.reinterpret(micros, type)));
  }
}
