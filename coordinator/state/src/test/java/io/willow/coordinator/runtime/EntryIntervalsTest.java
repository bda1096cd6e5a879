package io.willow.coordinator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.StateBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EntryIntervalsTest {
  private final StateBuilder builder = new StateBuilder();
  private final EntryIntervals intervals = new EntryIntervals(builder.getState());

  @Test
  void onlyBatchJobsOfABusyClusterWait() {
    Command batch = createAssignment("batch", 0, RunSpec.NO_RESULT_SESSION);
    assertThat(intervals.getIntervalMillis(batch)).isZero();

    for (int index = 0; index < 300; index++) {
      builder.startJob(StateBuilder.createJob("running_" + index));
    }

    assertThat(intervals.getIntervalMillis(batch)).isEqualTo(100);
    assertThat(
            List.of(
                createAssignment("urgent", 1, RunSpec.NO_RESULT_SESSION),
                createAssignment("query", 0, 1),
                new Command.Barrier()))
        .map(intervals::getIntervalMillis)
        .containsOnly(0L);
  }

  private Command createAssignment(String runId, int priority, long resultSessionId) {
    long jobId = builder.getState().getJobs().getNextJobId();
    builder.applyCommand(
        new Command.SubmitRun(
            new RunSpec(
                runId, 0, 0, priority, Map.of(), resultSessionId, RunSpec.Scheduling.DEFAULT),
            List.of(StateBuilder.createJob(runId))));
    assertThat(builder.getState().getJobs().findJob(jobId)).isNotNull();
    return new Command.AssignDriver(jobId, 1, 1);
  }
}
