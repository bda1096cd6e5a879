package io.willow.worker.shuffle.read;

import io.willow.memory.TaskContext;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.worker.network.ResponseStream;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.ShuffleSource;
import io.willow.worker.shuffle.chunk.DictionaryVectors;

/** Output of another worker. The request is sent at once, so that the response arrives ahead. */
final class RemoteStream implements SourceStream {
  private static final int UNREAD = -1;

  private final ShuffleSource source;
  private final RemoteDictionary dictionary;
  private final ResponseStream response;

  /** The size of the response's preamble: 0 without one, and {@link #UNREAD} until it is read. */
  private volatile int preambleBytes;

  RemoteStream(
      ShuffleSource source,
      RemoteDictionary dictionary,
      boolean requestsDictionary,
      ConnectionPool connections,
      TaskContext task) {
    this.source = source;
    this.dictionary = dictionary;
    this.preambleBytes = requestsDictionary ? UNREAD : 0;
    this.response =
        new ResponseStream(connections, source.worker(), this::createRequest, task::await);
  }

  /** A later preamble could have another size, so none is requested after one was read. */
  private DataRequest createRequest(long skipBytes) {
    return preambleBytes == UNREAD
        ? new DataRequest.FetchShuffleWithDictionary(source.request().withSkipBytes(skipBytes))
        : source.request().withSkipBytes(skipBytes - preambleBytes);
  }

  @Override
  public InputLostException reportCorruption(String cause) {
    return source.createLostException(false, cause);
  }

  @Override
  public int read(long address, int maxBytes) {
    if (preambleBytes == UNREAD) {
      preambleBytes = dictionary.readPreamble(response);
    }
    return source.readResponse(response, address, maxBytes);
  }

  @Override
  public DictionaryVectors.Entries loadDictionary(int dictionaryId, int minBytes) {
    return dictionary.load(dictionaryId, minBytes);
  }

  @Override
  public void close() {
    response.close();
    dictionary.close();
  }
}
