package io.willow.memory.executor;

import static io.willow.memory.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.willow.memory.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Returns the resident memory that the JVM does not need at the moment to the kernel: pages of its
 * mapped files, free chunks of {@code malloc}, and free heap. Each costs time when it is needed
 * again, so this is only for a process whose pool cannot shrink. See journal/resident-size.md.
 */
final class JvmTrimmer {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_DONTNEED = 4;

  /** A page fault maps the cached pages around it, but none beyond its own mapping. */
  private static final long FAULT_BYTES = 2L * Page.MIN_BYTES;

  /** Bounds the number of mappings, far below the default {@code vm.max_map_count} of 65,530. */
  private static final long MAX_MAPPINGS_PER_FILE_RANGE = 4096;

  /** Read-only ranges of files that stay mapped for the life of the JVM. */
  private static final Pattern PERMANENT_MAPPING =
      Pattern.compile(
          "(\\p{XDigit}+)-(\\p{XDigit}+) r-[-x][ps] .*(/libjvm\\.so|/lib/modules|\\.aot|\\.jsa)");

  private static final Pattern NO_MODIFIED_PAGES = Pattern.compile("Anonymous: +0 kB");
  private static final String MIN_FREE_RATIO = "MinHeapFreeRatio";
  private static final String MAX_FREE_RATIO = "MaxHeapFreeRatio";

  private record Range(long address, long bytes) {}

  private final MethodHandle madvise =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final MethodHandle mallocTrim =
      linkFunction("malloc_trim", FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final String minFreeRatio = options.getVMOption(MIN_FREE_RATIO).getValue();
  private final String maxFreeRatio = options.getVMOption(MAX_FREE_RATIO).getValue();
  private final List<Range> fileRanges = listUnmodifiedFileRanges();
  private boolean isHeapCompact;

  JvmTrimmer() {
    fileRanges.forEach(this::splitMapping);
  }

  /** A relocated range has modified pages, whose content the file cannot restore. */
  private static List<Range> listUnmodifiedFileRanges() {
    List<Range> ranges = new ArrayList<>();
    Range candidate = null;
    try (Stream<String> lines =
        Files.lines(Path.of("/proc/self/smaps"), StandardCharsets.ISO_8859_1)) {
      for (String line : (Iterable<String>) lines::iterator) {
        Matcher mapping = PERMANENT_MAPPING.matcher(line);
        if (mapping.matches()) {
          long address = Long.parseUnsignedLong(mapping.group(1), 16);
          candidate = new Range(address, Long.parseUnsignedLong(mapping.group(2), 16) - address);
        } else if (candidate != null && line.startsWith("Anonymous:")) {
          if (NO_MODIFIED_PAGES.matcher(line).matches()) {
            ranges.add(candidate);
          }
          candidate = null;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ranges;
  }

  /** The kernel keeps adjacent ranges with different advice in separate mappings. */
  private void splitMapping(Range range) {
    long partBytes =
        Math.ceilDiv(range.bytes, MAX_MAPPINGS_PER_FILE_RANGE * FAULT_BYTES) * FAULT_BYTES;
    for (long offset = 0; offset + partBytes <= range.bytes; offset += 2 * partBytes) {
      adviseRange(range.address + offset, partBytes, MADV_RANDOM);
    }
  }

  /** Also keeps the heap close to its live size, until {@link #restoreHeapSizing}. */
  void trimMemory() {
    // The collection comes second, because it takes longest and compilations continue during it.
    trimNativeMemory();
    if (!isHeapCompact) {
      isHeapCompact = true;
      options.setVMOption(MIN_FREE_RATIO, "10");
      options.setVMOption(MAX_FREE_RATIO, "20");
      System.gc();
      trimNativeMemory();
    }
  }

  private void trimNativeMemory() {
    fileRanges.forEach(range -> adviseRange(range.address, range.bytes, MADV_DONTNEED));
    try {
      int _ = (int) mallocTrim.invokeExact(0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call malloc_trim", e);
    }
  }

  void restoreHeapSizing() {
    if (isHeapCompact) {
      isHeapCompact = false;
      options.setVMOption(MAX_FREE_RATIO, maxFreeRatio);
      options.setVMOption(MIN_FREE_RATIO, minFreeRatio);
    }
  }

  /** After a failure the pages stay resident, which the next sample shows. */
  private void adviseRange(long address, long bytes, int advice) {
    try {
      int _ = (int) madvise.invokeExact(address, bytes, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }
}
