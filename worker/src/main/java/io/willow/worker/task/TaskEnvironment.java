package io.willow.worker.task;

import io.willow.filesystem.ExternalStorage;
import io.willow.format.InputCursor;
import io.willow.function.ChildPool;
import io.willow.function.FunctionConfig;
import io.willow.memory.MemoryManager;
import io.willow.rpc.data.ConnectionPool;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BlockStore;

/** The services of a worker that its tasks use. */
public record TaskEnvironment(
    MemoryManager memory,
    ShuffleStore shuffle,
    BlockStore blocks,
    ConnectionPool connections,
    ExternalStorage externalStorage,
    InputCursor.Policy checkpointPolicy,
    ChildPool children) {
  /** Creates an environment that refuses user code. */
  public TaskEnvironment(
      MemoryManager memory,
      ShuffleStore shuffle,
      BlockStore blocks,
      ConnectionPool connections,
      ExternalStorage externalStorage,
      InputCursor.Policy checkpointPolicy) {
    this(
        memory,
        shuffle,
        blocks,
        connections,
        externalStorage,
        checkpointPolicy,
        new ChildPool(FunctionConfig.DISABLED, externalStorage, 0));
  }
}
