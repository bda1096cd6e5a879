package io.willow.worker.shuffle;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.RangeChecksum;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.rpc.data.RemoteFailure;
import io.willow.rpc.data.RemoteFailureException;
import io.willow.worker.network.ConnectionPool;
import io.willow.worker.network.ResponseStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Output of another worker. The request is sent at once, so that the response arrives ahead. */
final class RemoteStream implements SourceStream {
  private final ShuffleSource source;
  private final ConnectionPool connections;
  private final TaskContext task;
  private final Reservation reservation;
  private final ResponseStream response;
  private @Nullable Page dictionary;

  RemoteStream(
      ShuffleSource source, ConnectionPool connections, TaskContext task, Reservation reservation) {
    this.source = source;
    this.connections = connections;
    this.task = task;
    this.reservation = reservation;
    this.response =
        new ResponseStream(
            connections, source.worker(), source.request()::withSkipBytes, task::await);
  }

  @Override
  public ShuffleSource getSource() {
    return source;
  }

  @Override
  public int read(long address, int maxBytes) {
    return readResponse(response, address, maxBytes);
  }

  private int readResponse(ResponseStream stream, long address, int maxBytes) {
    try {
      return stream.read(address, maxBytes);
    } catch (RemoteFailureException e) {
      RemoteFailure failure = e.getFailure();
      throw failure.lostAttempts().isEmpty()
          ? source.createLostException(false, failure.message())
          : new InputLostException(
              source.worker().id(), failure.lostAttempts(), false, failure.message());
    } catch (IOException e) {
      throw source.createLostException(true, e.toString());
    }
  }

  @Override
  public long loadDictionary(int dictionaryId) {
    dictionary = reservation.allocate(StageDictionary.PAGE_BYTES);
    long address = dictionary.address();
    int receivedBytes = 0;
    try (ResponseStream stream =
        new ResponseStream(
            connections,
            source.worker(),
            skipBytes -> source.createDictionaryRequest(dictionaryId, skipBytes),
            task::await)) {
      for (int count;
          receivedBytes < StageDictionary.PAGE_BYTES
              && (count =
                      readResponse(
                          stream,
                          address + receivedBytes,
                          StageDictionary.PAGE_BYTES - receivedBytes))
                  > 0; ) {
        receivedBytes += count;
      }
    }
    int length = receivedBytes - Integer.BYTES;
    if (length < 0
        || new RangeChecksum().computeChecksum(address, length)
            != NativeMemory.getInt(address + length)) {
      // The source computed the checksum for this transfer, so its copy is not at fault.
      throw source.createLostException(true, "the dictionary fails its checksum");
    }
    return address;
  }

  @Override
  public void close() {
    response.close();
    if (dictionary != null) {
      reservation.free(dictionary);
    }
  }
}
