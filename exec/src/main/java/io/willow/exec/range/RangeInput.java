package io.willow.exec.range;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.sort.SortColumn;
import io.willow.columnar.sort.ValueOrder;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sort.SortOperator;
import io.willow.exec.stream.SlicedEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.node.JoinInequality;
import io.willow.plan.node.PlanNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One input of a {@link SortedRangeJoin}. Sorting appends three BIGINT <em>coordinates</em> to each
 * row: the hash of its keys, and a value for each inequality. Two rows can match only if their
 * hashes are equal and neither value of the indexed row exceeds that of the streamed row.
 */
record RangeInput(
    PlanNode.Join node, List<JoinInequality> inequalities, boolean isBuild, boolean isIndexed) {
  static final int COORDINATE_COUNT = 3;

  List<DataType> getTypes() {
    return (isBuild ? node.build() : node.probe()).types();
  }

  List<DataType> getTypesWithCoordinates() {
    return Stream.concat(
            getTypes().stream(), Collections.nCopies(COORDINATE_COUNT, DataType.BIGINT).stream())
        .toList();
  }

  /** Returns the index that the join's expressions give to this input's first column. */
  int getFirstColumn() {
    return isBuild ? node.probe().types().size() : 0;
  }

  /** Pushes the rows, with their coordinates, in the order of those. */
  void sortRows(OperatorContext context, Operator rows, BatchSink sink) {
    int columnCount = getTypes().size();
    Operator located = output -> rows.produce(createLocator(context, output)::evaluateBatch);
    new SortOperator(
            context,
            located,
            getTypesWithCoordinates(),
            IntStream.range(columnCount, columnCount + COORDINATE_COUNT)
                .mapToObj(SortColumn::ascending)
                .toList())
        .produce(sink);
  }

  /**
   * A row whose values cannot be computed is a candidate for every row of its key. So an overflow
   * fails the join only if the join condition meets it, as in a hash join.
   */
  private SlicedEvaluator createLocator(OperatorContext context, BatchSink output) {
    List<DataType> types = getTypes();
    int[] ownColumns = IntStream.range(0, types.size()).toArray();
    int[] boundColumns =
        IntStream.range(types.size(), types.size() + inequalities.size()).toArray();
    Scratch scratch = context.getScratch();
    return new SlicedEvaluator(
        context,
        Stream.<Expression>concat(
                IntStream.of(ownColumns)
                    .mapToObj(column -> new ColumnReference(column, types.get(column))),
                inequalities.stream()
                    .map(inequality -> isBuild ? inequality.buildValue() : inequality.probeValue()))
            .toList(),
        evaluated -> {
          Batch rows = Vectors.compact(evaluated, scratch);
          output.push(
              appendCoordinates(rows.project(ownColumns), rows.project(boundColumns), scratch));
        },
        failed -> output.push(appendCoordinates(Vectors.compact(failed, scratch), null, scratch)));
  }

  private Batch appendCoordinates(Batch batch, @Nullable Batch bounds, Scratch scratch) {
    int count = batch.rowCount();
    int columnCount = batch.columnCount();
    Vector[] columns = Arrays.copyOf(batch.columns(), columnCount + COORDINATE_COUNT);
    for (int column = columnCount; column < columns.length; column++) {
      columns[column] =
          Vector.flat(DataType.BIGINT, scratch.allocateZeroed((long) Long.BYTES * count), 0);
    }
    int[] keys =
        (isBuild ? node.buildKeys() : node.probeKeys())
            .stream().mapToInt(Integer::intValue).toArray();
    Hashing.hashColumns(batch, keys, columns[columnCount].values(), scratch);
    for (int index = 0; index < inequalities.size(); index++) {
      long target = columns[columnCount + 1 + index].values();
      if (bounds == null) {
        LongArrays.set(target, 0, ~getUnmatchableValue());
      } else {
        encodeValues(inequalities.get(index), bounds.column(index), count, target);
      }
    }
    for (int key = 0; key < keys.length; key++) {
      Vector values = batch.column(keys[key]);
      for (int row = 0;
          row < count && values.mayHaveNulls() && !node.nullSafeKeys().get(key);
          row++) {
        if (values.isNull(row)) {
          LongArrays.set(columns[columnCount + 1].values(), row, getUnmatchableValue());
        }
      }
    }
    return batch.withColumns(columns);
  }

  private void encodeValues(JoinInequality inequality, Vector values, int count, long target) {
    PhysicalType type = values.physicalType();
    boolean isIndexedLess = inequality.isBuildLess() == (isBuild == isIndexed);
    long complement = isIndexedLess ? 0 : -1;
    boolean excludesTies =
        !isIndexed
            && inequality.isStrict()
            && type != PhysicalType.VIEW
            && type != PhysicalType.INT128;
    for (int row = 0; row < count; row++) {
      long value =
          values.isNull(row)
              ? getUnmatchableValue()
              : ValueOrder.toOrderedLong(type, values.valueAddress(row)) ^ complement;
      LongArrays.set(target, row, excludesTies && value != Long.MIN_VALUE ? value - 1 : value);
    }
  }

  private long getUnmatchableValue() {
    return isIndexed ? Long.MAX_VALUE : Long.MIN_VALUE;
  }
}
