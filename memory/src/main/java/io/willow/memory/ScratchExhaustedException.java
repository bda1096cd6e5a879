package io.willow.memory;

/** A {@link Scratch} allocation did not fit. Stackless, because callers retry with fewer rows. */
public final class ScratchExhaustedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requestedBytes;
  private final long usedBytes;
  private final long capacityBytes;

  public ScratchExhaustedException(long requestedBytes, long usedBytes, long capacityBytes) {
    super(null, null, false, false);
    this.requestedBytes = requestedBytes;
    this.usedBytes = usedBytes;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the size of the failed allocation. */
  public long requestedBytes() {
    return requestedBytes;
  }

  /** Returns the smallest capacity at which the failed allocation fits. */
  public long requiredCapacityBytes() {
    return usedBytes + requestedBytes;
  }

  @Override
  public String getMessage() {
    return "Scratch exhausted: requestedBytes=%d, usedBytes=%d, capacityBytes=%d"
        .formatted(requestedBytes, usedBytes, capacityBytes);
  }
}
