package io.willow.memory;

/**
 * An allocation needs to evict pages, and every spill disk is full or failing; or the heap has no
 * room for another page handle. The work can be retried after intermediate data has been freed.
 */
public final class SpillDiskFullException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SpillDiskFullException(String message) {
    super(message);
  }
}
