package io.willow.function;

import io.willow.function.sandbox.SystemCalls;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a child process has ever exceeded its memory. Thread-safe.
 *
 * <p>A function can hide a failed allocation in a wrong result, so none may fail unnoticed. The
 * sandbox ends a process that requests more than {@code memoryBytes} at once, and RLIMIT_DATA is
 * that much above {@link #maxDataBytes}. So the kernel refuses only a process that is already over
 * its limit, which its peak sizes show even after it has freed the memory.
 *
 * <p>Those sizes cannot tell freed memory from an unmapped file. A process that is over its limit
 * only by what it has unmapped is therefore replaced by one with an allowance for that, which
 * raises RLIMIT_DATA too. Its resident size and its current data have the same limits.
 */
final class MemoryLimit {
  /** Covers the growth between two samples. */
  private static final long MARGIN_BYTES = 2 << 20;

  /**
   * @param dataBytes the private writable mappings, which RLIMIT_DATA counts
   * @param unmappedBytes how far the address space is below its peak
   */
  private record Usage(
      long residentBytes, long peakResidentBytes, long dataBytes, long unmappedBytes) {}

  /**
   * @param unmappedBytes 0, unless an allowance of that size would have avoided the excess
   */
  record Excess(long unmappedBytes) {}

  private final long pid;
  private final long memoryBytes;
  private volatile long maxDataBytes = Long.MAX_VALUE;

  /** What the runtime has unmapped during its start, and the allowance. */
  private volatile long allowedUnmappedBytes;

  MemoryLimit(long pid, long memoryBytes) {
    this.pid = pid;
    this.memoryBytes = memoryBytes;
  }

  /** Limits only the resident size, since a runtime reserves far more than it touches. */
  void liftDataLimit() throws IOException {
    maxDataBytes = Long.MAX_VALUE;
    SystemCalls.setDataLimit(pid, -1);
  }

  /** Lets the process reserve as much more as it can make resident. */
  void applyDataLimit(long allowanceBytes) throws IOException {
    Usage usage = readUsage();
    allowedUnmappedBytes = usage.unmappedBytes + allowanceBytes;
    maxDataBytes = usage.dataBytes + memoryBytes - MARGIN_BYTES - usage.residentBytes;
    SystemCalls.setDataLimit(pid, maxDataBytes + allowedUnmappedBytes + memoryBytes);
  }

  /** Throws if the main thread has ended, without which the kernel reports no sizes. */
  @Nullable Excess findExcess() throws IOException {
    long limitBytes = maxDataBytes;
    Usage usage = readUsage();
    if (usage.peakResidentBytes > memoryBytes - MARGIN_BYTES || usage.dataBytes > limitBytes) {
      return new Excess(0);
    }
    // The kernel keeps no peak of the data, so all that was unmapped may have been data.
    return usage.dataBytes + usage.unmappedBytes - allowedUnmappedBytes > limitBytes
        ? new Excess(usage.unmappedBytes)
        : null;
  }

  private Usage readUsage() throws IOException {
    try (InputStream input = new FileInputStream("/proc/" + pid + "/status")) {
      String status = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
      return new Usage(
          parseBytes(status, "\nVmRSS:"),
          parseBytes(status, "\nVmHWM:"),
          parseBytes(status, "\nVmData:"),
          parseBytes(status, "\nVmPeak:") - parseBytes(status, "\nVmSize:"));
    }
  }

  private long parseBytes(String status, String label) throws IOException {
    int start = status.indexOf(label);
    if (start < 0) {
      throw new IOException("The main thread of process " + pid + " has ended");
    }
    String kibibytes = status.substring(start + label.length(), status.indexOf(" kB", start));
    return Long.parseLong(kibibytes.strip()) << 10;
  }
}
