package io.willow.memory.spill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskThrottleTest {
  private static final int BLOCK_BYTES = 4096;
  private static final long TRANSFER_NANOS = 1_000_000;
  private static final long SEEK_NANOS = 10_000_000;

  private final DiskThrottle throttle = new DiskThrottle(1_000L * BLOCK_BYTES, 100, 0);

  private static Extent getBlock(long index) {
    return new Extent(index * BLOCK_BYTES, BLOCK_BYTES);
  }

  @Test
  void onlyNonContiguousWritesSeek() {
    assertThat(throttle.scheduleWrite(getBlock(0), 0)).isEqualTo(SEEK_NANOS + TRANSFER_NANOS);
    assertThat(throttle.scheduleWrite(getBlock(1), 0)).isEqualTo(SEEK_NANOS + 2 * TRANSFER_NANOS);
    assertThat(throttle.scheduleWrite(getBlock(3), 0))
        .isEqualTo(2 * SEEK_NANOS + 3 * TRANSFER_NANOS);
    assertThat(throttle.getReadCount()).isZero();
  }

  @Test
  void contiguousReadsCountAsOneWithinAndAcrossBatches() {
    throttle.scheduleReads(List.of(getBlock(7), getBlock(1), getBlock(0)), 0);
    assertThat(throttle.scheduleReads(List.of(getBlock(8)), 0))
        .isEqualTo(2 * SEEK_NANOS + 4 * TRANSFER_NANOS);
    assertThat(throttle.getReadCount()).isEqualTo(2);
  }

  @Test
  void writeBetweenContiguousReadsMovesTheHead() {
    throttle.scheduleReads(List.of(getBlock(0)), 0);
    throttle.scheduleWrite(getBlock(9), 0);
    assertThat(throttle.scheduleReads(List.of(getBlock(1)), 0))
        .isEqualTo(3 * (SEEK_NANOS + TRANSFER_NANOS));
  }

  @Test
  void idleTimeIsNotCredited() {
    long nowNanos = 100 * SEEK_NANOS;
    assertThat(throttle.scheduleWrite(getBlock(0), nowNanos))
        .isEqualTo(nowNanos + SEEK_NANOS + TRANSFER_NANOS);
  }

  @Test
  void diskWithoutLimitsCountsReadsAndAddsNoDelay() {
    DiskThrottle unlimited = new DiskThrottle(0, 0, 0);
    assertThat(unlimited.scheduleReads(List.of(getBlock(0), getBlock(2)), 5)).isEqualTo(5);
    assertThat(unlimited.getReadCount()).isEqualTo(2);
  }
}
