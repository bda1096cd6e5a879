package io.willow.worker.shuffle;

import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailure;
import io.willow.rpc.data.RemoteFailureException;
import io.willow.worker.network.ResponseStream;
import java.io.IOException;
import java.util.stream.IntStream;

/** The map outputs that one task reads from one worker. */
public record ShuffleSource(WorkerAddress worker, DataRequest.FetchShuffle request) {
  public DataRequest.FetchDictionary createDictionaryRequest(int dictionaryId, long skipBytes) {
    return new DataRequest.FetchDictionary(
        request.jobId(), request.stageId(), dictionaryId, skipBytes);
  }

  /** Reads from a response of this source, and reports a failure as a loss of its outputs. */
  public int readResponse(ResponseStream stream, long address, int maxBytes) {
    try {
      return stream.read(address, maxBytes);
    } catch (RemoteFailureException e) {
      RemoteFailure failure = e.getFailure();
      throw failure.lostAttempts().isEmpty()
          ? createLostException(false, failure.message())
          : new InputLostException(worker.id(), failure.lostAttempts(), false, failure.message());
    } catch (IOException e) {
      throw createLostException(true, e.toString());
    }
  }

  /** Returns the exception that reports all outputs of this source as lost. */
  public InputLostException createLostException(boolean isUnreachable, String cause) {
    return new InputLostException(
        worker.id(),
        IntStream.range(0, request.getOutputCount()).mapToObj(request::getAttemptId).toList(),
        isUnreachable,
        cause);
  }
}
