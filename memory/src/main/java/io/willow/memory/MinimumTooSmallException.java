package io.willow.memory;

/**
 * A row is wider than the task's minimum reservation allows. The task must not hold memory while it
 * waits for more, so it ends with this exception and its submitter resubmits it with the same rank
 * and a larger minimum.
 */
public final class MinimumTooSmallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requiredRowBytes;

  public MinimumTooSmallException(long requiredRowBytes) {
    super("The minimum reservation is too small for requiredRowBytes=" + requiredRowBytes);
    this.requiredRowBytes = requiredRowBytes;
  }

  public long requiredRowBytes() {
    return requiredRowBytes;
  }
}
