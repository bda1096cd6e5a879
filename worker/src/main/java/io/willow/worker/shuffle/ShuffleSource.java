package io.willow.worker.shuffle;

import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.data.DataRequest;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The map outputs that one task reads from one worker. */
record ShuffleSource(WorkerAddress worker, DataRequest.FetchShuffle request) {
  /** Selects the maps of {@code input} that are on worker {@code workerIndex}; null if none is. */
  static @Nullable ShuffleSource findSource(
      long jobId, TaskInput.Shuffle input, MapLocations locations, int workerIndex) {
    int[] workerIndexes = locations.workerIndexes();
    int firstOutput = locations.findFirstOutput(input.firstMap());
    int endOutput = locations.findFirstOutput(input.endMap());
    int count = 0;
    for (int output = firstOutput; output < endOutput; output++) {
      count += workerIndexes[output] == workerIndex ? 1 : 0;
    }
    if (count == 0) {
      return null;
    }
    int[] taskIndexes = new int[count];
    long[] attempts = new long[count];
    for (int output = firstOutput, index = 0; index < count; output++) {
      if (workerIndexes[output] == workerIndex) {
        taskIndexes[index] = locations.taskIndexes()[output];
        attempts[index++] = locations.attempts()[output];
      }
    }
    return new ShuffleSource(
        locations.workers().get(workerIndex),
        new DataRequest.FetchShuffle(
            jobId,
            input.stageId(),
            input.firstPartition(),
            input.endPartition(),
            taskIndexes,
            attempts,
            input.endMap() - input.firstMap() == locations.mapCount(),
            0));
  }

  DataRequest.FetchDictionary createDictionaryRequest(int dictionaryId, long skipBytes) {
    return new DataRequest.FetchDictionary(
        request.jobId(), request.stageId(), dictionaryId, skipBytes);
  }

  /** Returns the exception that reports all outputs of this source as lost. */
  InputLostException createLostException(boolean isUnreachable, String cause) {
    return new InputLostException(
        worker.id(),
        IntStream.range(0, request.getOutputCount()).mapToObj(request::getAttemptId).toList(),
        isUnreachable,
        cause);
  }
}
