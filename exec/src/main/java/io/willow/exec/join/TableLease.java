package io.willow.exec.join;

/** A task's use of a pinned table, which a revocation may end in the middle of a probe batch. */
interface TableLease {
  JoinTable getTable();

  /** Returns whether the table's memory has been requested back. */
  boolean isRevoked();

  /** Gives up the table's memory but keeps its pages, so that they can be pinned one at a time. */
  default void unpinTable() {
    getTable().unpin();
  }
}
