package io.willow.memory.spill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompressionPolicyTest {
  @Test
  void oneStalledWriteHardlyLowersTheBandwidth() {
    CompressionPolicy policy = new CompressionPolicy();
    policy.recordWrite(1_000_000, 1_000_000);
    policy.recordWrite(1_000_000, 200_000_000);
    assertThat(policy.getDiskBytesPerSecond()).isGreaterThan(800_000_000);
  }
}
