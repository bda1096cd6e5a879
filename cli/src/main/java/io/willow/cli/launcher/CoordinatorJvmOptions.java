package io.willow.cli.launcher;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The JVM flags of a coordinator; journal/control-plane-scale.md has the measurements. */
final class CoordinatorJvmOptions {
  private static final long LOW_LATENCY_HEAP_BYTES = 4L << 30;

  /**
   * Holds the young generation and 70 MB of live objects below G1's threshold for marking, which
   * would otherwise run continuously. Regions that are never used do not become resident.
   */
  private static final long INITIAL_HEAP_BYTES = 160 << 20;

  /**
   * For a coordinator that shares its cores and memory with a few workers. The serial collector
   * would grow the heap to its maximum; see journal/fault-testing.md.
   */
  private static final List<String> SMALL_FOOTPRINT_FLAGS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:+UseCompactObjectHeaders",
          // G1 uses more than two threads only for a large heap, whose pauses would stall the loop.
          "-XX:ParallelGCThreads=" + Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8),
          "-XX:ConcGCThreads=1",
          "-XX:MaxTenuringThreshold=2",
          // G1 scales this by the heap's share of its maximum. With a ratio of 4 it expands 120 MB
          // once pauses take 2%, so the resident size follows the load; see journal/soak.md.
          "-XX:GCTimeRatio=1",
          // The coordinator requests a collection periodically; see journal/resident-size.md.
          "-XX:+ExplicitGCInvokesConcurrent",
          "-XX:MaxHeapFreeRatio=55",
          // Most code runs once per job, and by default stays interpreted for 200 jobs; see
          // journal/job-latency.md.
          "-XX:Tier3InvocationThreshold=10",
          "-XX:Tier3MinInvocationThreshold=5",
          "-XX:Tier0InvokeNotifyFreqLog=2");

  private static final long MIN_YOUNG_BYTES = 48 << 20;
  private static final int HEAP_BYTES_PER_YOUNG_BYTE = 8;

  /**
   * Only code from C2 has the processor's AES and GHASH instructions, and many hosts need its
   * speed. Each of its threads can take about 35 MB during a compilation, so their number is
   * capped.
   */
  private static final List<String> OPTIMIZING_COMPILER_FLAGS =
      List.of(
          // The cache is recorded under C1 alone. Replaying that keeps its methods from C2 forever.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining",
          // The profile is flat and has few long loops, so large compilations do not repay their
          // time; see journal/task-cost.md.
          "-XX:InlineSmallCode=400",
          "-XX:FreqInlineSize=80",
          "-XX:MaxInlineLevel=5",
          "-XX:LoopOptsCount=5",
          "-XX:LoopUnrollLimit=0",
          "-XX:CICompilerCount="
              + Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 2, 6),
          "-XX:CompileCommand=quiet",
          WorkerCompilerOptions.EARLY_CIPHER_COMPILATION_FLAG);

  /**
   * For a large cluster, where each collection pause leaves many task slots empty. So does the
   * first touch of heap memory on a virtual machine, for up to a second.
   */
  private static final List<String> LOW_LATENCY_FLAGS =
      List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch");

  private CoordinatorJvmOptions() {}

  /** {@code encryptsTraffic} is whether TLS may carry the cluster's messages or files. */
  static List<String> getFlags(
      long heapBytes, boolean encryptsTraffic, List<String> aotCacheFlags) {
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-Xmx" + (heapBytes >> 20) + "m",
                "-Xss8m",
                // The report tells the next process which jobs were being planned at a crash.
                "-XX:+CrashOnOutOfMemoryError",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=crash.log",
                // Platform poller threads wake a blocked reader directly; the default takes two
                // hops.
                "-Djdk.pollerMode=1",
                "-XX:ReservedCodeCacheSize=128m",
                "-XX:TrimNativeHeapInterval=10000",
                // Each run of the command line leaves a session, and the default keeps 20,480.
                "-Djavax.net.ssl.sessionCacheSize=1024"));
    if (heapBytes >= LOW_LATENCY_HEAP_BYTES) {
      // ZGC cannot load a cache that was recorded with compressed object pointers.
      flags.addAll(LOW_LATENCY_FLAGS);
      flags.add("-Xms" + (heapBytes >> 20) + "m");
    } else {
      flags.addAll(SMALL_FOOTPRINT_FLAGS);
      flags.add("-Xms" + (Math.min(heapBytes, INITIAL_HEAP_BYTES) >> 20) + "m");
      if (encryptsTraffic) {
        flags.addAll(OPTIMIZING_COMPILER_FLAGS);
        // The young generation takes the free part of the heap, and so grows with the live objects.
        long maxYoungBytes = Math.max(MIN_YOUNG_BYTES, heapBytes / HEAP_BYTES_PER_YOUNG_BYTE);
        Collections.addAll(
            flags,
            "-XX:NewSize=" + MIN_YOUNG_BYTES,
            "-XX:MaxNewSize=" + maxYoungBytes,
            // The adaptive threshold subtracts the young generation, and would mark continuously.
            "-XX:-G1UseAdaptiveIHOP",
            "-XX:InitiatingHeapOccupancyPercent=65");
      } else {
        Collections.addAll(flags, "-Xmn" + MIN_YOUNG_BYTES, "-XX:TieredStopAtLevel=1");
      }
      flags.addAll(aotCacheFlags);
    }
    return flags;
  }
}
