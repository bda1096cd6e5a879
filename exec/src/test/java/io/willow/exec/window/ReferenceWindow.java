package io.willow.exec.window;

import static io.willow.exec.sort.SortTestData.createKeyComparator;

import io.willow.columnar.sort.SortColumn;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Bound;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Evaluates window functions over one sorted partition by their definitions, in quadratic time. */
final class ReferenceWindow {
  private final List<List<?>> rows;
  private final SortColumn orderKey;
  private final Comparator<List<?>> keyOrder;

  ReferenceWindow(List<List<?>> rows, SortColumn orderKey) {
    this.rows = rows;
    this.orderKey = orderKey;
    this.keyOrder = createKeyComparator(List.of(orderKey.withColumn(0)));
  }

  @Nullable Object evaluate(WindowCall call, int row) {
    long size = rows.size();
    return switch (call.function()) {
      case ROW_NUMBER -> row + 1L;
      case RANK -> listRowsBelow(row, 0).count() + 1;
      case DENSE_RANK ->
          listRowsBelow(row, 0)
                  .filter(other -> compareKey(other, other + 1, orderKey.column()) != 0)
                  .count()
              + 1;
      case PERCENT_RANK -> size == 1 ? 0.0 : listRowsBelow(row, 0).count() / (size - 1.0);
      case CUME_DIST -> listRowsBelow(row, 1).count() / (double) size;
      case NTILE ->
          LongStream.range(0, size).map(index -> index % call.offset() + 1).sorted().toArray()[row];
      case LAG -> getValueAtOffset(call, row, -1);
      case LEAD -> getValueAtOffset(call, row, 1);
      case FIRST_VALUE -> getNth(listFrameValues(call, row), 1, null);
      case LAST_VALUE -> getNth(listFrameValues(call, row).reversed(), 1, null);
      case NTH_VALUE -> getNth(listFrameValues(call, row), call.offset(), null);
      case AGGREGATE ->
          aggregateRows(Objects.requireNonNull(call.aggregate()), listFrameRows(call.frame(), row));
    };
  }

  private IntStream listRowsBelow(int row, int comparisonLimit) {
    return IntStream.range(0, rows.size())
        .filter(other -> compareKey(other, row, orderKey.column()) < comparisonLimit);
  }

  private IntStream listFrameRows(WindowCall.Frame frame, int row) {
    return IntStream.range(0, rows.size())
        .filter(other -> compareWithBound(other, row, frame.rows(), frame.start()) >= 0)
        .filter(other -> compareWithBound(other, row, frame.rows(), frame.end()) <= 0);
  }

  private long compareWithBound(int other, int row, boolean isRows, Bound bound) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> 1;
      case PRECEDING ->
          isRows ? other - (row - bound.offset()) : compareKey(other, row, bound.column());
      case CURRENT_ROW -> isRows ? other - row : compareKey(other, row, orderKey.column());
      case FOLLOWING ->
          isRows ? other - (row + bound.offset()) : compareKey(other, row, bound.column());
      case UNBOUNDED_FOLLOWING -> -1;
    };
  }

  /** Compares the order key of row {@code other} with {@code column} of {@code row}. */
  private int compareKey(int other, int row, int column) {
    return keyOrder.compare(
        rows.get(other).subList(orderKey.column(), orderKey.column() + 1),
        rows.get(row).subList(column, column + 1));
  }

  private @Nullable Object getValueAtOffset(WindowCall call, int row, int step) {
    if (call.offset() == 0) {
      return rows.get(row).get(call.arguments().getFirst());
    }
    IntStream others =
        IntStream.iterate(
            row + step, other -> other >= 0 && other < rows.size(), other -> other + step);
    Object defaultValue =
        call.arguments().size() > 1 ? rows.get(row).get(call.arguments().get(1)) : null;
    return getNth(
        listValues(others, call.arguments().getFirst(), call.ignoreNulls()),
        call.offset(),
        defaultValue);
  }

  private List<?> listFrameValues(WindowCall call, int row) {
    return listValues(
        listFrameRows(call.frame(), row), call.arguments().getFirst(), call.ignoreNulls());
  }

  private List<?> listValues(IntStream rowIndexes, int column, boolean ignoreNulls) {
    return rowIndexes
        .mapToObj(row -> rows.get(row).get(column))
        .filter(value -> value != null || !ignoreNulls)
        .toList();
  }

  private static @Nullable Object getNth(
      List<?> values, long position, @Nullable Object defaultValue) {
    return position <= values.size() ? values.get((int) position - 1) : defaultValue;
  }

  private @Nullable Object aggregateRows(AggregateCall call, IntStream frame) {
    IntStream filtered =
        frame.filter(
            row ->
                call.filterColumn() == AggregateCall.NO_FILTER
                    || Objects.equals(rows.get(row).get(call.filterColumn()), true));
    if (call.arguments().isEmpty()) {
      return filtered.count();
    }
    List<?> values = listValues(filtered, call.arguments().getFirst().index(), true);
    return switch (call.function()) {
      case COUNT -> (long) values.size();
      case SUM -> values.isEmpty() ? null : sumValues(values);
      case COLLECT_LIST -> values;
      case COUNT_DISTINCT -> values.stream().distinct().count();
      case MEDIAN -> {
        double[] sorted = values.stream().mapToDouble(value -> (Double) value).sorted().toArray();
        yield sorted.length == 0
            ? null
            : (sorted[sorted.length / 2] + sorted[(sorted.length - 1) / 2]) / 2;
      }
      case MIN -> getNth(values.stream().sorted().toList(), 1, null);
      case MAX -> getNth(values.stream().sorted().toList().reversed(), 1, null);
      default ->
          throw new IllegalArgumentException("No reference implementation of " + call.function());
    };
  }

  private static Object sumValues(List<?> values) {
    if (values.getFirst() instanceof Double) {
      return values.stream().mapToDouble(value -> (Double) value).sum();
    }
    return values.stream().mapToLong(value -> ((Number) value).longValue()).sum();
  }
}
