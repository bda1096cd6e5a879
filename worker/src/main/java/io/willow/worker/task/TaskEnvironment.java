package io.willow.worker.task;

import io.willow.filesystem.ExternalStorage;
import io.willow.format.InputCursor;
import io.willow.memory.MemoryManager;
import io.willow.worker.network.ConnectionPool;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BlockStore;

/** The services of a worker that its tasks use. */
public record TaskEnvironment(
    MemoryManager memory,
    ShuffleStore shuffle,
    BlockStore blocks,
    ConnectionPool connections,
    ExternalStorage externalStorage,
    InputCursor.Policy checkpointPolicy) {}
