package io.willow.exec;

import io.willow.memory.MemoryManager;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The objects that the tasks of one stage share on one worker, such as a broadcast join's table.
 * The worker closes them when the stage is released or has been without tasks for a while.
 * Thread-safe.
 */
public final class StageResources implements AutoCloseable {
  /** A shared object. It is closed only while no task of the stage runs on the worker. */
  public interface Resource extends AutoCloseable {
    @Override
    void close();
  }

  private final MemoryManager memory;
  private final Map<Integer, Resource> resources = new HashMap<>();

  public StageResources(MemoryManager memory) {
    this.memory = memory;
  }

  /** Returns the resource of plan node {@code nodeId}. {@code factory} must not block. */
  public synchronized <T extends Resource> T getOrCreate(
      int nodeId, Class<T> type, Function<MemoryManager, T> factory) {
    return type.cast(resources.computeIfAbsent(nodeId, _ -> factory.apply(memory)));
  }

  @Override
  public synchronized void close() {
    resources.values().forEach(Resource::close);
    resources.clear();
  }
}
