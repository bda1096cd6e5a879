package io.willow.cli.launcher;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Divides a worker's memory limit between the JVM and the pool, and caps each part of the JVM. */
public record WorkerJvmOptions(long limitBytes, int cores, boolean usesTls, boolean usesHdfs) {
  private static final long MEGABYTE = 1L << 20;

  /** The classes and compiled code of TLS. See journal/resident-size.md. */
  private static final long TLS_OVERHEAD_BYTES = 12 * MEGABYTE;

  /** On starved CPUs, TLS workers exceeded their target by up to 20 MB, and others by 4. */
  private static final long TLS_SLACK_BYTES = 8 * MEGABYTE;

  /**
   * The classes, compiled code, threads and socket buffers of Hadoop's client. See journal/hdfs.md.
   */
  private static final long HDFS_OVERHEAD_BYTES = 48 * MEGABYTE;

  /** Its configuration, connections and packets. */
  private static final long HDFS_HEAP_BYTES = 24 * MEGABYTE;

  /** Committed only if several heap budgets are exhausted at once. The pool then shrinks. */
  private static final long EXTRA_HEAP_MEGABYTES = 12;

  public WorkerJvmOptions(long limitBytes, int cores) {
    this(limitBytes, cores, /* usesTls= */ false, /* usesHdfs= */ false);
  }

  /** The heap holds plans, page handles and task stacks, so it grows slowly with the pool. */
  long getHeapBytes() {
    return Math.min(20 * MEGABYTE + limitBytes / 16, 128 * MEGABYTE + limitBytes / 40)
        + (usesHdfs ? HDFS_HEAP_BYTES : 0);
  }

  /** Covers metaspace, code cache, compiler arenas, thread stacks and mapped JDK files. */
  private long getNativeOverheadBytes() {
    return Math.min(94 * MEGABYTE + limitBytes / 12, 192 * MEGABYTE + limitBytes / 128)
        + (usesTls ? TLS_OVERHEAD_BYTES : 0)
        + (usesHdfs ? HDFS_OVERHEAD_BYTES : 0);
  }

  /** A small worker commits only the heap that it uses, and lends the rest to the pool. */
  private boolean isSmall() {
    return limitBytes < 1024 * MEGABYTE;
  }

  /** Returns the largest size of the pool. The worker shrinks it as the JVM grows. */
  public long getPoolBytes() {
    return getUnreservedBytes() + (isSmall() ? 24 * MEGABYTE : 0);
  }

  /** Returns the part of the pool that minimum reservations can count on. */
  public long getGuaranteedPoolBytes() {
    return isSmall() ? getUnreservedBytes() : getPoolBytes() / 8 * 7;
  }

  private long getUnreservedBytes() {
    return (limitBytes - getHeapBytes() - getNativeOverheadBytes()) / MEGABYTE * MEGABYTE;
  }

  /** Returns the memory that stays unused, for the JVM's growth until the pool has shrunk. */
  public long getSlackBytes() {
    return getCompilationLimitBytes() + (usesTls ? TLS_SLACK_BYTES : 0);
  }

  /** One compilation is the JVM's largest burst. */
  private long getCompilationLimitBytes() {
    return (isSmall() ? 24 : 64) * MEGABYTE;
  }

  private int getCodeCacheMegabytes(WorkerCompilerOptions compilerOptions) {
    if (compilerOptions.hasContendedCounters()) {
      // Such a worker compiles many kernels twice.
      return 128;
    }
    return limitBytes >= 512 * MEGABYTE || usesHdfs ? 48 : usesTls ? 36 : 32;
  }

  private List<String> listHeapFlags() {
    // A pause idles every core, so large workers collect less often and in parallel.
    boolean isParallel = cores >= 8 && limitBytes >= 8192 * MEGABYTE;
    long heapMegabytes = getHeapBytes() / MEGABYTE;
    // A pause grows with the page handles that survive it, and so with the young generation.
    long youngMegabytes =
        Math.min(heapMegabytes / 4, isParallel ? 16L * cores : Math.max(32, 24L * cores));
    return List.of(
        isParallel ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
        // Few objects survive, so waking more threads or copying them again only lengthens a pause.
        "-XX:ParallelGCThreads=" + Math.min(cores, 8),
        "-XX:MaxTenuringThreshold=" + (isParallel ? 1 : 15),
        "-XX:-UseAdaptiveSizePolicy",
        "-Xms" + (isSmall() ? youngMegabytes + heapMegabytes / 3 : heapMegabytes) + "m",
        "-Xmx" + (heapMegabytes + EXTRA_HEAP_MEGABYTES) + "m",
        "-Xmn" + youngMegabytes + "m",
        "-XX:MinHeapFreeRatio=35",
        "-XX:MaxHeapFreeRatio=45",
        "-XX:-ShrinkHeapInSteps");
  }

  /** Returns {@code aotCacheFlags}, with the flags that keep an archive's resident size small. */
  private List<String> listClassArchiveFlags(List<String> aotCacheFlags) {
    List<String> flags = new ArrayList<>(aotCacheFlags);
    if (isSmall() && aotCacheFlags.isEmpty()) {
      // The JDK's default archive has many classes that a worker never loads.
      flags.add("-Xshare:off");
    } else if (isSmall()) {
      // Relocation would write to every page of the cache, and so make all of it resident.
      Collections.addAll(flags, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");
    }
    return flags;
  }

  /** {@code aotCacheFlags} select the ahead-of-time cache, and are empty without one. */
  public List<String> listFlags(List<String> aotCacheFlags) {
    WorkerCompilerOptions compilerOptions = new WorkerCompilerOptions(limitBytes, cores);
    List<String> flags = new ArrayList<>(listHeapFlags());
    flags.addAll(compilerOptions.listFlags());
    flags.addAll(listClassArchiveFlags(aotCacheFlags));
    Collections.addAll(
        flags,
        "-Xss512k",
        // The report lets the next process tell the drivers which tasks may have caused a crash.
        "-XX:+CrashOnOutOfMemoryError",
        "-XX:-CreateCoredumpOnCrash",
        "-XX:ErrorFile=crash.log",

        // Compiled code grows with the variety of queries, and must stay within the slack. Its own
        // segment keeps a full cache from failing the creation of adapters.
        "-XX:ReservedCodeCacheSize=" + getCodeCacheMegabytes(compilerOptions) + "m",
        "-XX:+SegmentedCodeCache",
        // Growth of the code cache by this percentage triggers a full GC: 120 ms on a 64 GB worker.
        "-XX:SweeperThreshold=" + (isSmall() ? 15 : 90),
        "-XX:CompileCommand=MemLimit,*.*," + getCompilationLimitBytes() / MEGABYTE + "m",
        "-XX:TrimNativeHeapInterval=1000",
        "-XX:ActiveProcessorCount=" + cores,
        // Platform poller threads wake a blocked reader directly; the default takes two hops.
        "-Djdk.pollerMode=1",
        // Tasks hold at most one carrier per core; the others keep the network responsive.
        "-Djdk.virtualThreadScheduler.parallelism=" + (cores + 4));
    return flags;
  }
}
