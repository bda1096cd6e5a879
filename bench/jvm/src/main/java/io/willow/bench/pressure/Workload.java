package io.willow.bench.pressure;

import static io.willow.exec.OperatorContext.DEFAULT_MAX_ROW_BYTES;

import io.willow.columnar.sort.SortColumn;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sort.SortOperator;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskSpec;
import io.willow.plan.SortMinimums;
import java.util.List;

/** Pipelines of production operators whose state is proportional to their input. */
enum Workload {
  SORT(1) {
    @Override
    long getMinimumBytes(int pageBytes) {
      return new SortMinimums(pageBytes, DEFAULT_MAX_ROW_BYTES).getSortBytes();
    }

    @Override
    Operator createOperator(OperatorContext context, RowSource source) {
      return new SortOperator(context, source, RowSource.TYPES, List.of(SortColumn.ascending(0)));
    }
  };

  /** The sum of all operators' inputs, as a multiple of the source's size. */
  private final int inputFactor;

  Workload(int inputFactor) {
    this.inputFactor = inputFactor;
  }

  abstract long getMinimumBytes(int pageBytes);

  abstract Operator createOperator(OperatorContext context, RowSource source);

  TaskSpec createSpec(MemoryManager manager, long age) {
    return new TaskSpec(name(), age, getMinimumBytes(manager.pageBytes()), 0, 0);
  }

  /** Runs the pipeline, checks its output, and returns the operators' input bytes. */
  long runAndVerify(RowSource source) {
    OutputVerifier verifier = new OutputVerifier(source, this == SORT);
    createOperator(new OperatorContext(source.task()), source).produce(verifier);
    verifier.verifyComplete();
    return inputFactor * source.rowCount() * RowSource.ROW_BYTES;
  }
}
