package io.willow.memory.pool;

import static io.willow.memory.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** An anonymous Linux mapping whose pages become resident when they are first touched. */
final class AddressSpace implements AutoCloseable {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      linkFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));

  private final long mappingAddress;
  private final long mappingBytes;

  /**
   * The huge pages that are disabled, because touching a range must never make more than that range
   * resident. All others are enabled in advance: changing the advice waits for every page fault in
   * progress, so doing it as the pool grows would serialize them.
   */
  private final BitSet disabledHugePages = new BitSet();

  AddressSpace(long bytes) {
    // The padding aligns the base and keeps reads just past the last page inside the mapping.
    mappingBytes = bytes + 2 * HUGE_PAGE_BYTES;
    try {
      mappingAddress =
          (long)
              MMAP.invokeExact(
                  0L, mappingBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call mmap", e);
    }
    if (mappingAddress == -1) {
      throw new IllegalStateException(
          "mmap of %d bytes of address space failed; check ulimit -v and vm.overcommit_memory"
              .formatted(mappingBytes));
    }
    // A hint: it fails on kernels without transparent huge pages.
    advise(0, bytes, MADV_HUGEPAGE);
  }

  /** Returns the first usable address, aligned to a huge page. */
  long getBaseAddress() {
    return (mappingAddress + HUGE_PAGE_BYTES) & -HUGE_PAGE_BYTES;
  }

  static long roundUpToHugePage(long bytes) {
    return (bytes + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
  }

  /** Enables only those huge pages that lie wholly inside a range that is about to be used. */
  void commit(long offset, long bytes) {
    long endOffset = offset + bytes;
    setHugePages(offset & -HUGE_PAGE_BYTES, roundUpToHugePage(offset), false);
    setHugePages(endOffset & -HUGE_PAGE_BYTES, roundUpToHugePage(endOffset), false);
    setHugePages(roundUpToHugePage(offset), endOffset & -HUGE_PAGE_BYTES, true);
  }

  private void setHugePages(long startOffset, long endOffset, boolean isEnabled) {
    int start = Math.toIntExact(startOffset / HUGE_PAGE_BYTES);
    int end = Math.toIntExact(endOffset / HUGE_PAGE_BYTES);
    int firstChanged =
        isEnabled ? disabledHugePages.nextSetBit(start) : disabledHugePages.nextClearBit(start);
    if (firstChanged >= 0 && firstChanged < end) {
      disabledHugePages.set(start, end, !isEnabled);
      advise(startOffset, endOffset - startOffset, isEnabled ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    }
  }

  /** Makes a committed range resident now. A hint: it fails on kernels before 5.14. */
  void populate(long offset, long bytes) {
    advise(offset, bytes, MADV_POPULATE_WRITE);
  }

  /** Returns a range's physical memory to the kernel. */
  void decommit(long offset, long bytes) {
    // Otherwise khugepaged would make a partly used huge page resident again.
    setHugePages(offset & -HUGE_PAGE_BYTES, roundUpToHugePage(offset + bytes), false);
    if (advise(offset, bytes, MADV_DONTNEED) != 0) {
      throw new IllegalStateException(
          "madvise(MADV_DONTNEED) failed: offset=%d, bytes=%d".formatted(offset, bytes));
    }
  }

  private int advise(long offset, long bytes, int advice) {
    try {
      return (int) MADVISE.invokeExact(getBaseAddress() + offset, bytes, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }

  @Override
  public void close() {
    try {
      int _ = (int) MUNMAP.invokeExact(mappingAddress, mappingBytes);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call munmap", e);
    }
  }
}
