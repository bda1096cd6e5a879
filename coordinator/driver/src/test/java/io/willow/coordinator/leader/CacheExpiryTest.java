package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.StateListener;
import io.willow.coordinator.state.TableDefinition;
import io.willow.sql.session.CacheOwner;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheExpiryTest {
  private static final long STEP_MILLIS = 60_000;

  private final ClusterState state = new ClusterState(new StateListener() {});
  private final CacheExpiry expiry = new CacheExpiry(state);
  private long sequence;

  @Test
  void abandonedSessionLosesItsRowsAfterItsLastUse() {
    long timeoutMillis = CacheExpiry.SESSION_IDLE_TIMEOUT.toMillis();
    String table = storeCache(CacheOwner.SESSION);
    endJob(2, JobState.COMMITTED, new CatalogChange.None());
    assertThat(listDroppedTables(0)).isEmpty();
    expiry.onJobChanged(state.getJobs().getJob(2), STEP_MILLIS);

    assertThat(listDroppedTables(timeoutMillis + 1)).isEmpty();
    assertThat(listDroppedTables(timeoutMillis + 2 * STEP_MILLIS)).containsExactly(table);
  }

  @Test
  void unfinishedRunKeepsItsRowsUntilTheLastReaderCommits() {
    long timeoutMillis = CacheExpiry.RETRY_TIMEOUT.toMillis();
    String table = storeCache(CacheOwner.RUN);
    assertThat(listDroppedTables(0)).isEmpty();
    assertThat(listDroppedTables(2 * timeoutMillis)).isEmpty();

    endJob(2, JobState.COMMITTED, new CatalogChange.None());
    assertThat(listDroppedTables(2 * timeoutMillis + STEP_MILLIS)).containsExactly(table);
  }

  @Test
  void failedRunKeepsItsRowsForARetry() {
    long timeoutMillis = CacheExpiry.RETRY_TIMEOUT.toMillis();
    String table = storeCache(CacheOwner.RUN);
    endJob(2, JobState.FAILED, new CatalogChange.None());

    assertThat(listDroppedTables(0)).isEmpty();
    assertThat(listDroppedTables(timeoutMillis)).isEmpty();
    assertThat(listDroppedTables(timeoutMillis + STEP_MILLIS)).containsExactly(table);
  }

  /** Commits job 1, which writes the returned table, and leaves its reader, job 2, queued. */
  private String storeCache(CacheOwner owner) {
    String table = owner.deriveTableName("key");
    applyCommand(
        new Command.SubmitRun(
            RunSpec.createDefault("run"),
            List.of(
                new JobSpec("cache", new JobSpec.Sql(""), table, List.of(), 0),
                new JobSpec("reader", new JobSpec.Sql(""), null, List.of(table), 0))));
    endJob(
        1,
        JobState.COMMITTED,
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of())));
    return table;
  }

  private List<String> listDroppedTables(long elapsedMillis) {
    return expiry.listDueDrops(elapsedMillis).stream()
        .flatMap(drop -> drop.jobs().getFirst().listTargets().stream())
        .toList();
  }

  private void endJob(long jobId, JobState outcome, CatalogChange change) {
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    applyCommand(
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(outcome, null, null, JobOutcome.Counters.ZERO),
            change,
            List.of()));
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, 0, List.of(command)));
  }
}
