package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.hash.HashMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.node.PlanNode;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all passes of one running join share. */
record JoinContext(JoinSchema schema, JoinOutput output, Prober prober, HashMemory memory) {
  static JoinContext create(PlanNode.Join node, HashMemory memory, BatchSink sink) {
    JoinSchema schema = new JoinSchema(node);
    JoinOutput output = new JoinOutput(node, schema, memory.context().getScratch(), sink);
    return new JoinContext(schema, output, new Prober(node, schema, output, memory), memory);
  }

  Scratch getScratch() {
    return memory.context().getScratch();
  }

  TaskContext getTask() {
    return memory.context().task();
  }

  /** Returns an empty table on the task's own reservation. */
  JoinTable createTable() {
    return new JoinTable(schema, memory.table(), memory.context().getPageBytes());
  }

  /** Returns whether the task's table holds revocable memory. */
  boolean isAboveMinimum() {
    return memory.table().pinnedBytes() > memory.table().minimumBytes();
  }

  /**
   * Offers {@code probe} a filter that rejects the rows that lead to no chain.
   *
   * @param completeTable supplies the pinned table of all build rows, or null while there is none
   */
  void offerRuntimeFilter(Operator probe, Supplier<@Nullable JoinTable> completeTable) {
    JoinTable initial = completeTable.get();
    if (initial != null && !schema.emitsUnmatchedProbeRows()) {
      probe.addRuntimeFilter(
          new RuntimeFilter(
              schema.getProbeKeyColumns(),
              keys -> selectRowsWithChains(keys, completeTable.get()),
              initial.listKeyRanges()));
      offerColumnFilters(probe, initial, completeTable);
    }
  }

  /** One column of a composite key often rejects most rows, before a scan decodes the others. */
  private void offerColumnFilters(
      Operator probe, JoinTable initial, Supplier<@Nullable JoinTable> completeTable) {
    List<Integer> columns = schema.getProbeKeyColumns();
    for (int index = 0; columns.size() > 1 && index < columns.size(); index++) {
      int key = index;
      if (initial.findColumnBitmap(key) != null) {
        probe.addRuntimeFilter(
            new RuntimeFilter(
                List.of(columns.get(key)),
                values ->
                    completeTable.get() instanceof JoinTable table
                            && table.findColumnBitmap(key) instanceof KeyBitmap bitmap
                        ? bitmap.selectRows(values, getScratch())
                        : values,
                List.of()));
      }
    }
  }

  private Batch selectRowsWithChains(Batch keys, @Nullable JoinTable table) {
    return table == null ? keys : table.selectCandidates(keys, getScratch());
  }
}
