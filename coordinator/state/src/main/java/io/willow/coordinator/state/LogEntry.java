package io.willow.coordinator.state;

import java.util.List;

/**
 * A batch of commands from one coordinator process. A process sends its next entry only after the
 * previous one was applied, so {@code sequence} identifies the duplicates that retries cause.
 *
 * @param timeMillis the proposer's wall clock, the only time that the state machine sees
 */
public record LogEntry(long sessionId, long sequence, long timeMillis, List<Command> commands) {
  /** The size limit of one compressed command. An entry must fit in one network frame. */
  public static final int MAX_COMMAND_BYTES = 7_000_000;
}
