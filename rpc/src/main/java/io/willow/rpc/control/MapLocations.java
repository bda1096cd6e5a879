package io.willow.rpc.control;

import io.willow.rpc.WorkerAddress;
import java.util.List;

/**
 * The one attempt of each map task that consumers read. Both arrays are indexed by task index.
 *
 * @param workerIndexes the index in {@code workers} of the worker that holds the task's output
 * @param attempts the task's {@link io.willow.rpc.TaskAttemptId#attempt()}
 */
public record MapLocations(List<WorkerAddress> workers, int[] workerIndexes, long[] attempts) {
  public MapLocations {
    if (workerIndexes.length != attempts.length) {
      throw new IllegalArgumentException(
          "workerIndexes has %d elements but attempts has %d"
              .formatted(workerIndexes.length, attempts.length));
    }
  }

  public int mapCount() {
    return attempts.length;
  }
}
