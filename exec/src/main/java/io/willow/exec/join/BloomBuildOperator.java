package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;

/** Runs a {@link io.willow.plan.node.PlanNode.BloomBuild}. */
public record BloomBuildOperator(OperatorContext context, Operator input, int wordCount)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    try (BloomWords filter = new BloomWords(context, wordCount)) {
      input.produce(filter::addKeys);
      for (int start = 0; start < wordCount; start += Batch.MAX_ROWS) {
        long mark = scratch.mark();
        Batch words = filter.exportWords(start, Math.min(Batch.MAX_ROWS, wordCount - start));
        if (words.rowCount() > 0) {
          sink.push(words);
        }
        scratch.release(mark);
        context.task().safePoint();
      }
    }
  }
}
