package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.Json;
import io.willow.api.MemorySample;
import io.willow.api.RunReport;
import io.willow.coordinator.StubMessages;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import io.willow.memory.Forecast;
import io.willow.memory.MemoryStatistics;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WorkerTelemetryTest {
  private final ManualClock clock = new ManualClock();
  private final List<List<MemorySample>> savedBatches = new ArrayList<>();
  private WorkerTelemetry telemetry =
      new WorkerTelemetry(clock, (_, samples) -> savedBatches.add(samples));

  @Test
  void idleCoresCountWhileAnyWorkerHasQueuedTasks() {
    sendHeartbeats(0, 0, 0);
    sendHeartbeats(5, 0, 0);
    sendHeartbeats(5, 200, 50);
    sendHeartbeats(0, 400, 100);
    sendHeartbeats(0, 410, 100);

    assertThat(telemetry.getUsage("run").workers())
        .extracting(RunReport.WorkerUsage::busyFractionWhileQueued)
        .containsExactly(1.0, 0.25);
  }

  @Test
  void queuedTasksOfALostWorkerAreNoBacklog() {
    sendHeartbeats(5, 0, 0);
    sendHeartbeats(5, 200, 200);
    clock.nowMillis += 60_000;
    sendHeartbeat("second", 0, 200);

    assertThat(telemetry.getUsage("run").workers().getLast().busyFractionWhileQueued()).isOne();
  }

  @Test
  void runIsNotChargedWithTheSpillOfAnother() {
    sendSpill(0);
    telemetry.onRunSubmitted(createRun("spilling"));
    sendSpill(100);
    telemetry.onRunSubmitted(createRun("small"));
    sendSpill(300);
    telemetry.onRunFinished(createRun("spilling"));
    sendSpill(350);
    sendSpill(351);

    assertThat(telemetry.getUsage("spilling").exclusive().spilledBytes()).isEqualTo(100);
    assertThat(telemetry.getUsage("small").exclusive().spilledBytes()).isOne();
    assertThat(telemetry.getUsage("small").workers().getFirst().spilledBytes()).isEqualTo(251);
  }

  @Test
  @ExpectedToFail("Each coordinator counts the spill after a task's end from its own heartbeats")
  void restartedCoordinatorReportsTheWholeSpillOfARun() {
    sendSpill(0);
    telemetry.onRunSubmitted(createRun("night"));
    sendSpill(100);

    telemetry = new WorkerTelemetry(clock, (_, _) -> {});
    telemetry.onRunSubmitted(createRun("night"));
    sendSpill(200);
    sendSpill(300);

    assertThat(telemetry.getUsage("night").exclusive().spilledBytes()).isEqualTo(300);
  }

  @Test
  void timelineIsSavedWhenTheLastRunEnds() {
    executeRun("night", 45);

    assertThat(savedBatches.stream().flatMap(List::stream))
        .containsExactlyElementsOf(telemetry.getTimeline("first"));
  }

  @Test
  void successiveShortRunsSaveTheTimelineOnceInTenSeconds() {
    for (int index = 0; index < 30; index++) {
      executeRun("short-" + index, 1);
    }

    assertThat(savedBatches).hasSize(3);
  }

  private void executeRun(String id, int durationSeconds) {
    telemetry.onRunSubmitted(createRun(id));
    for (int count = 0; count < durationSeconds * 10; count++) {
      sendSpill(0);
    }
    telemetry.onRunFinished(createRun(id));
  }

  private static Run createRun(String id) {
    return createRun(id, 1);
  }

  private static Run createRun(String id, int attempt) {
    return new Run(
        RunSpec.createDefault(id), 1, 1, 1, 0, 0, attempt, List.of(), List.of(), List.of(), false);
  }

  private void sendSpill(long spilledBytes) {
    clock.nowMillis += 100;
    MemoryStatistics idle = StubMessages.createHeartbeat(0, 0, false).memory();
    MemoryStatistics.Spill spill =
        Json.GSON.fromJson("{spilled_bytes: " + spilledBytes + "}", MemoryStatistics.Spill.class);
    sendStatistics(
        "first",
        new MemoryStatistics(idle.grants(), idle.tasks(), idle.pages(), spill, idle.latencies()));
  }

  /** Advances by 100 ms. Only the first of the two workers, of 2 cores each, queues tasks. */
  private void sendHeartbeats(int queuedCount, long firstBusyMillis, long secondBusyMillis) {
    clock.nowMillis += 100;
    sendHeartbeat("first", queuedCount, firstBusyMillis);
    sendHeartbeat("second", 0, secondBusyMillis);
  }

  private void sendHeartbeat(String workerId, int queuedCount, long busyMillis) {
    MemoryStatistics idle = StubMessages.createHeartbeat(0, 0, false).memory();
    var tasks =
        new MemoryStatistics.Tasks(queuedCount, 0, 0, 0, 0, busyMillis * 1_000_000, 0, 0, 0, 0, 0);
    var memory =
        new MemoryStatistics(idle.grants(), tasks, idle.pages(), idle.spill(), idle.latencies());
    sendStatistics(workerId, memory);
  }

  private void sendStatistics(String workerId, MemoryStatistics memory) {
    telemetry.onHeartbeat(
        StubMessages.createWorkerInfo(workerId, "host", 1, 2, 8),
        new WorkerEvent.Heartbeat(
            memory, 0, List.of(), 0, false, List.of(), Forecast.IDLE, false, 0));
  }

  private static final class ManualClock implements EventLoop {
    long nowMillis;

    @Override
    public long getElapsedMillis() {
      return nowMillis;
    }

    @Override
    public long getWallClockMillis() {
      return nowMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable action) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void retriedRunKeepsTheSpillOfItsEarlierAttempt() {
    sendSpill(0);
    telemetry.onRunSubmitted(createRun("night"));
    sendSpill(700);
    telemetry.onRunFinished(createRun("night"));
    sendSpill(700);

    telemetry.onRunSubmitted(createRun("night", 2));
    sendSpill(750);

    assertThat(telemetry.getUsage("night").exclusive().spilledBytes()).isEqualTo(750);
  }
}
