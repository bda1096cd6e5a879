package io.willow.worker;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BackupTransfers;
import io.willow.worker.store.BlockStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the requests on a worker's data port, one after another on each connection. */
final class DataService implements RpcServer.Handler {
  private final ShuffleStore shuffle;
  private final BlockStore blocks;
  private final BackupTransfers backups;
  private final ConnectionPool connections;
  private final Function<TaskAttemptId, byte @Nullable []> outputDescriber;
  private final int maxConnections;

  // Guarded by this. A connection is idle between two requests; the longest idle comes first.
  private final Set<Connection> openConnections = new HashSet<>();
  private final SequencedSet<Connection> idleConnections = new LinkedHashSet<>();

  /** Closes idle connections to keep a quarter of {@code maxConnections} free for new ones. */
  DataService(
      ShuffleStore shuffle,
      BlockStore blocks,
      BackupTransfers backups,
      ConnectionPool connections,
      Function<TaskAttemptId, byte @Nullable []> outputDescriber,
      int maxConnections) {
    this.outputDescriber = outputDescriber;
    this.shuffle = shuffle;
    this.blocks = blocks;
    this.backups = backups;
    this.connections = connections;
    this.maxConnections = maxConnections;
  }

  @Override
  public void serve(Connection connection) throws IOException {
    connections.limitSocketBuffers(connection);
    addConnection(openConnections, connection);
    try {
      while (true) {
        DataRequest request = connection.readMessage(DataRequest.CODEC);
        removeConnection(idleConnections, connection);
        connection.setTimeout(Transport.DEFAULT_TIMEOUT);
        serveRequest(request, connection);
        connection.setTimeout(ConnectionPool.IDLE_TIMEOUT);
        addConnection(idleConnections, connection);
      }
    } finally {
      removeConnection(idleConnections, connection);
      removeConnection(openConnections, connection);
    }
  }

  private synchronized void addConnection(Set<Connection> set, Connection connection) {
    set.add(connection);
    while (openConnections.size() > maxConnections * 3 / 4 && !idleConnections.isEmpty()) {
      Connection evicted = idleConnections.removeFirst();
      openConnections.remove(evicted);
      evicted.close();
    }
  }

  private synchronized void removeConnection(Set<Connection> set, Connection connection) {
    set.remove(connection);
  }

  private void serveRequest(DataRequest request, Connection connection) throws IOException {
    switch (request) {
      case DataRequest.FetchShuffle fetch -> shuffle.serveFetch(fetch, connection);
      case DataRequest.FetchShuffleWithDictionary fetch -> shuffle.serveFetch(fetch, connection);
      case DataRequest.PushShuffle push -> shuffle.pushMerger().servePush(push, connection);
      case DataRequest.ForwardOutput forward -> shuffle.serveForward(forward, connection);
      case DataRequest.FetchDictionary fetch -> shuffle.serveDictionary(fetch, connection);
      case DataRequest.ReadResult(TaskAttemptId attemptId) ->
          shuffle.serveResult(attemptId, connection);
      case DataRequest.CopyOutput(TaskAttemptId id) ->
          shuffle.getOutputCopies().serveCopy(id, outputDescriber.apply(id), connection);
      case DataRequest.ReadBlock read -> blocks.serveRead(read, connection);
      case DataRequest.WriteBlock write -> blocks.serveWrite(write, connection);
      case DataRequest.ExportBlock export -> backups.serveExport(export, connection);
      case DataRequest.ImportBlock restore -> backups.serveImport(restore, connection);
    }
  }
}
