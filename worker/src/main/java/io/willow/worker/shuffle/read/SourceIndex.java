package io.willow.worker.shuffle.read;

import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.data.DataRequest;
import io.willow.worker.shuffle.ShuffleSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The map outputs of one reader's input, grouped by worker in one pass. */
final class SourceIndex {
  private final long jobId;
  private final TaskInput.Shuffle input;
  private final MapLocations locations;

  /** Indexes into {@link #locations}, worker after worker. */
  private final int[] outputs;

  /** Where each worker's outputs start, and where the last one's end. */
  private final int[] starts;

  SourceIndex(long jobId, TaskInput.Shuffle input, MapLocations locations) {
    this.jobId = jobId;
    this.input = input;
    this.locations = locations;
    int[] workerIndexes = locations.workerIndexes();
    int first = locations.findFirstOutput(input.firstMap());
    int end = locations.findFirstOutput(input.endMap());
    outputs = new int[end - first];
    starts = new int[locations.workers().size() + 1];
    for (int output = first; output < end; output++) {
      starts[workerIndexes[output]]++;
    }
    for (int index = 1; index < starts.length; index++) {
      starts[index] += starts[index - 1];
    }
    for (int output = end - 1; output >= first; output--) {
      outputs[--starts[workerIndexes[output]]] = output;
    }
  }

  /** Returns null if the worker has none of the outputs. */
  @Nullable ShuffleSource findSource(int workerIndex) {
    int[] selected = Arrays.copyOfRange(outputs, starts[workerIndex], starts[workerIndex + 1]);
    if (selected.length == 0) {
      return null;
    }
    return new ShuffleSource(
        locations.workers().get(workerIndex),
        new DataRequest.FetchShuffle(
            jobId,
            input.stageId(),
            input.firstPartition(),
            input.endPartition(),
            Arrays.stream(selected).map(output -> locations.taskIndexes()[output]).toArray(),
            Arrays.stream(selected).mapToLong(output -> locations.attempts()[output]).toArray(),
            input.endMap() - input.firstMap() == locations.mapCount(),
            0));
  }
}
