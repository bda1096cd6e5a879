package io.willow.memory;

/** The service through which {@link MemoryManager#create} reaches its implementation. */
public interface MemoryManagerProvider {
  MemoryManager createManager(MemoryConfig config);
}
