package io.willow.exec.aggregate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.Accumulators;
import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.accumulator.States;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.AggregateFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The accumulators of one aggregation, whose states lie side by side in each group. */
final class AccumulatorSet {
  private record Member(
      AggregateCall call,
      Accumulator accumulator,
      int stateOffset,
      int[] argumentColumns,
      int[] intermediateColumns) {}

  private final List<Member> members = new ArrayList<>();

  /**
   * For each MAX of strings, the MIN of the same rows, if there is one. A row that bypasses the
   * table then carries its string once: its MAX intermediate is NULL, and MAX merges the
   * intermediate of MIN too.
   */
  private final IdentityHashMap<Member, Member> minByMax = new IdentityHashMap<>();

  /** By filter column, for the calls that have a filter value. */
  private final Map<Integer, RowDispatcher> dispatchers = new HashMap<>();

  private final Scratch scratch;
  private final int stateBytes;
  private final boolean hasKeys;

  AccumulatorSet(Aggregation aggregation, StateHeap heap, Scratch scratch) {
    this.scratch = scratch;
    this.hasKeys = !aggregation.keyTypes().isEmpty();
    int offset = 0;
    int column = aggregation.keyTypes().size();
    for (AggregateCall call : aggregation.calls()) {
      Accumulator accumulator = Accumulators.create(call, heap, scratch);
      int[] arguments =
          call.arguments().stream().mapToInt(Expression.ColumnReference::index).toArray();
      int[] intermediates =
          IntStream.range(column, column + call.getIntermediateTypes().size()).toArray();
      members.add(new Member(call, accumulator, offset, arguments, intermediates));
      offset += accumulator.getStateBytes();
      column += intermediates.length;
    }
    this.stateBytes = offset;
    members.forEach(this::pairWithMin);
    aggregation.calls().stream()
        .filter(AggregateCall::hasFilterValue)
        .collect(toMap(AggregateCall::filterColumn, AggregateCall::filterValue, Math::max))
        .forEach(
            (filter, maxValue) -> dispatchers.put(filter, new RowDispatcher(filter, maxValue)));
  }

  private void pairWithMin(Member member) {
    AggregateCall call = member.call;
    if (call.function() == AggregateFunction.MAX
        && call.type().physicalType() == PhysicalType.VIEW) {
      AggregateCall min =
          new AggregateCall(AggregateFunction.MIN, call.arguments(), call.filterColumn())
              .withFilterValue(call.filterValue());
      members.stream()
          .filter(other -> other.call.equals(min))
          .findFirst()
          .ifPresent(other -> minByMax.put(member, other));
    }
  }

  int getStateBytes() {
    return stateBytes;
  }

  int getStateOffset(int callIndex) {
    return members.get(callIndex).stateOffset;
  }

  /** Adds input rows to {@code groups}, an array of addresses that is indexed by vector row. */
  void update(Batch input, long groups) {
    sortRows(input);
    boolean hasOneGroup = !hasKeys || (!members.isEmpty() && hasOneGroup(input, groups));
    for (Member member : members) {
      Batch arguments = selectArguments(member, input);
      if (arguments.rowCount() == 0) {
        continue;
      }
      States states = new States(groups, member.stateOffset);
      if (hasOneGroup) {
        member.accumulator.updateOne(arguments, states.getAddress(arguments.rowAt(0)), scratch);
      } else {
        member.accumulator.update(arguments, states);
      }
    }
  }

  /** Stops at the first row of another group, which is usually the second row. */
  private static boolean hasOneGroup(Batch input, long groups) {
    long rows = Selection.toArray(input.selection());
    int count = input.rowCount();
    long first = count == 0 ? 0 : LongArrays.get(groups, Selection.get(rows, 0));
    for (int i = 1; i < count; i++) {
      if (LongArrays.get(groups, Selection.get(rows, i)) != first) {
        return false;
      }
    }
    return true;
  }

  private void sortRows(Batch input) {
    dispatchers.values().forEach(dispatcher -> dispatcher.sortRows(input, scratch));
  }

  private Batch selectArguments(Member member, Batch input) {
    if (member.call.hasFilterValue()) {
      return requireNonNull(dispatchers.get(member.call.filterColumn()))
          .selectRows(input, member.call.filterValue())
          .project(member.argumentColumns);
    }
    Batch selected =
        member.call.filterColumn() == AggregateCall.NO_FILTER
            ? input
            : Vectors.selectBoolean(input.column(member.call.filterColumn()), true, input, scratch);
    return selected.project(member.argumentColumns);
  }

  /** Like {@link #update}, for rows of keys and intermediate columns. */
  void merge(Batch intermediates, long groups) {
    for (Member member : members) {
      States states = new States(groups, member.stateOffset);
      Batch values = intermediates.project(member.intermediateColumns);
      member.accumulator.merge(values, states);
      Member min = minByMax.get(member);
      if (min != null && values.column(0).mayHaveNulls()) {
        member.accumulator.merge(intermediates.project(min.intermediateColumns), states);
      }
    }
  }

  /** Returns {@code keys} followed by the results, or else the intermediates, of the groups. */
  Batch emit(Batch keys, long groups, boolean emitsResults) {
    List<Vector> columns = new ArrayList<>(Arrays.asList(keys.columns()));
    for (Member member : members) {
      States states = new States(groups, member.stateOffset);
      if (emitsResults) {
        columns.add(member.accumulator.emitResult(states, keys.rowCount()));
      } else {
        Collections.addAll(columns, member.accumulator.emitIntermediate(states, keys.rowCount()));
      }
    }
    return keys.withColumns(columns.toArray(Vector[]::new));
  }

  /** Returns {@code keys} followed by intermediates in which each input row is a group. */
  Batch convertToIntermediate(Batch keys, Batch input) {
    sortRows(input);
    List<Vector> columns = new ArrayList<>(Arrays.asList(keys.columns()));
    for (Member member : members) {
      Collections.addAll(columns, convertColumns(member, input));
    }
    return input.withColumns(columns.toArray(Vector[]::new));
  }

  /** Returns {@code keys} followed by the intermediates of no rows. */
  Batch appendEmptyIntermediates(Batch keys) {
    return keys.appendColumns(
        members.stream()
            .flatMap(member -> Arrays.stream(createEmptyIntermediates(member.accumulator)))
            .toArray(Vector[]::new));
  }

  private Vector[] createEmptyIntermediates(Accumulator accumulator) {
    Vector[] empty =
        accumulator.emitIntermediate(States.allocate(1, accumulator.getStateBytes(), scratch), 1);
    Arrays.setAll(empty, column -> empty[column].repeatRow(0, scratch));
    return empty;
  }

  private Vector[] convertColumns(Member member, Batch input) {
    Accumulator accumulator = member.accumulator;
    Batch arguments = selectArguments(member, input);
    if (arguments.rowCount() == 0 || minByMax.containsKey(member)) {
      return createEmptyIntermediates(accumulator);
    }
    Vector[] converted =
        arguments.rowCount() == input.rowCount()
            ? accumulator.convertToIntermediate(arguments)
            : null;
    if (converted != null) {
      return converted;
    }
    States states = States.allocate(input.rowLimit(), accumulator.getStateBytes(), scratch);
    accumulator.update(arguments, states);
    return accumulator.emitIntermediate(states, input.rowLimit());
  }
}
