package io.willow.coordinator.simulation;

/** Deliberate protocol violations, which show that the simulation's invariants can fail. */
enum ProtocolBug {
  NONE,
  /** A worker reports a written file before it is synced. */
  REPORT_BEFORE_SYNC,
  /** Garbage collection deletes unreferenced files without checking that their job has ended. */
  COLLECT_FILES_OF_RUNNING_JOBS,
  /** A repeated submission is not recognized by its idempotency key. */
  IGNORE_IDEMPOTENCY_KEY
}
