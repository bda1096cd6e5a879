package io.willow.exec.join;

import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.hash.HashMemory;
import io.willow.memory.Scratch;
import io.willow.plan.node.PlanNode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A hash join of any type, which finishes any input within its minimum reservation.
 *
 * @param sharedTable the worker's table if the build input is a broadcast, which must then be
 *     producible more than once; otherwise null
 */
public record HashJoinOperator(
    OperatorContext context,
    Operator probe,
    Operator build,
    PlanNode.Join node,
    @Nullable SharedJoinTable sharedTable)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    try (HashMemory memory = HashMemory.open("join", context)) {
      JoinContext join = JoinContext.create(node, memory, sink);
      build.offerRowMemory(memory.reader());
      probe.offerRowMemory(memory.reader());
      Operator buildRows = table -> build.produce(batch -> prepareBuildRows(join, batch, table));
      if (sharedTable == null || join.schema().tracksBuildMatches()) {
        HybridJoin.run(join, buildRows, probe);
      } else {
        BroadcastJoin.run(join, sharedTable, buildRows, probe);
      }
    }
  }

  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    JoinSchema schema = new JoinSchema(node);
    if (!schema.tracksBuildMatches() && !schema.canResidualFail()) {
      int probeColumnCount = schema.getProbeLayout().getColumnCount();
      filter.forwardTo(
          probe,
          node.outputColumns().stream()
              .map(column -> column < probeColumnCount ? column : -1)
              .toList());
    }
  }

  /** Adds the match flags, and finishes the rows with NULL keys, which never need to be stored. */
  private static void prepareBuildRows(JoinContext join, Batch batch, BatchSink table) {
    Scratch scratch = join.getScratch();
    JoinSchema schema = join.schema();
    long mark = scratch.mark();
    Batch matchable = schema.selectMatchable(batch, schema.getBuildKeys(batch), scratch);
    if (schema.tracksBuildMatches()) {
      Vector[] columns = Arrays.copyOf(batch.columns(), batch.columnCount() + 1);
      columns[batch.columnCount()] = Values.constant(DataType.BOOLEAN, false, scratch);
      matchable = matchable.withColumns(columns);
      if (matchable.rowCount() < batch.rowCount()) {
        join.output().finishBuildRows(excludeRows(batch.withColumns(columns), matchable, scratch));
      }
    }
    if (matchable.rowCount() > 0) {
      table.push(matchable);
    }
    scratch.release(mark);
  }

  private static Batch excludeRows(Batch batch, Batch excluded, Scratch scratch) {
    long flags = scratch.allocateZeroed(batch.rowLimit());
    for (int i = 0; i < excluded.rowCount(); i++) {
      putByte(flags + excluded.rowAt(i), (byte) 1);
    }
    return Vectors.selectBoolean(Vector.flat(DataType.BOOLEAN, flags, 0), false, batch, scratch);
  }
}
