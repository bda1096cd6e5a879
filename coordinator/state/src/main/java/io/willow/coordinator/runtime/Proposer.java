package io.willow.coordinator.runtime;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.LogEntry;
import io.willow.rpc.codec.EncodingLimitException;
import io.willow.rpc.codec.RecordCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets this process's commands applied exactly once and in proposal order. One entry is in flight
 * and is retried until it is applied locally; commands proposed meanwhile share the next entry.
 */
public final class Proposer {
  private static final long RETRY_MILLIS = 1_000;
  private static final long MAX_RETRY_MILLIS = 3_000;

  /** A new leader refuses entries until its own first entry is committed. */
  private static final long NEW_LEADER_RETRY_MILLIS = 100;

  /** The size at which a batch is closed. A single larger command gets an entry of its own. */
  private static final int TARGET_ENTRY_BYTES = 1 << 20;

  /** So many commands share the cost of an entry well enough to end an interval early. */
  private static final int MAX_WAITING_COMMANDS = 16;

  private static final int MAX_UNCOMPRESSED_BYTES = 256 << 20;

  private static final RecordCodec<Command> CODEC = RecordCodec.of(Command.class);

  /** A command that fits a log entry. */
  public record SizedCommand(Command command, int encodedBytes) {}

  private record Proposal(Command command, int encodedBytes, Runnable onApplied) {}

  private final long sessionId;
  private final EventLoop loop;
  private final ReplicatedLog log;
  private final long lazyDelayMillis;
  private final ToLongFunction<Command> intervalMillis;
  private final Deque<Proposal> queued = new ArrayDeque<>();
  private List<Proposal> batch = List.of();
  private @Nullable LogEntry entryInFlight;
  private boolean isEntryDue;
  private long lastSequence;
  private long lastEntryMillis;
  private int waitingCommandCount;

  /** The {@link #lastSequence} after which a timer is to end the interval, or -1. */
  private long timedSequence = -1;

  private long resendAtMillis;
  private long retryDelayMillis;

  /** Creates a proposer that keeps no interval between entries. */
  public Proposer(long sessionId, EventLoop loop, ReplicatedLog log, long lazyDelayMillis) {
    this(sessionId, loop, log, lazyDelayMillis, _ -> 0);
  }

  /** See {@link EntryIntervals} for {@code intervalMillis}. */
  public Proposer(
      long sessionId,
      EventLoop loop,
      ReplicatedLog log,
      long lazyDelayMillis,
      ToLongFunction<Command> intervalMillis) {
    this.intervalMillis = intervalMillis;
    this.lazyDelayMillis = lazyDelayMillis;
    this.sessionId = sessionId;
    this.loop = loop;
    this.log = log;
  }

  public void propose(Command command) {
    propose(command, () -> {});
  }

  /**
   * Queues a command, and runs {@code onApplied} once the local state includes it.
   *
   * @throws WillowException if the command is too large or too deep for one log entry
   */
  public void propose(Command command, Runnable onApplied) {
    propose(measureCommand(command), onApplied);
  }

  /** As above, for a command that was measured off the event loop. */
  public void propose(SizedCommand command, Runnable onApplied) {
    queueCommand(command, onApplied);
    long delayMillis =
        lastEntryMillis + intervalMillis.applyAsLong(command.command()) - loop.getElapsedMillis();
    if (delayMillis <= 0 || ++waitingCommandCount >= MAX_WAITING_COMMANDS) {
      requestEntry();
    } else if (timedSequence != lastSequence) {
      timedSequence = lastSequence;
      scheduleEntry(delayMillis);
    }
  }

  /** An entry that is sent meanwhile takes the queued commands, or leaves the next one due. */
  private void scheduleEntry(long delayMillis) {
    long sequence = lastSequence;
    loop.schedule(
        delayMillis,
        () -> {
          if (sequence == lastSequence) {
            requestEntry();
          }
        });
  }

  private void requestEntry() {
    if (!isEntryDue && !queued.isEmpty()) {
      isEntryDue = true;
      loop.execute(this::sendNextEntry);
    }
  }

  /**
   * Queues a command for which nothing waits. It joins the next entry, or causes one after {@code
   * lazyDelayMillis}.
   */
  public void proposeLazily(SizedCommand command) {
    queueCommand(command, () -> {});
    if (lazyDelayMillis == 0) {
      requestEntry();
    } else if (queued.size() == 1) {
      scheduleEntry(lazyDelayMillis);
    }
  }

  private void queueCommand(SizedCommand sized, Runnable onApplied) {
    queued.add(new Proposal(sized.command(), sized.encodedBytes(), onApplied));
  }

  /** Thread-safe, because it takes as long as encoding {@code command}. */
  public SizedCommand measureCommand(Command command) {
    int encodedBytes;
    try {
      encodedBytes = CODEC.measureBytes(command, MAX_UNCOMPRESSED_BYTES);
    } catch (EncodingLimitException e) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The log record %s %s, which is the limit. Use less deeply nested column types, or smaller runs"
              .formatted(command.getClass().getSimpleName(), e.getMessage()),
          e);
    }
    if (encodedBytes > TARGET_ENTRY_BYTES) {
      checkFitsEntry(command);
    }
    return new SizedCommand(command, encodedBytes);
  }

  private void checkFitsEntry(Command command) {
    int storedBytes =
        StateCodec.ENTRY.encode(new LogEntry(sessionId, 0, 0, List.of(command))).length;
    if (storedBytes > LogEntry.MAX_COMMAND_BYTES) {
      String message =
          "%s needs %,d compressed bytes in the log, but the limit is %,d"
              .formatted(
                  command.getClass().getSimpleName(), storedBytes, LogEntry.MAX_COMMAND_BYTES);
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED, message + ". Divide the work into smaller runs or jobs");
    }
  }

  private void sendNextEntry() {
    if (entryInFlight != null || !isEntryDue) {
      return;
    }
    batch = new ArrayList<>();
    lastEntryMillis = loop.getElapsedMillis();
    waitingCommandCount = 0;
    retryDelayMillis = RETRY_MILLIS;
    int entryBytes = 0;
    do {
      batch.add(queued.remove());
      entryBytes += batch.getLast().encodedBytes();
    } while (!queued.isEmpty()
        && entryBytes + queued.element().encodedBytes() <= TARGET_ENTRY_BYTES);
    isEntryDue = !queued.isEmpty();
    entryInFlight =
        new LogEntry(
            sessionId,
            ++lastSequence,
            loop.getWallClockMillis(),
            batch.stream().map(Proposal::command).toList());
    resendEntry();
  }

  /** Completes the entry in flight if the state has reached its sequence number. */
  public void onSequenceApplied(long appliedSequence) {
    if (entryInFlight != null && appliedSequence >= entryInFlight.sequence()) {
      entryInFlight = null;
      batch.forEach(proposal -> proposal.onApplied().run());
      batch = List.of();
      loop.execute(this::sendNextEntry);
    }
  }

  public void onLeaderChanged() {
    retryDelayMillis = NEW_LEADER_RETRY_MILLIS;
    resendEntry();
  }

  private void resendEntry() {
    if (entryInFlight != null) {
      log.append(entryInFlight);
      // Backing off keeps a slow disk from filling with duplicates of a large entry.
      resendAtMillis = loop.getElapsedMillis() + retryDelayMillis;
      retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_MILLIS);
    }
  }

  public void resendIfOverdue() {
    if (loop.getElapsedMillis() >= resendAtMillis) {
      resendEntry();
    }
  }
}
