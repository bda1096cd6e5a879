package io.willow.rpc.control;

import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.RecordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The outputs of a stage that consumers read. A map task that was divided has one for each part.
 * The arrays have one element per output.
 *
 * @param taskIndexes ascending, and without a gap
 * @param workerIndexes the index in {@code workers} of the worker that holds the output
 * @param attempts the output's {@link io.willow.rpc.TaskAttemptId#attempt()}
 */
public record MapLocations(
    List<WorkerAddress> workers, int[] taskIndexes, int[] workerIndexes, long[] attempts) {
  private static final RecordCodec<MapLocations> CODEC = RecordCodec.of(MapLocations.class);

  public MapLocations {
    if (workerIndexes.length != attempts.length || taskIndexes.length != attempts.length) {
      throw new IllegalArgumentException(
          "taskIndexes, workerIndexes and attempts have %d, %d and %d elements"
              .formatted(taskIndexes.length, workerIndexes.length, attempts.length));
    }
  }

  /** Creates the locations of a stage in which each task has one output. */
  public MapLocations(List<WorkerAddress> workers, int[] workerIndexes, long[] attempts) {
    this(workers, IntStream.range(0, attempts.length).toArray(), workerIndexes, attempts);
  }

  /** Returns a compact form, which a driver computes once and sends to every worker. */
  public byte[] encode() {
    int[] taskSteps = new int[taskIndexes.length];
    long[] attemptSteps = new long[attempts.length];
    for (int index = 0; index < attempts.length; index++) {
      taskSteps[index] = taskIndexes[index] - (index == 0 ? 0 : taskIndexes[index - 1]);
      attemptSteps[index] = attempts[index] - (index == 0 ? 0 : attempts[index - 1]);
    }
    return CODEC.encode(new MapLocations(workers, taskSteps, workerIndexes, attemptSteps));
  }

  public static MapLocations decode(byte[] encoded) {
    MapLocations locations = CODEC.decode(encoded);
    for (int index = 1; index < locations.attempts.length; index++) {
      locations.taskIndexes[index] += locations.taskIndexes[index - 1];
      locations.attempts[index] += locations.attempts[index - 1];
    }
    return locations;
  }

  public int mapCount() {
    return taskIndexes.length == 0 ? 0 : taskIndexes[taskIndexes.length - 1] + 1;
  }

  /** Returns the index of the first output of map {@code taskIndex} or a later one. */
  public int findFirstOutput(int taskIndex) {
    int index = Arrays.binarySearch(taskIndexes, taskIndex);
    if (index < 0) {
      return -index - 1;
    }
    while (index > 0 && taskIndexes[index - 1] == taskIndex) {
      index--;
    }
    return index;
  }
}
