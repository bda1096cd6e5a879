package io.willow.coordinator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ProposerTest implements EventLoop, ReplicatedLog {
  private final TreeMap<Long, List<Runnable>> actionsByMillis = new TreeMap<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private long nowMillis = 1_000;
  private long intervalMillis;
  private final Proposer proposer =
      new Proposer(
          1,
          this,
          this,
          0,
          command -> command instanceof Command.AssignDriver ? intervalMillis : 0);

  @Test
  void assignmentsShareEntriesInOrderWithinTheInterval() {
    intervalMillis = 10;

    List<Command> assignments = proposeAssignments(1_000);
    advanceTime(10);

    assertThat(entries).hasSize(101);
    assertThat(entries.stream().flatMap(entry -> entry.commands().stream()))
        .containsExactlyElementsOf(assignments);
  }

  @Test
  void manyWaitingCommandsEndTheInterval() {
    intervalMillis = 1_000;

    proposeAssignments(33);

    assertThat(entries).map(entry -> entry.commands().size()).containsExactly(1, 16, 16);
  }

  @Test
  void otherCommandsDoNotWaitAndTakeTheQueuedOnes() {
    intervalMillis = 100;
    List<Command> assignments = proposeAssignments(2);

    proposer.propose(new Command.Barrier());
    advanceTime(0);

    assertThat(entries).hasSize(2);
    assertThat(entries.getLast().commands())
        .containsExactly(assignments.getLast(), new Command.Barrier());
  }

  /** Proposes one in each millisecond. */
  private List<Command> proposeAssignments(int count) {
    List<Command> assignments = new ArrayList<>();
    for (int jobId = 1; jobId <= count; jobId++) {
      assignments.add(new Command.AssignDriver(jobId, 1, 1));
      proposer.propose(assignments.getLast());
      advanceTime(1);
    }
    return assignments;
  }

  private void advanceTime(long millis) {
    long endMillis = nowMillis + millis;
    while (!actionsByMillis.isEmpty() && actionsByMillis.firstKey() <= endMillis) {
      Map.Entry<Long, List<Runnable>> due = actionsByMillis.pollFirstEntry();
      nowMillis = due.getKey();
      due.getValue().forEach(Runnable::run);
    }
    nowMillis = endMillis;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    actionsByMillis.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>()).add(action);
  }

  @Override
  public long getElapsedMillis() {
    return nowMillis;
  }

  @Override
  public long getWallClockMillis() {
    return nowMillis;
  }

  @Override
  public void append(LogEntry entry) {
    entries.add(entry);
    execute(() -> proposer.onSequenceApplied(entry.sequence()));
  }

  @Override
  public @Nullable String getLeaderId() {
    return null;
  }

  @Override
  public boolean isResponsive(String coordinatorId) {
    return true;
  }
}
