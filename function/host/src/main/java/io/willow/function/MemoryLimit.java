package io.willow.function;

import io.willow.function.sandbox.SystemCalls;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/**
 * Tells whether a child process has ever exceeded its memory. Thread-safe.
 *
 * <p>A function can hide a failed allocation in a wrong result, so none may fail unnoticed. The
 * sandbox ends a process that requests more than {@code memoryBytes} at once, and RLIMIT_DATA is
 * that much above {@link #maxDataBytes}. So the kernel refuses only a process that is already over
 * its limit, which its peak sizes show even after it has freed the memory.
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

  private final long pid;
  private final long memoryBytes;
  private volatile long maxDataBytes = Long.MAX_VALUE;

  /** What the runtime has unmapped during its start. */
  private volatile long initialUnmappedBytes;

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
  void applyDataLimit() throws IOException {
    Usage usage = readUsage();
    initialUnmappedBytes = usage.unmappedBytes;
    maxDataBytes = usage.dataBytes + memoryBytes - MARGIN_BYTES - usage.residentBytes;
    SystemCalls.setDataLimit(pid, maxDataBytes + initialUnmappedBytes + memoryBytes);
  }

  /** Throws if the main thread has ended, without which the kernel reports no sizes. */
  boolean wasExceeded() throws IOException {
    long limitBytes = maxDataBytes;
    Usage usage = readUsage();
    // The kernel keeps no peak of the data, so all that was unmapped counts as data.
    long peakDataBytes = usage.dataBytes + Math.max(0, usage.unmappedBytes - initialUnmappedBytes);
    return usage.peakResidentBytes > memoryBytes - MARGIN_BYTES || peakDataBytes > limitBytes;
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
