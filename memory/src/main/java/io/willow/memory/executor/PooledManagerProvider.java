package io.willow.memory.executor;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryManagerProvider;

/** Listed in {@code META-INF/services}. */
public final class PooledManagerProvider implements MemoryManagerProvider {
  @Override
  public MemoryManager createManager(MemoryConfig config) {
    return new PooledMemoryManager(config);
  }
}
