package io.willow.coordinator.runtime;

import io.willow.coordinator.state.LogEntry;
import org.jspecify.annotations.Nullable;

/** The consensus log as the control logic sees it. No method blocks. */
public interface ReplicatedLog {
  /** Tries to append an entry, which may be lost, delayed or committed more than once. */
  void append(LogEntry entry);

  /** Returns the coordinator that this one believes to be the leader, which may be out of date. */
  @Nullable String getLeaderId();

  /** On the leader, returns whether a coordinator has replied recently. */
  boolean isResponsive(String coordinatorId);

  /** On the leader, asks for an election that another coordinator is likely to win. */
  default void transferLeadership(String successorId) {}
}
