package io.willow.memory.spill;

import org.jspecify.annotations.Nullable;

/**
 * A request to restore {@code usedBytes} bytes from {@code copy} to the page at {@code address}.
 */
public record PageRead(DiskCopy copy, long address, int usedBytes, Callback callback) {
  /** Receives the outcome on a reader thread. */
  @FunctionalInterface
  public interface Callback {
    void finishRead(@Nullable Throwable failure);
  }

  boolean isCompressed() {
    return copy.storedBytes() < usedBytes;
  }
}
