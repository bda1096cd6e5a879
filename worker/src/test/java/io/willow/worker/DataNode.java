package io.willow.worker;

import io.willow.filesystem.ExternalStorage;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.disk.DataDisks;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BackupTransfers;
import io.willow.worker.store.BlockStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;

/** The data services of one worker, without tasks or coordinators, on a loopback port. */
public final class DataNode implements AutoCloseable {
  /** Connections to it come from 127.0.0.1, so they take the code paths between hosts. */
  private static final String HOST = "127.0.0.2";

  public static final int MAX_CONNECTIONS = 24;

  public final MemoryManager memory;
  public final Transport transport = new Transport("test-token", null);
  public final ConnectionPool connections = new ConnectionPool(transport, true);
  public final ShuffleStore shuffle;
  public final BlockStore blocks;
  public final WorkerAddress address;
  public final Path directory;
  public final BlockingQueue<BlockId> corruptBlocks = new LinkedBlockingQueue<>();
  public final List<Connection> acceptedConnections = new CopyOnWriteArrayList<>();

  private final DataDisks disks;
  private final RpcServer server;

  /** {@code stress} revokes at every safe point, evicts every unpinned page and caches no index. */
  public DataNode(Path parent, String id, boolean stress) throws IOException {
    this(parent, id, stress, 0);
  }

  /** {@code seeksPerSecond} limits the spill disk, unless it is 0. */
  public DataNode(Path parent, String id, boolean stress, long seeksPerSecond) throws IOException {
    directory = parent.resolve(id);
    memory =
        MemoryManager.create(
            MemoryConfig.builder(128 << 20, directory.resolve("spill"))
                .cores(2)
                .stress(stress)
                .spillOperationsPerSecond(seeksPerSecond)
                .detectsSlowSeeks(seeksPerSecond > 0)
                .build());
    shuffle = new ShuffleStore(id, memory, 2, stress ? 0 : 1 << 20, /* spansHosts= */ true);
    // Tells the store that the other workers can send a dictionary with a fetch.
    shuffle
        .defineStage(
            new WorkerCommand.DefineStage(0, 1, 0, new byte[0], 1, false, false, new byte[0], 1))
        .run();
    disks = new DataDisks(List.of(directory));
    blocks = new BlockStore(id, HOST, disks, memory, 2, connections, corruptBlocks::add);
    DataService service =
        new DataService(
            shuffle,
            blocks,
            new BackupTransfers(blocks, disks, ExternalStorage.ofDirectory(directory)),
            connections,
            _ -> new byte[0],
            MAX_CONNECTIONS);
    server =
        transport.listen(
            HOST,
            0,
            MAX_CONNECTIONS,
            connection -> {
              acceptedConnections.add(connection);
              service.serve(connection);
            });
    address = new WorkerAddress(id, HOST, server.getPort());
  }

  /** Closes the port and all connections, as a crash would. */
  public void disconnect() throws IOException {
    server.close();
    transport.close();
  }

  @Override
  public void close() throws IOException {
    disconnect();
    blocks.close();
    shuffle.close();
    memory.close();
    disks.close();
  }
}
