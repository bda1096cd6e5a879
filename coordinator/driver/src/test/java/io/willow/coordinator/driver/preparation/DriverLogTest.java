package io.willow.coordinator.driver.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.StateListener;
import io.willow.spi.CommitLog;
import io.willow.spi.RowScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DriverLogTest {
  private static final long SESSION_ID = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  private final ClusterState state = new ClusterState(new StateListener() {});
  private final Proposer proposer = new Proposer(SESSION_ID, loop, new ImmediateLog(), 0);

  @Test
  void writerExcludesOnlyTheQueriesThatItDoesNotWaitFor() {
    DriverLog writer = startJob("writer", "t", List.of());
    commitCommand(new Command.SetPendingCommit(1, 1, new PendingCommit("hive", Map.of(), false)));
    DriverLog unplannedQuery = startJob("unplanned", null, List.of("t"));

    CompletableFuture<Boolean> isExclusive =
        writer.tryExcludeReaders(Duration.ofHours(1).toMillis());
    // The exclusion takes two entries, and each barrier lets at least one be applied.
    for (int count = 0; count < 4; count++) {
      commitCommand(new Command.Barrier());
    }
    DriverLog laterQuery = startJob("later", null, List.of("t"));
    CompletableFuture<Boolean> laterAdmission = requestAdmission(laterQuery);

    assertThat(requestAdmission(unplannedQuery)).succeedsWithin(TIMEOUT);
    assertThat(isExclusive).isNotDone();

    commitCommand(new Command.CancelJob(2, "cancelled"));
    assertThat(isExclusive).succeedsWithin(TIMEOUT).isEqualTo(true);
    assertThat(laterAdmission).isNotDone();

    commitCommand(new Command.SetPendingCommit(1, 1, null));
    assertThat(laterAdmission).succeedsWithin(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitThatKeepsFilesExcludesOnlyTheReadersOfItsRows(boolean keepsFiles) {
    startJob("earlier-writer", "t", List.of(), selectDay(2));
    DriverLog writer = startJob("writer", "t", List.of(), selectDay(1));
    startJob("earlier-query", null, List.of("t"), selectDay(0));
    Map<String, String> intent = keepsFiles ? Map.of(CommitLog.KEEPS_FILES, "true") : Map.of();
    commitCommand(new Command.SetPendingCommit(2, 1, new PendingCommit("hive", intent, false)));

    CompletableFuture<Boolean> delay = writer.delayQueries(Duration.ofHours(1).toMillis());
    for (int count = 0; count < 4; count++) {
      commitCommand(new Command.Barrier());
    }
    CompletableFuture<Boolean> sameDayAdmission =
        requestAdmission(startJob("same-day", null, List.of("t"), selectDay(1)));
    CompletableFuture<Boolean> otherDayAdmission =
        requestAdmission(startJob("other-day", null, List.of("t"), selectDay(0)));
    commitCommand(new Command.Barrier());

    assertThat(sameDayAdmission).isNotDone();
    assertThat(otherDayAdmission.isDone()).isEqualTo(keepsFiles);
    assertThat(delay.isDone()).isEqualTo(keepsFiles);
  }

  private static RowScope selectDay(int day) {
    return RowScope.parseDirectoryNames(List.of("day=" + day));
  }

  private CompletableFuture<Boolean> requestAdmission(DriverLog query) {
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    loop.execute(
        () ->
            query.awaitExcludingWriters(
                () -> admission.complete(true), admission::completeExceptionally));
    return admission;
  }

  private DriverLog startJob(String runId, @Nullable String target, List<String> inputs) {
    return startJob(runId, target, inputs, RowScope.ALL);
  }

  private DriverLog startJob(
      String runId, @Nullable String target, List<String> inputs, RowScope rows) {
    JobSpec.Locks locks =
        target == null
            ? new JobSpec.Locks(Map.of("t", rows), RowScope.ALL, null, List.of())
            : new JobSpec.Locks(Map.of(), rows, null, List.of());
    long jobId = loop.call(state.getJobs()::getNextJobId);
    RunSpec run =
        new RunSpec(
            runId,
            0,
            0,
            0,
            Map.of(),
            target == null ? SESSION_ID : RunSpec.NO_RESULT_SESSION,
            RunSpec.Scheduling.DEFAULT);
    commitCommand(
        new Command.SubmitRun(
            run, List.of(new JobSpec(runId, new JobSpec.Sql(""), target, inputs, 0, locks))));
    commitCommand(new Command.AssignDriver(jobId, 1, SESSION_ID));
    return loop.call(() -> new DriverLog(loop, state, proposer, state.getJobs().getJob(jobId)));
  }

  private void commitCommand(Command command) {
    CompletableFuture<Boolean> isApplied = new CompletableFuture<>();
    loop.execute(() -> proposer.propose(command, () -> isApplied.complete(true)));
    assertThat(isApplied).succeedsWithin(TIMEOUT);
  }

  private final class ImmediateLog implements ReplicatedLog {
    @Override
    public void append(LogEntry entry) {
      state.applyEntry(entry);
      proposer.onSequenceApplied(entry.sequence());
    }

    @Override
    public String getLeaderId() {
      return "leader";
    }

    @Override
    public boolean isResponsive(String coordinatorId) {
      return true;
    }
  }
}
