package io.willow.worker;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.network.ConnectionPool;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BlockStore;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves the requests on a worker's data port, one after another on each connection. */
final class DataService implements RpcServer.Handler {
  private final ShuffleStore shuffle;
  private final BlockStore blocks;
  private final ConnectionPool connections;
  private final int maxConnections;
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** Keeps connections open between requests only while half of {@code maxConnections} are free. */
  DataService(
      ShuffleStore shuffle, BlockStore blocks, ConnectionPool connections, int maxConnections) {
    this.shuffle = shuffle;
    this.blocks = blocks;
    this.connections = connections;
    this.maxConnections = maxConnections;
  }

  @Override
  public void serve(Connection connection) throws IOException {
    connections.limitSocketBuffers(connection);
    connectionCount.incrementAndGet();
    try {
      do {
        serveRequest(connection);
      } while (connectionCount.get() <= maxConnections / 2);
    } finally {
      connectionCount.decrementAndGet();
    }
  }

  private void serveRequest(Connection connection) throws IOException {
    connection.setTimeout(ConnectionPool.IDLE_TIMEOUT);
    DataRequest request = connection.readMessage(DataRequest.CODEC);
    connection.setTimeout(Transport.DEFAULT_TIMEOUT);
    switch (request) {
      case DataRequest.FetchShuffle fetch -> shuffle.serveFetch(fetch, connection);
      case DataRequest.PushShuffle push -> shuffle.pushMerger().servePush(push, connection);
      case DataRequest.FetchDictionary fetch -> shuffle.serveDictionary(fetch, connection);
      case DataRequest.ReadResult(TaskAttemptId attemptId) ->
          shuffle.serveResult(attemptId, connection);
      case DataRequest.ReadBlock read -> blocks.serveRead(read, connection);
      case DataRequest.WriteBlock write -> blocks.serveWrite(write, connection);
    }
  }
}
