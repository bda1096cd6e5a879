package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockAllocatorTest {
  private static final long CAPACITY_BYTES = 24 << 20;

  private record Block(long address, long bytes, int marker) {}

  @Test
  void fragmentationNeverFailsAnAllocationOrDamagesABlock() {
    Random random = new Random(1);
    List<Block> blocks = new ArrayList<>();
    try (BlockAllocator allocator = new BlockAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (int step = 0; step < 20_000; step++) {
        long bytes =
            Page.roundUpSize(
                random.nextLong((long) Page.MIN_BYTES << random.nextInt(step % 100 == 0 ? 13 : 5)));
        while (allocator.getFreeBytes() < bytes) {
          Collections.swap(blocks, random.nextInt(blocks.size()), blocks.size() - 1);
          Block block = blocks.removeLast();
          for (long offset = 0; offset < block.bytes(); offset += Page.MIN_BYTES) {
            assertThat(NativeMemory.getInt(block.address() + offset)).isEqualTo(block.marker());
          }
          allocator.free(block.address(), block.bytes());
        }
        long address = allocator.allocate(bytes);
        for (long offset = 0; offset < bytes; offset += Page.MIN_BYTES) {
          NativeMemory.putInt(address + offset, step);
        }
        blocks.add(new Block(address, bytes, step));
      }
      assertThat(allocator.getPeakResidentBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
  }

  @Test
  void freedMemoryIsReusedAcrossSizes() {
    try (BlockAllocator allocator = new BlockAllocator(CAPACITY_BYTES, 64 << 10, false)) {
      for (long bytes : List.of(4L << 20, 4096L, 1L << 20, 65536L, 4L << 20)) {
        List<Long> addresses = new ArrayList<>();
        while (addresses.size() * bytes < 4 << 20) {
          addresses.add(allocator.allocate(bytes));
        }
        addresses.forEach(address -> allocator.free(address, bytes));
      }
      assertThat(allocator.getPeakResidentBytes())
          .as("4 MB each for small and large blocks")
          .isEqualTo(8 << 20);
    }
  }
}
