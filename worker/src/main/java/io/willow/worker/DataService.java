package io.willow.worker;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.worker.network.ConnectionPool;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BlockStore;
import java.io.IOException;

/** Serves the requests on a worker's data port, one after another on each connection. */
public record DataService(ShuffleStore shuffle, BlockStore blocks, ConnectionPool connections)
    implements RpcServer.Handler {
  @Override
  public void serve(Connection connection) throws IOException {
    connections.limitSocketBuffers(connection);
    while (true) {
      switch (connection.readMessage(DataRequest.CODEC)) {
        case DataRequest.FetchShuffle fetch -> shuffle.serveFetch(fetch, connection);
        case DataRequest.ReadResult(TaskAttemptId attemptId) ->
            shuffle.serveResult(attemptId, connection);
        case DataRequest.FetchDictionary fetch -> shuffle.serveDictionary(fetch, connection);
        case DataRequest.ReadBlock read -> blocks.serveRead(read, connection);
        case DataRequest.WriteBlock write -> blocks.serveWrite(write, connection);
      }
    }
  }
}
