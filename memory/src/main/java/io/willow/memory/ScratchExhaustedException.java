package io.willow.memory;

/** A {@link Scratch} allocation did not fit. Stackless, because callers retry with fewer rows. */
public final class ScratchExhaustedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requestedBytes;
  private final long usedBytes;
  private final long capacityBytes;
  private final String subject;

  public ScratchExhaustedException(long requestedBytes, long usedBytes, long capacityBytes) {
    this(requestedBytes, usedBytes, capacityBytes, "");
  }

  private ScratchExhaustedException(
      long requestedBytes, long usedBytes, long capacityBytes, String subject) {
    super(null, null, false, false);
    this.requestedBytes = requestedBytes;
    this.usedBytes = usedBytes;
    this.capacityBytes = capacityBytes;
    this.subject = subject;
  }

  /** Returns this failure with a description, for users, of the value that did not fit. */
  public ScratchExhaustedException withSubject(String newSubject) {
    return new ScratchExhaustedException(requestedBytes, usedBytes, capacityBytes, newSubject);
  }

  /** Returns the empty string if the value is unknown. */
  public String subject() {
    return subject;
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
