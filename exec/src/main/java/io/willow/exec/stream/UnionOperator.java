package io.willow.exec.stream;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.RuntimeFilter;
import java.util.List;

/** UNION ALL: runs its inputs one after another. */
public record UnionOperator(List<Operator> inputs) implements Operator {
  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    inputs.forEach(input -> input.addRuntimeFilter(filter));
  }

  @Override
  public void produce(BatchSink sink) {
    for (Operator input : inputs) {
      input.produce(sink);
    }
  }
}
