package io.willow.bench.memory;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The cost of page operations, and spill throughput in MiB per second. */
@State(Scope.Thread)
@Fork(1)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 4, time = 1)
public class PagePoolBenchmark {
  private static final int SPILL_MEBIBYTES = 1536;

  @Param("106")
  public long poolMebibytes;

  private Path directory;
  private MemoryManager manager;
  private Reservation memory;
  private Page residentPage;

  /** How many pages a reader prefetches. */
  @State(Scope.Thread)
  public static class Prefetch {
    @Param({"0", "2", "16"})
    public int prefetchPageCount;
  }

  @Setup
  public void createManager() throws IOException {
    directory = Files.createTempDirectory("willow-spill");
    manager =
        MemoryManager.create(MemoryConfig.builder(poolMebibytes << 20, directory).cores(1).build());
    memory = manager.newReservation("benchmark", manager.pageBytes());
    residentPage = memory.allocate(manager.pageBytes());
    memory.unpin(residentPage);
  }

  @TearDown
  public void closeManager() throws IOException {
    manager.close();
    Files.delete(directory);
  }

  @Benchmark
  @BenchmarkMode(Mode.AverageTime)
  @OutputTimeUnit(TimeUnit.NANOSECONDS)
  public void allocateAndFreePage() {
    memory.free(memory.allocate(manager.pageBytes()));
  }

  @Benchmark
  @BenchmarkMode(Mode.AverageTime)
  @OutputTimeUnit(TimeUnit.NANOSECONDS)
  public void pinAndUnpinPage() {
    memory.pinReadOnly(residentPage);
    memory.unpin(residentPage);
  }

  @Benchmark
  @OperationsPerInvocation(SPILL_MEBIBYTES)
  public void writePages() {
    for (Page page : fillPages()) {
      page.free();
    }
  }

  @Benchmark
  @OperationsPerInvocation(2 * SPILL_MEBIBYTES)
  public void writeAndReadPages(Prefetch prefetch) {
    Page[] pages = fillPages();
    for (int index = 0; index < pages.length; index++) {
      pages[Math.min(index + prefetch.prefetchPageCount, pages.length - 1)].prefetch();
      memory.pinReadOnly(pages[index]);
      memory.free(pages[index]);
    }
  }

  private Page[] fillPages() {
    Page[] pages = new Page[(SPILL_MEBIBYTES << 20) / manager.pageBytes()];
    for (int index = 0; index < pages.length; index++) {
      pages[index] = memory.allocate(manager.pageBytes());
      NativeMemory.fill(pages[index].address(), manager.pageBytes(), (byte) index);
      memory.unpin(pages[index]);
    }
    return pages;
  }
}
