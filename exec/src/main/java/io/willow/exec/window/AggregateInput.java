package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The input columns of an aggregate call: its arguments, then its filter if it has one. */
final class AggregateInput {
  private final int argumentCount;
  private final int[] columns;
  private final List<DataType> types;
  private final Scratch scratch;

  AggregateInput(AggregateCall call, Scratch scratch) {
    List<Expression.ColumnReference> inputs = new ArrayList<>(call.arguments());
    if (call.filterColumn() != AggregateCall.NO_FILTER) {
      inputs.add(new Expression.ColumnReference(call.filterColumn(), DataType.BOOLEAN));
    }
    this.argumentCount = call.arguments().size();
    this.columns = inputs.stream().mapToInt(Expression.ColumnReference::index).toArray();
    this.types = inputs.stream().map(Expression::type).toList();
    this.scratch = scratch;
  }

  List<DataType> getTypes() {
    return types;
  }

  Batch project(Batch rows) {
    return rows.project(columns);
  }

  /** Returns the arguments of the {@code projected} rows that pass the filter; maybe of none. */
  Batch applyFilter(Batch projected) {
    if (argumentCount == columns.length) {
      return projected;
    }
    Vector filter = projected.column(argumentCount);
    long selection = scratch.allocate(4L * projected.rowCount());
    int selectedCount = 0;
    for (int index = 0; index < projected.rowCount(); index++) {
      int row = projected.rowAt(index);
      Selection.set(selection, selectedCount, row);
      selectedCount += !filter.isNull(row) && filter.getBoolean(row) ? 1 : 0;
    }
    return new Batch(Arrays.copyOf(projected.columns(), argumentCount), selectedCount, selection);
  }
}
