package io.willow.memory.spill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FreeRangesTest {
  private static final int TOTAL_BYTES = 10_000;

  private final BitSet freeBytes = new BitSet();

  @Test
  void fragmentedRangesAgreeWithABitmap() {
    FreeRanges ranges = new FreeRanges();
    Random random = new Random(1);
    for (int step = 0; freeBytes.cardinality() < TOTAL_BYTES; step++) {
      int offset = random.nextInt(TOTAL_BYTES);
      if (!freeBytes.get(offset)) {
        freeBytes.set(offset);
        ranges.add(offset, 1);
      }
      if (step < 5 * TOTAL_BYTES && step % 8 == 0) {
        int bytes = 1 + random.nextInt(6);
        int expectedOffset = findBestFit(bytes);
        assertThat(ranges.canTake(bytes)).isEqualTo(expectedOffset >= 0);
        if (expectedOffset >= 0) {
          assertThat(ranges.take(bytes)).isEqualTo(expectedOffset);
          freeBytes.clear(expectedOffset, expectedOffset + bytes);
        }
      }
    }
    assertThat(ranges.takeLargestRange()).isEqualTo(new FreeRanges.Range(0, TOTAL_BYTES));
    assertThat(ranges.canTake(1)).isFalse();
  }

  private int findBestFit(int bytes) {
    int bestOffset = -1;
    int bestBytes = Integer.MAX_VALUE;
    for (int start = freeBytes.nextSetBit(0); start >= 0; ) {
      int end = freeBytes.nextClearBit(start);
      if (end - start >= bytes && end - start < bestBytes) {
        bestOffset = start;
        bestBytes = end - start;
      }
      start = freeBytes.nextSetBit(end);
    }
    return bestOffset;
  }
}
