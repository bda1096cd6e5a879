package io.willow.memory;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The submitter's view of a task. Thread-safe. */
public interface TaskHandle<T extends @Nullable Object> {
  /** Returns the task's outcome, which completes after its memory and slot are released. */
  CompletableFuture<T> result();

  /** Ends the task with {@link TaskCancelledException}, at its next safe point if it started. */
  void cancel();

  /** Returns how long the task has been paused now, or 0 if it is not. */
  long getCurrentPauseNanos();

  /** Lets a paused task run, although memory is short, because it is about to end. */
  void resume();

  TaskStatistics getStatistics();
}
