package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PoolAllocatorTest {
  private static final long CAPACITY_BYTES = 24 << 20;

  private record Allocation(long address, long bytes, int marker) {}

  @Test
  void fragmentationNeverFailsAnAllocationOrDamagesAnAllocation() {
    Random random = new Random(1);
    List<Allocation> allocations = new ArrayList<>();
    try (PoolAllocator allocator = new PoolAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (int step = 0; step < 20_000; step++) {
        long bytes =
            Page.roundUpSize(
                random.nextLong((long) Page.MIN_BYTES << random.nextInt(step % 100 == 0 ? 13 : 5)));
        while (allocator.getFreeBytes() < bytes) {
          Collections.swap(allocations, random.nextInt(allocations.size()), allocations.size() - 1);
          Allocation allocation = allocations.removeLast();
          for (long offset = 0; offset < allocation.bytes(); offset += Page.MIN_BYTES) {
            assertThat(NativeMemory.getInt(allocation.address() + offset))
                .isEqualTo(allocation.marker());
          }
          allocator.free(allocation.address(), allocation.bytes());
        }
        long address = allocator.allocate(bytes);
        for (long offset = 0; offset < bytes; offset += Page.MIN_BYTES) {
          NativeMemory.putInt(address + offset, step);
        }
        allocations.add(new Allocation(address, bytes, step));
      }
      assertThat(allocator.getPeakResidentBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
  }

  @Test
  void freedMemoryIsReusedAcrossSizes() {
    try (PoolAllocator allocator = new PoolAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (long bytes : List.of(4L << 20, 4096L, 1L << 20, 65536L, 4L << 20)) {
        List<Long> addresses = new ArrayList<>();
        while (addresses.size() * bytes < 4 << 20) {
          addresses.add(allocator.allocate(bytes));
        }
        addresses.forEach(address -> allocator.free(address, bytes));
      }
      assertThat(allocator.getPeakResidentBytes())
          .as("4 MB each for small and large allocations")
          .isEqualTo(8 << 20);
    }
  }
}
