package io.willow.bench.operator;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/** Runs operators as tasks of a pool that is large enough to keep unpinned pages off the disk. */
final class OperatorRunner implements AutoCloseable {
  private static final long POOL_BYTES = 4L << 30;
  private static final long MINIMUM_BYTES = 4 << 20;

  private final Path spillDirectory;
  private final MemoryManager manager;

  OperatorRunner(long budgetBytes) throws IOException {
    spillDirectory = Files.createTempDirectory("willow-bench");
    manager =
        MemoryManager.create(MemoryConfig.builder(POOL_BYTES, spillDirectory).cores(1).build());
    manager.setBudgetBytes(budgetBytes);
  }

  long countOutputRows(Function<OperatorContext, Operator> factory) {
    return manager
        .submit(
            TaskSpec.of("benchmark", MINIMUM_BYTES),
            task -> {
              long[] rowCount = {0};
              factory
                  .apply(new OperatorContext(task))
                  .produce(batch -> rowCount[0] += batch.rowCount());
              return rowCount[0];
            })
        .result()
        .join();
  }

  @Override
  public void close() throws IOException {
    manager.close();
    Files.delete(spillDirectory);
  }
}
