package io.willow.memory.spill;

/**
 * Compresses only while allocations wait for the disk and the disk time saved exceeds the CPU time
 * spent. All inputs are moving averages over recent batches. Thread-safe.
 */
final class CompressionPolicy {
  /** How many batches count as disk-bound after an allocation was seen waiting. */
  private static final int DISK_BOUND_BATCHES = 64;

  /** One disk-bound batch in this many is compressed regardless, to track the data. */
  private static final int SAMPLE_INTERVAL = 32;

  private static final double SAMPLE_WEIGHT = 0.125;

  private double diskNanosPerByte;
  private double codecNanosPerByte = 1.5;
  private double savedFraction = 0.5;
  private int remainingDiskBoundBatches;
  private long diskBoundBatchCount;

  synchronized boolean shouldCompress(boolean callersWaiting) {
    if (callersWaiting) {
      remainingDiskBoundBatches = DISK_BOUND_BATCHES;
    }
    if (remainingDiskBoundBatches == 0) {
      return false;
    }
    remainingDiskBoundBatches--;
    // A saved byte is neither written nor read back, hence the factor of two.
    return ++diskBoundBatchCount % SAMPLE_INTERVAL == 0
        || 2 * savedFraction * diskNanosPerByte > codecNanosPerByte;
  }

  /** Returns 0 before the first write. */
  synchronized long getDiskBytesPerSecond() {
    return diskNanosPerByte == 0 ? 0 : (long) (1e9 / diskNanosPerByte);
  }

  synchronized void recordWrite(long bytes, long nanos) {
    double sample = (double) nanos / bytes;
    // One write that waited for an fsync must not make the disk count as slow.
    diskNanosPerByte =
        diskNanosPerByte == 0
            ? sample
            : diskNanosPerByte
                + SAMPLE_WEIGHT * (Math.min(sample, 2 * diskNanosPerByte) - diskNanosPerByte);
  }

  synchronized void recordCompression(long inputBytes, long outputBytes, long nanos) {
    // A cold codec or a preempted thread must not switch compression off with one sample.
    double sample = Math.min((double) nanos / inputBytes, 2 * codecNanosPerByte);
    codecNanosPerByte += SAMPLE_WEIGHT * (sample - codecNanosPerByte);
    savedFraction += SAMPLE_WEIGHT * (1 - (double) outputBytes / inputBytes - savedFraction);
  }
}
