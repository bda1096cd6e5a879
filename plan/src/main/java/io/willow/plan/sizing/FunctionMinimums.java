package io.willow.plan.sizing;

import io.willow.plan.function.PinnedJar;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The memory of the child processes of one task. It has one for each language that it calls. */
public final class FunctionMinimums {
  /** Covers the task's own scratch region, which is at most this large. */
  private static final long SCRATCH_BYTES = 4 << 20;

  private static final long JAVA_BYTES = 72 << 20;
  private static final long PYTHON_BYTES = 64 << 20;

  /** Includes pandas and pyarrow. */
  private static final long PANDAS_BYTES = 160 << 20;

  private FunctionMinimums() {}

  /** The calls with equal keys share a child process. */
  public record ProcessKey(boolean isJava, List<PinnedJar> jars, String timeZone, String userName) {
    public static ProcessKey of(UserFunction function) {
      return new ProcessKey(
          function.code() instanceof UserCode.JavaClass,
          function.description().jars(),
          function.settings().timeZone(),
          function.settings().userName());
    }

    public boolean hasSession() {
      return userName.contains(UserFunction.Settings.SESSION_SEPARATOR);
    }
  }

  /** Returns the initial memory of each child process that a task of {@code stage} needs. */
  public static Map<ProcessKey, Long> getProcessBytes(Stage stage) {
    Map<ProcessKey, Long> processBytes = new LinkedHashMap<>();
    for (PlanNode.UserCall call : stage.findNodes(PlanNode.UserCall.class)) {
      processBytes.merge(ProcessKey.of(call.function()), getBytes(call.function()), Math::max);
    }
    return processBytes;
  }

  public static long getTaskBytes(Stage stage) {
    long bytes = getProcessBytes(stage).values().stream().mapToLong(Long::longValue).sum();
    return bytes == 0 ? 0 : bytes + SCRATCH_BYTES;
  }

  private static long getBytes(UserFunction function) {
    long defaultBytes =
        switch (function.code()) {
          case UserCode.JavaClass _ -> JAVA_BYTES;
          case UserCode.Python python ->
              python.evalType() == UserCode.Python.ROW ? PYTHON_BYTES : PANDAS_BYTES;
        };
    return Math.max(defaultBytes, function.settings().memoryBytes());
  }
}
