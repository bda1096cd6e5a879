package io.willow.exec.accumulator;

/** Memory for the variable-length parts of states, such as the value of MAX over strings. */
public interface StateHeap {
  /** Refuses every request. For states that do not outlive their input batch. */
  StateHeap NONE = _ -> 0;

  /**
   * Returns the address of {@code bytes} uninitialized bytes, or 0 to refuse. After a refusal the
   * states are still correct, but refer to the input batch or to scratch: the caller must emit and
   * discard them before it releases either.
   */
  long tryAllocate(int bytes);

  /** Reports that an allocation of {@code bytes} at {@code address} is no longer used. */
  default void free(long address, int bytes) {}
}
