package io.willow.exec.join;

import io.willow.exec.BatchSink;
import io.willow.exec.hash.HashMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.PlanNode;

/** What all passes of one running join share. */
record JoinContext(JoinSchema schema, JoinOutput output, Prober prober, HashMemory memory) {
  static JoinContext create(PlanNode.Join node, HashMemory memory, BatchSink sink) {
    JoinSchema schema = new JoinSchema(node);
    JoinOutput output = new JoinOutput(node, schema, memory.context().scratch(), sink);
    return new JoinContext(schema, output, new Prober(node, schema, output, memory), memory);
  }

  Scratch scratch() {
    return memory.context().scratch();
  }

  TaskContext task() {
    return memory.context().task();
  }

  /** Returns an empty table on the task's own reservation. */
  JoinTable createTable() {
    return new JoinTable(schema, memory.table(), memory.context().pageBytes());
  }

  /** Returns whether the task's table holds revocable memory. */
  boolean isAboveMinimum() {
    return memory.table().pinnedBytes() > memory.table().minimumBytes();
  }
}
