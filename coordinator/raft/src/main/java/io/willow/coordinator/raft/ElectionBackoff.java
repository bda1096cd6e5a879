package io.willow.coordinator.raft;

import java.lang.reflect.Field;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Raises the maximum election timeout while elections fail. A vote takes several syncs, so on slow
 * disks every reply would arrive after the candidate has started its next term.
 */
final class ElectionBackoff {
  /** A split vote, and the terms in which {@link RejoinGuard} withholds votes. */
  private static final int ORDINARY_TERM_COUNT = 3;

  private static final int MAX_DOUBLING_COUNT = 3;

  private final DivisionProperties timeouts;
  private final RaftProperties properties;
  private final TimeDuration maxTimeout;
  private final TimeDuration maxFirstTimeout;

  /** Ratis has no setter. */
  private final Field maxTimeoutField;

  private int doublingCount;

  ElectionBackoff(RaftServer.Division division) {
    timeouts = division.properties();
    properties = division.getRaftServer().getProperties();
    maxTimeout = timeouts.maxRpcTimeout();
    maxFirstTimeout = RaftServerConfigKeys.Rpc.firstElectionTimeoutMax(properties);
    try {
      maxTimeoutField = timeouts.getClass().getDeclaredField("rpcTimeoutMax");
    } catch (NoSuchFieldException e) {
      throw new LinkageError("This version of Ratis has no field rpcTimeoutMax", e);
    }
    maxTimeoutField.setAccessible(true);
  }

  /** {@code termCount} counts the terms since this member last applied an entry, or started. */
  void updateTimeouts(long termCount) {
    int count = Math.clamp(termCount - ORDINARY_TERM_COUNT, 0, MAX_DOUBLING_COUNT);
    if (count == doublingCount) {
      return;
    }
    doublingCount = count;
    TimeDuration timeout = maxTimeout.multiply(1 << count);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, count == 0 ? maxFirstTimeout : timeout);
    try {
      maxTimeoutField.set(timeouts, timeout);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot set " + maxTimeoutField, e);
    }
  }
}
