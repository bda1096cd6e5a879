package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.IntervalUnit;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.IntervalLiteral;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The parts of an interval expression. See {@link IntervalUnit} for its representation. */
record Interval(Expression months, Expression microseconds, IntervalUnit smallestUnit) {
  static final Expression ZERO = createLong(0);

  /** Returns null unless {@code value} is an interval. */
  static @Nullable Interval find(Expression value) {
    return IntervalUnit.findByType(value.type())
        .map(unit -> new Interval(getPart(value, 0), getPart(value, 1), unit))
        .orElse(null);
  }

  /** Accepts an interval, or a constant such as {@code '10 minutes'}. */
  static Interval require(Expression value) {
    try {
      return find(value) instanceof Interval interval
          ? interval
          : requireNonNull(
              find(IntervalLiteral.parseInterval(FunctionCalls.requireConstantString(value))));
    } catch (IllegalArgumentException | ArithmeticException invalid) {
      throw Errors.createInvalid("Invalid duration: " + invalid.getMessage());
    }
  }

  /** Looks through {@link #toExpression}, so that most intervals never exist as structs. */
  private static Expression getPart(Expression value, int index) {
    if (value instanceof Call call && call.function() == ScalarFunction.MAKE_STRUCT) {
      return call.arguments().get(index);
    }
    return value instanceof Call call
            && call.function() == ScalarFunction.CASE
            && call.arguments().get(1) instanceof Call struct
            && call.equals(propagateNulls(struct))
        ? getPart(struct, index)
        : NestedValues.getField(value, index);
  }

  Expression toExpression() {
    return propagateNulls(
        new Call(
            ScalarFunction.MAKE_STRUCT, List.of(months, microseconds), smallestUnit.getType()));
  }

  private static Expression propagateNulls(Call struct) {
    return new Call(
        ScalarFunction.CASE,
        List.of(
            createConjunction(
                Lists.map(
                    struct.arguments(), part -> createCall(ScalarFunction.IS_NOT_NULL, part))),
            struct),
        struct.type());
  }

  static Interval createFromAmount(Expression amount, IntervalUnit unit) {
    Interval scaled =
        new Interval(createLong(unit.months), createLong(unit.microseconds), unit)
            .scaleBy(ScalarFunction.MULTIPLY, amount);
    return new Interval(scaled.months, scaled.microseconds, unit);
  }

  /** Binds {@code make_interval}, {@code make_dt_interval} or {@code make_ym_interval}. */
  static Interval createFromFields(String function, List<Expression> amounts) {
    List<IntervalUnit> allUnits =
        List.of(
            IntervalUnit.YEAR,
            IntervalUnit.MONTH,
            IntervalUnit.WEEK,
            IntervalUnit.DAY,
            IntervalUnit.HOUR,
            IntervalUnit.MINUTE,
            IntervalUnit.SECOND);
    boolean isDayTime = function.equals("make_dt_interval");
    List<IntervalUnit> units =
        allUnits.subList(
            isDayTime ? 3 : 0, function.equals("make_ym_interval") ? 2 : allUnits.size());
    Errors.checkArgumentCount(function, amounts, 0, units.size());
    Interval sum = new Interval(ZERO, ZERO, isDayTime ? IntervalUnit.SECOND : IntervalUnit.MONTH);
    for (int index = 0; index < amounts.size(); index++) {
      if (!amounts.get(index).equals(createInteger(0))) {
        sum = sum.add(createFromAmount(amounts.get(index), units.get(index)));
      }
    }
    return sum;
  }

