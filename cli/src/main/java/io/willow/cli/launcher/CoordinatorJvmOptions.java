package io.willow.cli.launcher;

import java.util.ArrayList;
import java.util.List;

/** The JVM flags of a coordinator; journal/control-plane-scale.md has the measurements. */
final class CoordinatorJvmOptions {
  private static final long LOW_LATENCY_HEAP_BYTES = 4L << 30;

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
          "-XX:GCTimeRatio=4",
          // The coordinator requests a collection periodically; see journal/resident-size.md.
          "-XX:+ExplicitGCInvokesConcurrent",
          "-XX:MaxHeapFreeRatio=55",
          "-Xms96m",
          "-Xmn48m",
          "-XX:TieredStopAtLevel=1",
          // Most code runs once per job, and by default stays interpreted for 200 jobs; see
          // journal/job-latency.md.
          "-XX:Tier3InvocationThreshold=10",
          "-XX:Tier3MinInvocationThreshold=5",
          "-XX:Tier0InvokeNotifyFreqLog=2");

  /**
   * For a large cluster, where each collection pause leaves many task slots empty. So does the
   * first touch of heap memory on a virtual machine, for up to a second.
   */
  private static final List<String> LOW_LATENCY_FLAGS =
      List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch");

  private CoordinatorJvmOptions() {}

  static List<String> getFlags(long heapBytes, List<String> aotCacheFlags) {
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
      flags.addAll(aotCacheFlags);
    }
    return flags;
  }
}
