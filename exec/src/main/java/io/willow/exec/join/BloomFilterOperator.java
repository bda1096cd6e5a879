package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * Runs a {@link io.willow.plan.node.PlanNode.BloomFilter}. The filter is part of the task's minimum
 * and always applies, so memory pressure never decides which rows reach an expression that can
 * fail.
 */
public record BloomFilterOperator(
    OperatorContext context,
    Operator input,
    List<Integer> keyColumns,
    Operator words,
    int wordCount)
    implements Operator {
  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    input.addRuntimeFilter(filter);
  }

  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    int[] keys = keyColumns.stream().mapToInt(Integer::intValue).toArray();
    try (BloomWords filter = new BloomWords(context, wordCount)) {
      words.produce(filter::addWords);
      input.addRuntimeFilter(new RuntimeFilter(keyColumns, filter::selectRows, List.of()));
      input.produce(
          batch -> {
            long mark = scratch.mark();
            Batch selected = filter.selectRows(batch.project(keys));
            if (selected.rowCount() > 0) {
              sink.push(batch.withSelection(selected.selection(), selected.rowCount()));
            }
            scratch.release(mark);
          });
    }
  }
}
