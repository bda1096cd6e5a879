package io.willow.memory;

/** What a task is doing, or what it waits for. */
public enum TaskState {
  /** Waits for admission: a task slot and its minimum reservation. */
  QUEUED,
  /** Waits for a core or a scratch region. */
  RUNNABLE,
  RUNNING,
  /** Waits for disk I/O. */
  WAITING_FOR_DISK,
  /** Waits at a safe point for a future, typically the network. */
  WAITING_FOR_INPUT,
  /** Waits, with a timeout, for other tasks to revoke memory. */
  WAITING_FOR_GRANT,
  /** Has given up its revocable memory, and waits until a useful grant is free. */
  PAUSED,
  FINISHED
}
