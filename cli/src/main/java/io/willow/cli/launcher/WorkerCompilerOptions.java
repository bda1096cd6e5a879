package io.willow.cli.launcher;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * When and how a worker's JIT compilers compile. journal/jit-compilation.md has the measurements.
 */
record WorkerCompilerOptions(long limitBytes, int cores) {
  /**
   * TLS uses the processor's AES and GHASH instructions only from code that C2 has compiled. With
   * this flag every decision to compile searches all compile commands, so workers that encrypt
   * nothing omit it.
   */
  static final String EARLY_CIPHER_COMPILATION_FLAG =
      "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*,0.005";

  /**
   * Methods that run per batch or per page and have large call trees. Inlining them gains nothing,
   * and makes the compilations of their callers exceed the memory limit.
   */
  private static final List<String> NEVER_INLINED_METHODS =
      List.of(
          "io.willow.*::push",
          "io.willow.exec.expression.*::evaluate",
          "io.willow.exec.expression.*::select",
          "io.willow.format.column.BatchAssembler::*",
          "io.willow.format.avro.AvroInput::refill",
          "io.willow.format.avro.BlockCursor::*",
          "io.willow.format.avro.BlockOpener::*",
          "io.willow.format.orc.read.NodeReader::*",
          "io.willow.format.orc.stream.OrcStream::loadChunk",
          "io.willow.format.orc.stream.RunDecoder::refill",
          "io.willow.format.orc.write.StreamWriter::*",
          "io.willow.format.parquet.read.LeafReader::*",
          "io.willow.format.parquet.read.PageReader::*",
          "io.willow.memory.arbiter.TaskScheduler::*",
          "io.willow.memory.executor.AbstractReservation::*",
          "io.willow.memory.executor.SchedulerLock::call",
          "io.willow.memory.pool.PoolLock::call",
          "io.willow.memory.pool.PagePool::*",
          "io.willow.memory.pool.FrameTable::*",
          "io.willow.memory.pool.PoolAllocator::*",
          "io.willow.memory.spill.DiskReader::*",
          "io.willow.memory.spill.DiskWriter::*",
          "io.willow.worker.store.BlockDirectory::*",
          "io.willow.worker.store.BlockFileReader::*",
          "io.willow.worker.store.BlockFileWriter::*",
          "sun.nio.ch.FileChannelImpl::*",
          "sun.nio.fs.UnixFileSystemProvider::*",
          "io.willow.exec.aggregate.Combiner::*",
          "io.willow.exec.aggregate.GroupTable::findGroups",
          "io.willow.exec.aggregate.GroupTable::lookUp",
          "io.willow.exec.sort.SortBuffer::*",
          "io.willow.columnar.sort.InCacheSorter::sort",
          "io.willow.format.parquet.write.CompressedPageBuffer::*");

  /**
   * Threads in C1 code contend for its profiling counters, which slows each iteration and loses
   * increments, so workers with many cores promote to C2 earlier. Workers below 2 GB do not,
   * because more compilation raises the resident size.
   */
  private int getThresholdDivisor() {
    return limitBytes < 2L << 30 ? 1 : Math.clamp((long) cores * cores / 8, 1, 16);
  }

  /**
   * The native overhead grows by one compilation's 64 MB memory limit per 8 GB of limitBytes. Only
   * C2 needs that much, and it gets two of three threads.
   */
  private int getThreadCount() {
    return Math.clamp(Math.min(cores * 3 / 4, 2 + limitBytes * 3 / (16L << 30)), 2, 18);
  }

  /** Returns whether waiting in profiling code costs more than a second compilation. */
  boolean hasContendedCounters() {
    return cores >= 16 && limitBytes >= 16L << 30;
  }

  List<String> listFlags() {
    int thresholdDivisor = getThresholdDivisor();
    List<String> flags = new ArrayList<>();
    Collections.addAll(
        flags,
        "-XX:CICompilerCount=" + getThreadCount(),
        // Per-row code reaches these thresholds within milliseconds. Per-batch code mostly does
        // not, and does not inline compiled loops again.
        "-XX:Tier4InvocationThreshold=" + 80_000 / thresholdDivisor,
        "-XX:Tier4CompileThreshold=" + 160_000 / thresholdDivisor,
        // A kernel costs tens of times more while it is profiled, so its loop asks for the
        // compilation after a few batches. An on-stack replacement compiles the kernel a second
        // time, so with few cores only a very long loop gets one.
        "-XX:Tier4MinInvocationThreshold=16",
        "-XX:Tier4BackEdgeThreshold=" + (hasContendedCounters() ? 100_000 : 30_000_000),
        "-XX:Tier3BackEdgeThreshold=" + (hasContendedCounters() ? 20_000 : 3_000_000),
        "-XX:Tier3MinInvocationThreshold=10",
        "-XX:Tier0InvokeNotifyFreqLog=4",
        "-XX:Tier2InvokeNotifyFreqLog=8",
        "-XX:Tier3InvokeNotifyFreqLog=8",
        "-XX:Tier0BackedgeNotifyFreqLog=13",
        "-XX:Tier2BackedgeNotifyFreqLog=14",
        "-XX:Tier3BackedgeNotifyFreqLog=14",
        "-XX:InlineSmallCode=800",
        "-XX:CompileCommand=quiet");
    if (hasContendedCounters()) {
      // All kernels would increment the same counters of the memory accessors.
      Collections.addAll(flags, "-XX:+UnlockDiagnosticVMOptions", "-XX:-C1ProfileInlinedCalls");
    }
    NEVER_INLINED_METHODS.forEach(method -> flags.add("-XX:CompileCommand=dontinline," + method));
    return flags;
  }
}
