package io.willow.function;

import io.willow.columnar.DataType;
import io.willow.memory.TaskContext;
import io.willow.plan.function.UserFunction;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/** The child processes of one run of a task. Each starts with its first call. */
public final class TaskFunctions implements AutoCloseable {
  private final ChildPool pool;
  private final Map<ProcessKey, FunctionProcess> processes = new HashMap<>();

  /**
   * Takes {@code sizes} from the minimum of {@code task}.
   *
   * @param setupListener gets the nanoseconds of each call that starts a process or a function
   */
  public TaskFunctions(
      ChildPool pool,
      long jobId,
      ProcessSizes sizes,
      TaskContext task,
      LongConsumer setupListener) {
    this.pool = pool;
    sizes
        .bytesByKey()
        .forEach(
            (key, bytes) ->
                processes.put(
                    key, new FunctionProcess(pool, key, jobId, bytes, task, setupListener)));
  }

  public FunctionCaller createCaller(UserFunction function, List<DataType> argumentTypes) {
    pool.getConfig().checkAllowed(function.name());
    return new FunctionCaller(
        Objects.requireNonNull(processes.get(ProcessKey.of(function))), function, argumentTypes);
  }

  @Override
  public void close() {
    processes.values().forEach(FunctionProcess::close);
  }
}
