package io.willow.memory.arbiter;

/**
 * Executes a {@link ScheduledTask}: a virtual thread in production, a model in the simulation. The
 * scheduler calls it under its lock, so it must neither block nor call the scheduler.
 */
public interface TaskDriver {
  /** The task now holds a core, and must start or continue. */
  void dispatch();

  /** The task must examine its revocation, pause and yield requests at its next safe point. */
  void signal();
}
