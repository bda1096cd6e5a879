package io.willow.coordinator.driver.stage;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.control.MapLocations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A snapshot of where the outputs of a complete stage are, which any thread may encode. */
final class OutputLocations {
  private final Task.Output[] outputs;

  @GuardedBy("this")
  private byte @Nullable [] encoded;

  OutputLocations(List<Task> tasks) {
    outputs = new Task.Output[tasks.size()];
    for (int index = 0; index < outputs.length; index++) {
      outputs[index] = requireNonNull(tasks.get(index).output);
    }
  }

  synchronized byte[] encode() {
    if (encoded == null) {
      Map<WorkerSession, Integer> workers = new LinkedHashMap<>();
      int[] taskIndexes = new int[outputs.length];
      int[] workerIndexes = new int[outputs.length];
      long[] attempts = new long[outputs.length];
      for (int index = 0; index < outputs.length; index++) {
        Task.Output output = outputs[index];
        taskIndexes[index] = output.id().taskIndex();
        workerIndexes[index] = workers.computeIfAbsent(output.worker(), _ -> workers.size());
        attempts[index] = output.id().attempt();
      }
      encoded =
          new MapLocations(
                  workers.keySet().stream().map(worker -> worker.getInfo().address()).toList(),
                  taskIndexes,
                  workerIndexes,
                  attempts)
              .encode();
    }
    return encoded;
  }
}
