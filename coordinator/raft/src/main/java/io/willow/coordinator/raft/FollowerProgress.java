package io.willow.coordinator.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;

/** Detects a follower that answers the leader but commits nothing, and so cannot drive jobs. */
final class FollowerProgress {
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  @GuardedBy("this")
  private long commitIndex;

  @GuardedBy("this")
  private long progressAtNanos;

  FollowerProgress(long nowNanos) {
    progressAtNanos = nowNanos;
  }

  synchronized void recordReply(long followerCommitIndex, long leaderCommitIndex, long nowNanos) {
    if (followerCommitIndex != commitIndex || followerCommitIndex >= leaderCommitIndex) {
      commitIndex = followerCommitIndex;
      progressAtNanos = nowNanos;
    }
  }

  synchronized boolean isStalled(long nowNanos) {
    return nowNanos - progressAtNanos >= STALL_TIMEOUT_NANOS;
  }
}
