package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.RestoreEpochs;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.StateListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeLimitsTest {
  private final ClusterState state = new ClusterState(new StateListener() {});
  private long sequence;

  @Test
  void onlyJobsSubmittedAfterARestoreHaveLimits() {
    startJobWithLimits("restored");
    applyCommand(RestoreEpochs.createRestore(new Random(1)));
    startJobWithLimits("later");
    ClusterState restarted = new ClusterState(new StateListener() {});
    restarted.restoreSnapshot(
        StateCodec.SNAPSHOT.decode(StateCodec.SNAPSHOT.encode(state.createSnapshot(), 8)));

    List<Command> proposals = new ArrayList<>();
    new TimeLimits(restarted, proposals::add).cancelOverdueJobs(5_000);

    assertThat(proposals)
        .containsExactly(
            new Command.CancelRun("later", 1, "The run passed its deadline 1970-01-01T00:00:02Z"),
            new Command.CancelJob(2, "The job exceeded its timeout of 1.0 s"));
  }

  private void startJobWithLimits(String runId) {
    long jobId = state.getJobs().getNextJobId();
    RunSpec.Scheduling limits = new RunSpec.Scheduling("default", 2_000, 1_000);
    applyCommand(
        new Command.SubmitRun(
            new RunSpec(runId, 0, 0, 0, Map.of(), RunSpec.NO_RESULT_SESSION, limits),
            List.of(new JobSpec(runId, new JobSpec.Sql(""), runId, List.of(), 0))));
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, 0, List.of(command)));
  }
}
