package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Join conditions that put a point of one input between two bounds of the other.
 *
 * <p>Such a join gets hash keys from a grid. Each range chooses the bin size, a power of 16, at
 * which it overlaps at most five bins, and each point looks up its bin once for every size in use.
 * So no statistics are needed, and ranges of very different widths cost little more than equal
 * ones.
 */
record RangeCondition(JoinInput points, Expression point, Expression low, Expression high) {
  private static final int BITS_PER_LEVEL = 4;
  private static final int MAX_SHIFT = Long.SIZE - BITS_PER_LEVEL;
  private static final double MAX_COORDINATE = 9e18;

  static Optional<RangeCondition> find(Join join) {
    for (JoinInput points : JoinInput.listInputs(join)) {
      Map<Expression, Expression> lows = new LinkedHashMap<>();
      Map<Expression, Expression> highs = new HashMap<>();
      for (Expression conjunct : join.conjuncts()) {
        List<Expression> ascending = listAscendingOperands(conjunct);
        if (!ascending.isEmpty()
            && Equality.match(
                        new Call(ScalarFunction.EQUAL, ascending, DataType.BOOLEAN),
                        points.getRelation().columns())
                    .orElse(null)
                instanceof Equality sides) {
          (sides.left().equals(ascending.getFirst()) ? highs : lows)
              .putIfAbsent(removeWidening(sides.left()), sides.right());
        }
      }
      for (Map.Entry<Expression, Expression> low : lows.entrySet()) {
        DataType type = low.getKey().type();
        if (highs.get(low.getKey()) instanceof Expression high
            && (type.isNumeric() || type.isDatetime())) {
          return Optional.of(new RangeCondition(points, low.getKey(), low.getValue(), high));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Divides a join on overlapping ranges by which range starts first; the other's start is then a
   * point in it. Returns no conditions for any other join.
   */
  static List<RangeCondition> splitOverlap(Join join) {
    List<Expression> starts =
        join.conjuncts().stream()
            .flatMap(conjunct -> listAscendingOperands(conjunct).stream().limit(1))
            .toList();
    for (Expression left : Lists.filter(starts, start -> readsOnly(start, join.left().columns()))) {
      for (Expression right :
          Lists.filter(
              starts,
              start ->
                  start.type().equals(left.type()) && readsOnly(start, join.right().columns()))) {
        List<RangeCondition> halves =
            Stream.of(ScalarFunction.LESS_THAN_OR_EQUAL, ScalarFunction.GREATER_THAN)
                .map(
                    order ->
                        Lists.concat(join.conjuncts(), List.of(createCall(order, left, right))))
                .flatMap(
                    conjuncts ->
                        find(new Join(JoinType.INNER, join.left(), join.right(), conjuncts))
                            .stream())
                .toList();
        if (halves.size() == 2) {
          return halves;
        }
      }
    }
    return List.of();
  }

  /** The two comparisons may have different common types. */
  private static Expression removeWidening(Expression value) {
    if (value instanceof Call cast && cast.function() == ScalarFunction.CAST) {
      DataType source = cast.arguments().getFirst().type();
      if ((source.isInteger() && cast.type().isInteger())
          || (source.isDecimal()
              && cast.type().isDecimal()
              && source.scale() <= cast.type().scale())) {
        return cast.arguments().getFirst();
      }
    }
    return value;
  }

  private static List<Expression> listAscendingOperands(Expression conjunct) {
    return conjunct instanceof Call call
        ? switch (call.function()) {
          case LESS_THAN, LESS_THAN_OR_EQUAL -> call.arguments();
          case GREATER_THAN, GREATER_THAN_OR_EQUAL -> call.arguments().reversed();
          default -> List.of();
        }
        : List.of();
  }

  /** Returns the inner join with bins as keys. Its conditions remain, and decide exactly. */
  Relation joinByBins(ColumnAllocator allocator) {
    ColumnReference shift = allocator.createColumn(DataType.INTEGER);
    Relation ranges =
        Project.appendColumns(
            Filter.create(
                points.getOpposite().getRelation(),
                List.of(createCall(ScalarFunction.LESS_THAN_OR_EQUAL, low, high))),
            Map.of(shift, computeShift()));
    ColumnReference bins = allocator.createColumn(DataType.array(DataType.BIGINT));
    ColumnReference bin = allocator.createColumn(DataType.BIGINT);
    Relation binnedRanges =
        new Relation.Explode(
            Project.appendColumns(
                ranges,
                Map.of(
                    bins,
                    createCall(
                        ScalarFunction.SEQUENCE, computeBin(low, shift), computeBin(high, shift)))),
            bins,
            false,
            List.of(allocator.createColumn(DataType.INTEGER), bin));

    ColumnReference pointShift = allocator.createColumn(DataType.INTEGER);
    Relation distinctShifts =
        Aggregate.createDistinct(
            Project.create(ranges, List.of(), Map.of(pointShift, shift)), List.of(pointShift));
    // The limit removes nothing, but bounds the estimate.
    Relation shifts =
        Relation.Limit.create(distinctShifts, List.of(), Long.SIZE / BITS_PER_LEVEL, 0, allocator);
    return new Join(
        JoinType.INNER,
        new Join(JoinType.INNER, points.getRelation(), shifts, List.of()),
        binnedRanges,
        Lists.concat(
            List.of(
                createCall(ScalarFunction.EQUAL, computeBin(point, pointShift), bin),
                createCall(ScalarFunction.EQUAL, pointShift, shift)),
            points.join().conjuncts()));
  }

  /** Makes a bin a quarter to four times as wide as the range. Halving avoids an overflow. */
  private Expression computeShift() {
    Expression halfWidth =
        new Call(
            ScalarFunction.SUBTRACT,
            List.of(computeBin(high, createInteger(1)), computeBin(low, createInteger(1))),
            DataType.BIGINT);
    Expression bitCount =
        createCast(
            createCall(
                ScalarFunction.LOG2, createCall(ScalarFunction.GREATEST, halfWidth, createLong(1))),
            DataType.INTEGER);
    Expression rounded =
        createCall(
            ScalarFunction.BITWISE_AND,
            new Call(
                ScalarFunction.ADD,
                List.of(bitCount, createInteger(BITS_PER_LEVEL - 1)),
                DataType.INTEGER),
            createInteger(-BITS_PER_LEVEL));
    return createCall(ScalarFunction.LEAST, rounded, createInteger(MAX_SHIFT));
  }

  /** The bin never decreases as the value grows. */
  private static Expression computeBin(Expression value, Expression shift) {
    Expression coordinate =
        switch (value.type().kind()) {
          case DATE -> createCall(ScalarFunction.UNIX_DATE, value);
          case TIMESTAMP, TIMESTAMP_NTZ -> createCall(ScalarFunction.UNIX_MICROS, value);
          case FLOAT, DOUBLE, DECIMAL ->
              createCall(
                  ScalarFunction.GREATEST,
                  new Literal(-MAX_COORDINATE, DataType.DOUBLE),
                  createCall(
                      ScalarFunction.LEAST, new Literal(MAX_COORDINATE, DataType.DOUBLE), value));
          default -> value;
        };
    return createCall(ScalarFunction.SHIFT_RIGHT, createCast(coordinate, DataType.BIGINT), shift);
  }
}
