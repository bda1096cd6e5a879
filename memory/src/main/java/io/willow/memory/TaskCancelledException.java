package io.willow.memory;

/** Thrown at a safe point of a cancelled task, to unwind it. */
public final class TaskCancelledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TaskCancelledException(String taskName) {
    super("Task " + taskName + " was cancelled");
  }
}
