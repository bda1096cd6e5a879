package io.willow.bench;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskSpec;
import io.willow.plan.node.PlanNode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Nanoseconds per row of a task over generated events, for each key type, skew and pool size. */
@OperationsPerInvocation(RowBenchmark.ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public abstract class RowBenchmark extends NanosecondBenchmark {
  static final int ROW_COUNT = 2_000_000;
  private static final long MINIMUM_BYTES = 6 << 20;

  @Param({"false", "true"})
  public boolean withStrings;

  @Param({"false", "true"})
  public boolean skewed;

  /** The smaller pool spills to the disk. */
  @Param({"2048", "24"})
  public int poolMebibytes;

  protected EventColumns events;
  protected MemoryManager memory;
  private Path spillDirectory;

  @Setup
  public void createEventsAndPool() throws IOException {
    // JMH forks a process for each trial, so the events need not be freed.
    events = new EventColumns(Arena.global(), ROW_COUNT, skewed, withStrings);
    spillDirectory = Files.createTempDirectory("willow-bench");
    memory =
        MemoryManager.create(
            MemoryConfig.builder((long) poolMebibytes << 20, spillDirectory).cores(1).build());
  }

  @TearDown
  public void closePool() throws IOException {
    memory.close();
    Files.delete(spillDirectory);
  }

  protected <T> T runTask(Function<OperatorContext, T> body) {
    return memory
        .submit(
            TaskSpec.of("benchmark", MINIMUM_BYTES), task -> body.apply(new OperatorContext(task)))
        .result()
        .join();
  }

  /** Runs the operator that {@code factory} creates from a context and a source of the events. */
  protected long countOutputRows(BiFunction<OperatorContext, Operator, Operator> factory) {
    return runTask(
        context -> {
          long[] rowCount = {0};
          factory
              .apply(context, events.createSource(context.task()))
              .produce(batch -> rowCount[0] += batch.rowCount());
          return rowCount[0];
        });
  }

  /** Returns a plan node with the events' types. */
  protected PlanNode createInputNode() {
    return new PlanNode.Values(events.getTypes(), List.of());
  }
}
