package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.ProcessLimit;
import org.junit.jupiter.api.Test;

class ResidentSizeFloorTest {
  @Test
  void poolAndJvmStayWithinTheLimit() {
    ProcessLimit limit = new ProcessLimit(256L << 20, 24L << 20, 104L << 20);
    long overheadBytes = 210L << 20;
    long poolBytes =
        new ResidentSizeController(limit, 128L << 20, 0).updatePoolBytes(overheadBytes, 1);
    assertThat(poolBytes + overheadBytes).isLessThanOrEqualTo(limit.limitBytes());
  }
}
