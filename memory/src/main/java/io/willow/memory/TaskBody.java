package io.willow.memory;

import org.jspecify.annotations.Nullable;

/** A task's code. It runs on a virtual thread of its own, while it holds a core. */
@FunctionalInterface
public interface TaskBody<T extends @Nullable Object> {
  T run(TaskContext task) throws Exception;
}
