package io.willow.coordinator.raft;

import static io.willow.coordinator.raft.FollowerProgress.STALL_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerProgressTest {
  @ParameterizedTest
  @CsvSource({"5, 9, true", "6, 9, false", "5, 5, false"})
  void followerIsStalledOnlyIfItLagsWithoutAdvancing(
      long followerIndex, long leaderIndex, boolean expected) {
    FollowerProgress progress = new FollowerProgress(0);
    progress.recordReply(5, 5, 0);
    progress.recordReply(followerIndex, leaderIndex, STALL_TIMEOUT_NANOS);

    assertThat(progress.isStalled(STALL_TIMEOUT_NANOS)).isEqualTo(expected);
  }
}