  /**
   * If any operand is an interval, replaces all by numbers. An integer is a difference of dates.
   */
  static List<Expression> toComparables(List<Expression> operands) {
    if (operands.stream().allMatch(operand -> find(operand) == null)) {
      return operands;
    }
    List<Interval> intervals = new ArrayList<>();
    for (Expression operand : operands) {
      Interval interval =
          requireValue(operand).type().isInteger()
              ? createFromAmount(operand, IntervalUnit.DAY)
              : find(operand);
      if (interval == null
          || (!intervals.isEmpty()
              && interval.countsMonths() != intervals.getFirst().countsMonths())) {
        throw Errors.createInvalid(
            "An interval can be compared only with an interval of the same kind");
      }
      intervals.add(interval);
    }
    return Lists.map(intervals, Interval::getAmount);
  }

  private boolean countsMonths() {
    return smallestUnit.months > 0;
  }

  /** Returns the months of a year-month interval, or the microseconds of a day-time interval. */
  Expression getAmount() {
    if (!countsMonths() && months instanceof Literal && !months.equals(ZERO)) {
      throw Errors.createInvalid("An interval of both months and days has no single length");
    }
    return countsMonths() ? months : microseconds;
  }

  /** The inverse of {@link #getAmount}. */
  Interval withAmount(Expression amount) {
    return countsMonths()
        ? new Interval(roundToLong(amount), ZERO, smallestUnit)
        : new Interval(ZERO, roundToLong(amount), smallestUnit);
  }

  Interval add(Interval other) {
    return new Interval(
        Arithmetic.createOperation(ScalarFunction.ADD, months, other.months),
        Arithmetic.createOperation(ScalarFunction.ADD, microseconds, other.microseconds),
        smallestUnit.selectSmaller(other.smallestUnit));
  }

  Interval negate() {
    return new Interval(
        createCall(ScalarFunction.NEGATE, months),
        createCall(ScalarFunction.NEGATE, microseconds),
        smallestUnit);
  }

  /** {@code function} is MULTIPLY or DIVIDE. */
  Interval scaleBy(ScalarFunction function, Expression factor) {
    UnaryOperator<Expression> scale =
        part ->
            part.equals(ZERO)
                ? ZERO
                : roundToLong(Arithmetic.createOperation(function, part, factor));
    return new Interval(
        scale.apply(months),
        scale.apply(microseconds),
        countsMonths() ? IntervalUnit.MONTH : IntervalUnit.SECOND);
  }

  private static Expression roundToLong(Expression number) {
    return createCast(
        number.type().isInteger()
            ? number
            : Arithmetic.createRounding(ScalarFunction.ROUND, List.of(number)),
        DataType.BIGINT);
  }

  /** Counts the smallest unit. */
  Expression castToNumber(DataType type) {
    Expression unitLength = createLong(smallestUnit.months + smallestUnit.microseconds);
    if (!type.isInteger() && !type.isDecimal()) {
      throw Errors.createUnsupported("A cast of an interval to " + type);
    }
    return createCast(
        new Call(
            ScalarFunction.DIVIDE,
            List.of(getAmount(), unitLength),
            type.isDecimal() ? type : DataType.BIGINT),
        type);
  }

  Expression extractField(String name) {
    IntervalUnit unit =
        IntervalUnit.findByName(name)
            .filter(candidate -> (candidate.months > 0) == countsMonths())
            .orElseThrow(() -> Errors.createInvalid("The interval has no field " + name));
    long period =
        switch (unit) {
          case YEAR, DAY -> Long.MAX_VALUE;
          case MONTH -> IntervalUnit.YEAR.months;
          case HOUR -> IntervalUnit.DAY.microseconds;
          case MINUTE -> IntervalUnit.HOUR.microseconds;
          case SECOND -> IntervalUnit.MINUTE.microseconds;
          default -> throw Errors.createInvalid("The interval has no field " + name);
        };
    return new Interval(ZERO, ZERO, unit)
        .withAmount(
            Arithmetic.createOperation(ScalarFunction.MODULO, getAmount(), createLong(period)))
        .castToNumber(
            unit == IntervalUnit.SECOND
                ? DataType.decimal(8, 6)
                : period == Long.MAX_VALUE ? DataType.INTEGER : DataType.TINYINT);
  }
}
