package io.willow.worker.task;

import io.willow.exec.OperatorContext;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Page;
import io.willow.memory.ScratchExhaustedException;
import org.jspecify.annotations.Nullable;

/**
 * The sizes that a task's minimum reservation is computed from.
 *
 * @param privateScratchBytes 0 if the executor's scratch regions are large enough
 * @param requiredScratchBytes a lower bound for the next run, whereas {@code privateScratchBytes}
 *     is an estimate
 */
record TaskSizing(
    long maxRowBytes,
    long privateScratchBytes,
    long requiredScratchBytes,
    long sharedScratchBytes) {
  /** Room for a row in a source's batch, in an expression's result and in the output block. */
  private static final int SCRATCH_BYTES_PER_ROW_BYTE = 3;

  /** Bounds the room for copies, so that an estimate alone never exceeds a small worker. */
  private static final long MAX_SCRATCH_SLACK_BYTES = 9 << 20;

  static TaskSizing forRowBytes(long rowBytes, long sharedScratchBytes) {
    return new TaskSizing(OperatorContext.DEFAULT_MAX_ROW_BYTES, 0, 0, sharedScratchBytes)
        .growTo(rowBytes, estimateScratchBytes(rowBytes), rowBytes);
  }

  /**
   * Returns the sizing for another run, or null if size did not cause {@code failure}. Sizes grow
   * geometrically, which bounds the number of runs.
   */
  @Nullable TaskSizing growAfter(Throwable failure) {
    return switch (failure) {
      case MinimumTooSmallException e ->
          growTo(
              Math.max(e.requiredRowBytes(), maxRowBytes + maxRowBytes / 2),
              estimateScratchBytes(e.requiredRowBytes()),
              e.requiredRowBytes());
      case ScratchExhaustedException e ->
          growTo(
              maxRowBytes,
              Math.max(
                  e.requiredCapacityBytes() + sharedScratchBytes,
                  Math.max(privateScratchBytes, sharedScratchBytes) / 2 * 3),
              Math.max(e.requiredCapacityBytes(), privateScratchBytes + 1));
      default -> null;
    };
  }

  /** Returns the private scratch, reduced to {@code availableBytes} if that may suffice. */
  long fitScratchBytes(long availableBytes) {
    return availableBytes > Math.max(requiredScratchBytes, sharedScratchBytes)
        ? Math.min(privateScratchBytes, Page.roundDownSize(availableBytes))
        : privateScratchBytes;
  }

  private static long estimateScratchBytes(long rowBytes) {
    return Math.min(SCRATCH_BYTES_PER_ROW_BYTE * rowBytes, rowBytes + MAX_SCRATCH_SLACK_BYTES);
  }

  private TaskSizing growTo(long rowBytes, long scratchBytes, long requiredBytes) {
    return new TaskSizing(
        Math.max(maxRowBytes, rowBytes),
        Math.max(
            privateScratchBytes,
            scratchBytes > sharedScratchBytes
                ? Page.roundUpSize(Math.min(scratchBytes, Math.max(requiredBytes, Page.MAX_BYTES)))
                : 0),
        Math.max(requiredScratchBytes, requiredBytes),
        sharedScratchBytes);
  }
}
