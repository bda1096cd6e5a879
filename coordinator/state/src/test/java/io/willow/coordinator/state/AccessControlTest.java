package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.OrderingNames;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AccessControlTest {
  private static final Securable TABLE = Securable.ofTable("t");

  private final ClusterState state = new ClusterState(new StateListener() {});
  private long sequence;

  @BeforeEach
  void createUsers() {
    applyCommand(new Command.CreateUser("ann"));
    applyCommand(new Command.CreateUser("bob"));
  }

  @Test
  void runningJobKeepsTheGrantsOfTheTableInItsSnapshot() {
    commitJob(startJob("ann", "t", new AccessChange.Create(TABLE)), createTable("/a"));
    long readerId = startJob("bob", "copy");
    commitJob(startJob("ann", "t", new AccessChange.Drop(TABLE)), new CatalogChange.Drop());
    commitJob(startJob("bob", "t", new AccessChange.Create(TABLE)), createTable("/b"));
    restoreSnapshot();

    assertThat(state.getAccessControl().listGrants(TABLE, readerId))
        .containsExactly(new Grant(TABLE, "ann", Privilege.OWNERSHIP));
    assertThat(state.getAccessControl().listGrants(TABLE))
        .containsExactly(new Grant(TABLE, "bob", Privilege.OWNERSHIP));
  }

  @ParameterizedTest
  @CsvSource({"ann, true, 0", "bob, true, 1", "ann, false, 1"})
  void creatorOwnsNoDatabaseThatAnEarlierJobOfAnotherUserImplies(
      String writer, boolean createsTable, int expectedGrantCount) {
    Securable database = Securable.ofDatabase("staging");
    OrderingNames ordering = new OrderingNames(List.of(), List.of(), createsTable);
    JobSpec.Locks locks =
        new JobSpec.Locks(Map.of(), RowScope.ALL, null, List.of(), false, ordering);
    applyCommand(
        new Command.SubmitRun(
            RunSpec.createDefault("earlier").withOwner(new Identity(writer)),
            List.of(new JobSpec("t", new JobSpec.Sql(""), "staging.t", List.of(), 0, locks))));
    commitJob(
        startJob(
            "bob",
            DatabaseTargets.formatCreateTarget("staging"),
            new AccessChange.Create(database)),
        new CatalogChange.CreateDatabase("staging", Map.of()));

    assertThat(state.getAccessControl().listGrants(database)).hasSize(expectedGrantCount);
  }

  /** A revocation after the copy is in no file of the copy, so no token of it can be trusted. */
  @Test
  @ExpectedToFail(
      value = "Only the installation of a backup removes the tokens",
      withExceptions = AssertionError.class)
  void startedCopyOfTheCatalogRejectsARevokedToken() {
    applyCommand(new Command.ActivateFeatureLevel(9));
    applyCommand(new Command.AddToken("ann", "hash"));
    ClusterState.Snapshot copy = state.createSnapshot();
    applyCommand(new Command.RemoveToken("hash"));

    state.restoreSnapshot(copy);
    while (state.hasSteps()) {
      state.runStep();
    }
    // The commands of ControlPlane.failRestoredJobs.
    applyCommand(RestoreEpochs.createRestore(new Random(1)));
    applyCommand(new Command.SetJobsHeld(List.of(), /* isHeld= */ true));
    applyCommand(new Command.FailRestoredJobs(List.of(), List.of()));

    assertThat(state.getAccessControl().getUsers().findToken("hash")).isNull();
  }

  @Test
  void dropOfADatabaseVisitsEachRunningJobOnce() {
    WorkCounters.assertLinearGrowth(
        30,
        count -> {
          Securable database = Securable.ofDatabase("d" + sequence);
          Securable read = Securable.ofTable(database.name() + ".t0");
          List<Long> readerIds = new ArrayList<>();
          for (int index = 0; index < count; index++) {
            Securable table = Securable.ofTable(database.name() + ".t" + index);
            commitJob(
                startJob("ann", table.name(), new AccessChange.Create(table)),
                new CatalogChange.None());
            readerIds.add(startJob("bob", "copy" + index, List.of(read.name())));
          }
          long dropId = startJob("ann", "drop", new AccessChange.Drop(database));

          long bytes =
              WorkCounters.measureAllocatedBytes(() -> commitJob(dropId, new CatalogChange.None()));
          assertThat(state.getAccessControl().listGrants(read)).isEmpty();
          assertThat(state.getAccessControl().listGrants(read, readerIds.getLast()))
              .containsExactly(new Grant(read, "ann", Privilege.OWNERSHIP));
          readerIds.forEach(jobId -> commitJob(jobId, new CatalogChange.None()));
          return bytes;
        });
  }

  @Test
  void changesOutliveTheirDriverAndNeedACommit() {
    long cancelledId = startJob("ann", "t", new AccessChange.Create(TABLE));
    applyCommand(new Command.CancelJob(cancelledId, "cancelled"));
    assertThat(state.getAccessControl().listGrants(TABLE)).isEmpty();

    long jobId = startJob("ann", "t", new AccessChange.Create(TABLE));
    applyCommand(new Command.AssignDriver(jobId, 2, 2));
    restoreSnapshot();
    commitJob(jobId, new CatalogChange.None());
    assertThat(state.getAccessControl().listGrants(TABLE)).hasSize(1);
  }

  @Test
  void grantAndTokenThatRaceWithADropHaveNoEffect() {
    long jobId =
        startJob("ann", "g", new AccessChange.AddGrant(new Grant(TABLE, "bob", Privilege.SELECT)));
    applyCommand(new Command.DropUser("bob"));
    commitJob(jobId, new CatalogChange.None());
    applyCommand(new Command.CreateUser("bob"));
    applyCommand(new Command.AddToken("bob", "hash"));

    assertThat(state.getAccessControl().listGrants(TABLE)).isEmpty();
    assertThat(state.getAccessControl().getUsers().listTokens()).isEmpty();
  }

  @Test
  void locationIndexFollowsTheCatalog() {
    commitJob(startJob("ann", "t"), createTable("/data/a"));
    for (String path : List.of("/", "/data", "/data/a", "/data/a/p=1/f", "/d*/a")) {
      assertThat(listTablesAt(path)).as(path).containsExactly("t");
    }
    for (String path : List.of("/data/ab", "/data/b*", "/other")) {
      assertThat(listTablesAt(path)).as(path).isEmpty();
    }
    commitJob(startJob("ann", "t"), new CatalogChange.Rename("u"));
    assertThat(listTablesAt("/data")).containsExactly("u");
    restoreSnapshot();
    assertThat(listTablesAt("/data")).containsExactly("u");
    commitJob(startJob("ann", "u"), createTable("/moved"));
    assertThat(listTablesAt("/data")).isEmpty();
    commitJob(startJob("ann", "u"), new CatalogChange.Drop());
    assertThat(listTablesAt("/")).isEmpty();
  }

  private List<String> listTablesAt(String path) {
    return state
        .getAccessState()
        .locations()
        .listOverlappingTables(
            path,
            (table, record) ->
                record.properties().values().stream()
                    .map(location -> new LocationOwner(Securable.ofTable(table), location, ""))
                    .toList())
        .stream()
        .map(owner -> owner.securable().name())
        .toList();
  }

  private static CatalogChange createTable(String location) {
    return new CatalogChange.Put(
        new TableDefinition.External(
            new TableRecord(
                "hive", Schema.of(), List.of(), Map.of(TableRecord.LOCATION, location), 0, 0, 0)));
  }

  /** The job reads {@link #TABLE}. */
  private long startJob(String user, String target, AccessChange... changes) {
    return startJob(user, target, List.of("t"), changes);
  }

  private long startJob(String user, String target, List<String> inputs, AccessChange... changes) {
    long jobId = state.getJobs().getNextJobId();
    applyCommand(
        new Command.SubmitRun(
            RunSpec.createDefault("run-" + jobId).withOwner(new Identity(user)),
            List.of(new JobSpec(target, new JobSpec.Sql(""), target, inputs, 0))));
    applyCommand(new Command.AssignDriver(jobId, 1, 1));
    applyCommand(
        new Command.SetExternalUse(
            jobId, 1, new ExternalUse(Map.of(), null, Map.of(), List.of(changes))));
    return jobId;
  }

  private void commitJob(long jobId, CatalogChange change) {
    applyCommand(
        new Command.EndJob(
            jobId,
            state.getJobs().getJob(jobId).execution().epoch(),
            new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
            change,
            List.of()));
  }

  private void restoreSnapshot() {
    state.restoreSnapshot(
        StateCodec.SNAPSHOT.decode(StateCodec.SNAPSHOT.encode(state.createSnapshot())));
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, sequence, List.of(command)));
  }
}
