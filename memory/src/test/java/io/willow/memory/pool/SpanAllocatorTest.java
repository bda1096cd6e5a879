package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpanAllocatorTest {
  private static final long CAPACITY_BYTES = 24 << 20;

  private record Span(long address, long bytes, int marker) {}

  @Test
  void fragmentationNeverFailsAnAllocationOrDamagesASpan() {
    Random random = new Random(1);
    List<Span> spans = new ArrayList<>();
    try (SpanAllocator allocator = new SpanAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (int step = 0; step < 20_000; step++) {
        long bytes =
            Page.roundUpSize(
                random.nextLong((long) Page.MIN_BYTES << random.nextInt(step % 100 == 0 ? 13 : 5)));
        while (allocator.getFreeBytes() < bytes) {
          Collections.swap(spans, random.nextInt(spans.size()), spans.size() - 1);
          Span span = spans.removeLast();
          for (long offset = 0; offset < span.bytes(); offset += Page.MIN_BYTES) {
            assertThat(NativeMemory.getInt(span.address() + offset)).isEqualTo(span.marker());
          }
          allocator.free(span.address(), span.bytes());
        }
        long address = allocator.allocate(bytes);
        for (long offset = 0; offset < bytes; offset += Page.MIN_BYTES) {
          NativeMemory.putInt(address + offset, step);
        }
        spans.add(new Span(address, bytes, step));
      }
      assertThat(allocator.getPeakResidentBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
  }

  @Test
  void freedMemoryIsReusedAcrossSizes() {
    try (SpanAllocator allocator = new SpanAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (long bytes : List.of(4L << 20, 4096L, 1L << 20, 65536L, 4L << 20)) {
        List<Long> addresses = new ArrayList<>();
        while (addresses.size() * bytes < 4 << 20) {
          addresses.add(allocator.allocate(bytes));
        }
        addresses.forEach(address -> allocator.free(address, bytes));
      }
      assertThat(allocator.getPeakResidentBytes())
          .as("4 MB each for small and large spans")
          .isEqualTo(8 << 20);
    }
  }
}
