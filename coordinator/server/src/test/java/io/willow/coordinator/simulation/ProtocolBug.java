package io.willow.coordinator.simulation;

/** Deliberate protocol violations, which show that the simulation's invariants can fail. */
enum ProtocolBug {
  NONE,
  /** A worker reports a written file before it is synced. */
  REPORT_BEFORE_SYNC,
  /** Garbage collection deletes unreferenced files without checking that their job has ended. */
  COLLECT_FILES_OF_RUNNING_JOBS,
  /** A repeated submission is not recognized by its idempotency key. */
  IGNORE_IDEMPOTENCY_KEY,
  /** An attempt that ends early also outputs the first row of its continuation. */
  CONTINUATION_REPEATS_ROW,
  /** An attempt that ends early omits the last row that it claims to cover. */
  CONTINUATION_DROPS_ROW,
  /** Parts of a task are combined although they numbered their rows differently. */
  IGNORE_ROW_ORDER,
  /** Recovery reads the outside catalog, but lets an earlier attempt still succeed. */
  SKIP_EXTERNAL_FENCE,
  /** Recovery finds the commit record of a directory, but does not apply it. */
  SKIP_STAGED_FILES
}
