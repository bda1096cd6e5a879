package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.RunRequest;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.StateListener;
import io.willow.filesystem.ExternalStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobSubmitterTest {
  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  private final ClusterState state = new ClusterState(new StateListener() {});

  /** If {@code isPartitioned}, it loses its leader at its first entry, which stays pending. */
  private final class Coordinator implements ReplicatedLog {
    final List<LogEntry> pendingEntries = new ArrayList<>();
    final boolean isPartitioned;
    final Proposer proposer;
    final ControlAccess access;
    final JobSubmitter submitter;

    Coordinator(long sessionId, boolean isPartitioned) {
      this.isPartitioned = isPartitioned;
      proposer = new Proposer(sessionId, loop, this, 0);
      access = new ControlAccess(loop, proposer, this::getLeaderId);
      DefinitionLoader definitions =
          new DefinitionLoader(access, state, new ExternalStorage(new Properties()));
      submitter = new JobSubmitter(access, sessionId, state, proposer, definitions, 0);
    }

    @Override
    public void append(LogEntry entry) {
      if (isPartitioned) {
        pendingEntries.add(entry);
      } else {
        state.applyEntry(entry);
        proposer.onSequenceApplied(entry.sequence());
      }
      access.onProgress();
    }

    @Override
    public String getLeaderId() {
      return pendingEntries.isEmpty() ? "leader" : null;
    }

    @Override
    public boolean isResponsive(String coordinatorId) {
      return true;
    }
  }

  @ParameterizedTest
  @CsvSource({"night", "auto-1"})
  void pendingSubmissionHasNoEffectAfterACancellationFoundNoRun(String runId) {
    Coordinator partitioned = new Coordinator(1, true);
    assertThatThrownBy(() -> partitioned.submitter.submitRun(createRequest(runId)))
        .hasMessageContaining("has no leader");
    assertThatThrownBy(() -> new Coordinator(2, false).submitter.cancelRun(runId))
        .hasMessageContaining("does not exist");

    loop.execute(() -> partitioned.pendingEntries.forEach(state::applyEntry));

    assertThat(partitioned.pendingEntries).isNotEmpty();
    assertThat(loop.call(state.getJobs()::getRuns)).isEmpty();
  }

  @Test
  void chosenIdStaysUsableAfterACancellationFoundNoRun() {
    JobSubmitter submitter = new Coordinator(1, false).submitter;
    assertThatThrownBy(() -> submitter.cancelRun("night")).hasMessageContaining("does not exist");
    submitter.submitRun(createRequest("night"));
    assertThat(loop.call(state.getJobs()::getRuns)).hasSize(1);
  }

  private static RunRequest createRequest(String runId) {
    return new RunRequest(
        runId, List.of(new RunRequest.JobSource("job", "TRUNCATE TABLE t")), 0, 0, Map.of());
  }
}
