package io.willow.memory.pool;

import io.willow.memory.NativeMemory;
import io.willow.memory.spill.DiskCopy;

/** Gives every unpin the visible effects of an eviction, without the cost of disk I/O. */
final class StressChecks {
  private static final byte POISON = (byte) 0xDB;

  private StressChecks() {}

  static void poisonMemory(Frame frame) {
    NativeMemory.fill(frame.address, frame.sizeBytes(), POISON);
  }

  /** Moves the used prefix to another allocation, if one is free, and poisons everything else. */
  static void relocateMemory(Frame frame, PoolAllocator allocator) {
    int usedBytes = frame.page.usedBytes();
    if (allocator.getFreeBytes() >= frame.sizeBytes()) {
      long target = allocator.allocate(frame.sizeBytes());
      NativeMemory.copy(frame.address, target, usedBytes);
      poisonMemory(frame);
      allocator.free(frame.address, frame.sizeBytes());
      frame.address = target;
    }
    NativeMemory.fill(frame.address + usedBytes, frame.sizeBytes() - usedBytes, POISON);
  }

  /** Rejects a change made under a read-only pin, which an eviction would lose. */
  static void verifyReadOnlyContent(Frame frame) {
    Integer expected = frame.readOnlyChecksum;
    int actual = DiskCopy.computeChecksum(frame.address, frame.page.usedBytes());
    frame.readOnlyChecksum = actual;
    if (expected != null && expected != actual) {
      throw new IllegalStateException("A page was modified while it was pinned read-only");
    }
  }
}
