package io.willow.memory;

/** Gives back memory that a {@link Reservation} holds above its minimum. */
@FunctionalInterface
public interface Revocable {
  /**
   * Unpins or frees about {@code targetBytes} of pinned pages, or more. Afterwards the caller
   * invokes {@link Reservation#releaseUnused()}.
   *
   * <p>For a task's reservation this runs on the task's own thread, inside {@link
   * TaskContext#safePoint()} or {@link TaskContext#await}, possibly one called by another operator
   * of the task, and never reentrantly. An operator that cannot revoke now (its batch is in use
   * downstream, say) just returns, and is called again at later safe points while the request
   * stands. The callback may allocate within its reservation and use scratch, but cannot grow the
   * reservation and must not wait for another task.
   */
  void revoke(long targetBytes);
}
