package io.willow.memory;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The submitter's view of a task. Thread-safe. */
public interface TaskHandle<T extends @Nullable Object> {
  /** Returns the task's outcome, which completes after its memory and slot are released. */
  CompletableFuture<T> result();

  /** Ends the task with {@link TaskCancelledException}, at its next safe point if it started. */
  void cancel();

  TaskStatistics getStatistics();
}
