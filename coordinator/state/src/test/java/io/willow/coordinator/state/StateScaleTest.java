package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.willow.columnar.Schema;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the heap and the work of the replicated state grow with jobs, tables and files. */
class StateScaleTest {
  @Test
  void queuedJobsShareTheInputsOfAView() {
    WorkCounters.assertLinearGrowth(
        36,
        count -> {
          StateBuilder builder = new StateBuilder();
          List<String> tables = IntStream.range(0, count).mapToObj(day -> "day_" + day).toList();
          TableDefinition view =
              new TableDefinition.View(
                  Schema.of(), "", tables, SemanticsVersion.CURRENT, Identity.ADMINISTRATOR);
          builder.commitChange("v", new CatalogChange.Put(view), 0);
          builder.submitRun(
              IntStream.range(0, count)
                  .mapToObj(index -> StateBuilder.createJob("report_" + index, "v"))
                  .toList());
          return collectInstances(
                  builder.getState().getJobs().listUnfinishedJobs().stream()
                      .map(job -> job.spec().inputs()))
              .stream()
              .mapToLong(List::size)
              .sum();
        });
  }

  @Test
  void dependentsAreSkippedWithLinearWork() {
    WorkCounters.assertLinearGrowth(
        100,
        tenantCount -> {
          AtomicLong comparisonCount = new AtomicLong();
          List<JobSpec> jobs = new ArrayList<>(List.of(StateBuilder.createJob("source")));
          for (int tenant = 0; tenant < tenantCount; tenant++) {
            RowScope rows = WorkCounters.createCountingScope(tenant, comparisonCount);
            JobSpec.Locks locks = new JobSpec.Locks(Map.of(), rows, null, List.of());
            jobs.add(new JobSpec("job", new JobSpec.Sql(""), "t", List.of("source"), 0, locks));
          }
          StateBuilder builder = new StateBuilder();
          long sourceJobId = builder.submitRun(jobs);
          comparisonCount.set(0);

          builder.applyCommand(new Command.CancelJob(sourceJobId, "cancelled"));
          return comparisonCount.get();
        });
  }

  @Test
  void decodedHistoryIsLinearInItsLength() {
    WorkCounters.assertLinearGrowth(
        10,
        versionCount -> {
          byte[] snapshot =
              StateCodec.SNAPSHOT.encode(createHistory(versionCount).getState().createSnapshot());
          return collectInstances(
                  StateCodec.SNAPSHOT.decode(snapshot).catalog().versions().stream()
                      .flatMap(version -> version.history().stream()))
              .size();
        });
  }

  @Test
  void runningJobsShareTheHistoryOfTheirInputs() {
    WorkCounters.assertNoGrowth(
        10,
        versionCount -> {
          StateBuilder builder = createHistory(versionCount);
          return WorkCounters.measureRetainedBytes(
              () -> {
                List<Object> plannerInputs = new ArrayList<>();
                for (int index = 0; index < 2_000; index++) {
                  long jobId = builder.startJob(StateBuilder.createJob("report_" + index, "t"));
                  Job job = builder.getState().getJobs().getJob(jobId);
                  Catalog catalog = builder.getState().getCatalog();
                  plannerInputs.add(catalog.resolveSnapshot(job.execution().snapshot(), List.of()));
                }
                return List.of(builder, plannerInputs, restoreState(builder));
              });
        });
  }

  @Test
  void restoredJobKeepsAndReleasesTheHistoryOfItsInput() {
    StateBuilder builder = createHistory(3);
    Catalog catalog = builder.getState().getCatalog();
    TableVersion pinned = catalog.findTable("t");
    long jobId = builder.startJob(StateBuilder.createJob("report", "t"));
    builder.commitChange("t", new CatalogChange.Drop(), 0);
    Map<String, Long> expected = new HashMap<>(Map.of("t", pinned.id()));
    pinned.history().forEach(id -> expected.put(TableVersion.formatHistoryKey("t", id), id));

    ClusterState restored = restoreState(builder);

    Map<String, Long> snapshot = restored.getJobs().getJob(jobId).execution().snapshot();
    assertThat(expected).hasSize(4).isEqualTo(snapshot);
    assertThat(restored.getCatalog().resolveSnapshot(snapshot, List.of()))
        .hasSize(4)
        .allSatisfy((key, version) -> assertThat(version.id()).isEqualTo(expected.get(key)));
    restored.applyEntry(new LogEntry(1, 1, 1, List.of(new Command.CancelJob(jobId, "cancelled"))));
    assertThat(restored.createSnapshot().catalog().versions()).isEmpty();
    assertThat(restored.getCatalog().estimateTableBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void estimateOfLocksCoversTheirHeapUntilTheJobsEnd(boolean sharesTables) {
    StateBuilder builder = new StateBuilder();
    long heapBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              // The estimate has room for the indexes of a third of the shared queues. A failed
              // writer of other rows makes its table's queues build them, and skips no reader.
              RowScope otherRows = RowScope.parseDirectoryNames(List.of("tenant=500"));
              List<Long> writerIds = new ArrayList<>();
              for (String name : createReader(0, 0).inputs().subList(0, 33)) {
                List<LocationLock> locations =
                    List.of(new LocationLock(name, "/warehouse/" + name, true));
                JobSpec.Locks locks = new JobSpec.Locks(Map.of(), otherRows, null, locations);
                JobSpec writer = new JobSpec("job", new JobSpec.Sql(""), name, List.of(), 0, locks);
                writerIds.add(builder.submitRun(List.of(writer)));
              }
              for (int tenant = 0; tenant < 500; tenant++) {
                builder.submitRun(List.of(createReader(sharesTables ? 0 : tenant, tenant)));
              }
              writerIds.forEach(id -> builder.applyCommand(new Command.CancelJob(id, "cancelled")));
              return builder;
            });
    JobTable jobs = builder.getState().getJobs();
    assertThat(jobs.getUnfinishedJobCount()).isEqualTo(500);
    assertThat(jobs.estimateLockBytes())
        .isEqualTo(restoreState(builder).getJobs().estimateLockBytes())
        .isCloseTo(heapBytes, withinPercentage(30));

    builder.applyCommand(new Command.AssignDriver(34, 1, 1));
    jobs.listUnfinishedJobs()
        .forEach(job -> builder.applyCommand(new Command.CancelJob(job.id(), "cancelled")));
    assertThat(jobs.estimateLockBytes()).isZero();
  }

  @Test
  void noStepOfARestoreQueuesTheLocksOfSeveralJobs() {
    WorkCounters.assertNoGrowth(
        5,
        wideJobCount -> {
          StateBuilder builder = new StateBuilder();
          builder.submitRun(Collections.nCopies(wideJobCount, createReader(0, 0)));
          builder.submitRun(Collections.nCopies(50 - wideJobCount, StateBuilder.createJob(null)));
          ClusterState state = builder.getState();
          ClusterState.Snapshot snapshot = state.createSnapshot();
          long maxBytes = WorkCounters.measureAllocatedBytes(() -> state.restoreSnapshot(snapshot));
          while (state.hasSteps()) {
            maxBytes = Math.max(maxBytes, WorkCounters.measureAllocatedBytes(state::runStep));
          }
          return maxBytes;
        });
  }

  @Test
  void decodedSnapshotNeedsLittleHeapBesideTheStateThatItReplaces() {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < 500; index++) {
      builder.commitChange("t_" + index, StateBuilder.createWideTable(index), 0);
      builder.submitRun(List.of(createReader(index, index)));
    }
    ClusterState state = builder.getState();
    byte[] bytes = StateCodec.SNAPSHOT.encode(state.createSnapshot());
    SnapshotCompactor compactor = new SnapshotCompactor();
    state.prepareRestore(compactor);

    long addedBytes =
        WorkCounters.measureRetainedBytes(
            () -> List.of(StateCodec.SNAPSHOT.decode(bytes, compactor), compactor, state, bytes));

    assertThat(addedBytes).isLessThan(state.getCatalog().estimateTableBytes() / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void finishedJobsAreRestoredInTheHeapThatTheyTook(int jobsPerRun) {
    StateBuilder builder = new StateBuilder();
    JobSpec job = new JobSpec("job", new JobSpec.Sql("x".repeat(500)), null, List.of("a", "b"), 0);
    long runningBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              for (int index = 0; index < 20_000 / jobsPerRun; index++) {
                long jobId = builder.submitRun(Collections.nCopies(jobsPerRun, job));
                builder.applyCommand(new Command.CancelRun("run-" + jobId, 1, "y".repeat(1_000)));
              }
              return builder;
            });
    byte[] bytes = StateCodec.SNAPSHOT.encode(builder.getState().createSnapshot());
    ClusterState restored = new ClusterState(new StateListener() {});

    long peakBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              ClusterState.Snapshot snapshot = StateCodec.SNAPSHOT.decode(bytes);
              restored.restoreSnapshot(snapshot);
              return List.of(snapshot, restored, bytes);
            });

    assertThat(peakBytes).isLessThan(runningBytes * 2);
    while (restored.hasSteps()) {
      restored.runStep();
    }
    JobTable expected = builder.getState().getJobs();
    assertThat(restored.getJobs().getJobs()).hasSize(20_000).isEqualTo(expected.getJobs());
    assertThat(restored.getJobs().getRuns()).isEqualTo(expected.getRuns());
  }

  @Test
  @ExpectedToFail(
      value = "The previous state stays on the heap until the snapshot is decoded",
      withExceptions = AssertionError.class)
  void decodedSnapshotNeedsLittleHeapBesideAStateWithOtherTables() {
    StateBuilder follower = new StateBuilder();
    StateBuilder leader = new StateBuilder();
    for (int index = 0; index < 500; index++) {
      follower.commitChange("old_" + index, StateBuilder.createWideTable(100 * index), 0);
      leader.commitChange("new_" + index, StateBuilder.createWideTable(100 * (500 + index)), 0);
    }
    long tableBytes = follower.getState().getCatalog().estimateTableBytes();
    byte[] bytes = StateCodec.SNAPSHOT.encode(leader.getState().createSnapshot());

    long addedBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              SnapshotCompactor compactor = new SnapshotCompactor();
              follower.getState().prepareRestore(compactor);
              return List.of(StateCodec.SNAPSHOT.decode(bytes, compactor), follower, leader, bytes);
            });

    assertThat(addedBytes).isLessThan(tableBytes / 3);
  }

  @Test
  void discardedLocksFreeTheirHeapUntilTheNextEntry() {
    StateBuilder builder = new StateBuilder();
    builder.submitRun(Collections.nCopies(2_000, createReader(0, 0)));
    long writerId = builder.submitRun(List.of(StateBuilder.createJob("db_0.table_0")));
    JobTable jobs = builder.getState().getJobs();
    long lockBytes = jobs.estimateLockBytes();

    long addedBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              builder.getState().prepareRestore(new SnapshotCompactor());
              return builder;
            });

    assertThat(-addedBytes).isGreaterThan(lockBytes / 6);
    assertThat(jobs.hasUnfinishedWriter("db_0.table_0")).isTrue();
    assertThat(jobs.isReady(jobs.getJob(writerId))).isFalse();
    builder.applyCommand(new Command.AssignDriver(writerId, 1, 1));
    assertThat(jobs.getRunningJobCount()).isZero();
    assertThat(jobs.estimateLockBytes()).isEqualTo(lockBytes);
  }

  @Test
  @ExpectedToFail(
      value = "A restore adds the records of all jobs and tables in one turn of the event loop",
      withExceptions = AssertionError.class)
  void firstStepOfARestoreIsIndependentOfTheJobs() {
    WorkCounters.assertNoGrowth(
        300,
        jobCount -> {
          StateBuilder builder = new StateBuilder();
          builder.submitRun(Collections.nCopies(jobCount, createReader(0, 0)));
          ClusterState.Snapshot snapshot = builder.getState().createSnapshot();
          return WorkCounters.measureAllocatedBytes(
              () -> builder.getState().restoreSnapshot(snapshot));
        });
  }

  /** Returns a job that reads one partition of 100 directory tables. */
  private static JobSpec createReader(int database, int tenant) {
    Map<String, RowScope> scopes = new HashMap<>();
    List<LocationLock> locations = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String name = "db_" + database + ".table_" + index;
      scopes.put(name, RowScope.parseDirectoryNames(List.of("tenant=" + tenant, "day=1")));
      locations.add(new LocationLock(name, "/warehouse/" + name, false));
    }
    JobSpec.Locks locks = new JobSpec.Locks(scopes, RowScope.ALL, null, locations);
    return new JobSpec("job", new JobSpec.Sql(""), null, List.copyOf(scopes.keySet()), 0, locks);
  }

  @Test
  void tablesShareEqualSchemas() {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < 100; index++) {
      builder.commitChange("t_" + index, StateBuilder.createWideTable(index % 2), 0);
    }

    assertThat(
            collectInstances(
                builder.getState().getCatalog().listTables().stream()
                    .map(table -> table.definition().schema())))
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1000, 0", "10000, 1, 0", "200, 1, 100"})
  void estimateOfTablesCoversTheirHeapAfterARestore(
      int tableCount, int schemaCount, int historyLength) {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < tableCount; index++) {
      Schema schema = StateBuilder.createWideTable(index % schemaCount).definition().schema();
      builder.commitChange("t_" + index, createTable(schema, historyLength), 0);
    }
    for (int index = 0; index < tableCount * (1 + 2 * historyLength); index++) {
      builder.commitChange("t_" + index % tableCount, new CatalogChange.Overwrite(Map.of()), 1);
    }
    byte[] snapshot = StateCodec.SNAPSHOT.encode(builder.getState().createSnapshot());
    Catalog catalog = new ClusterState(new StateListener() {}).getCatalog();

    long heapBytes =
        WorkCounters.measureRetainedBytes(
            () -> {
              catalog.restoreTables(StateCodec.SNAPSHOT.decode(snapshot).catalog());
              return List.of(catalog, snapshot);
            });

    assertThat(catalog.estimateTableBytes())
        .isEqualTo(builder.getState().getCatalog().estimateTableBytes())
        .isCloseTo(heapBytes, withinPercentage(20));
  }

  @Test
  void repairOfAJobsFilesIsLinear() {
    WorkCounters.assertLinearGrowth(
        200,
        fileCount -> {
          StateBuilder builder = new StateBuilder();
          List<BlockId> blockIds = builder.commitChange("t", StateBuilder.CREATE, fileCount);
          return WorkCounters.measureAllocatedBytes(
              () ->
                  blockIds.forEach(
                      blockId ->
                          builder.applyCommand(
                              new Command.UpdateReplicas("w4", List.of(blockId), List.of()))));
        });
  }

  @Test
  @ExpectedToFail(
      value = "An overwrite reads every page of its table",
      withExceptions = AssertionError.class)
  void overwriteOfAPartitionIsIndependentOfTheOthers() {
    WorkCounters.assertNoGrowth(
        2_000,
        partitionCount -> {
          StateBuilder builder = new StateBuilder();
          builder.commitChange("t", StateBuilder.CREATE, partitionCount);
          CatalogChange overwrite = new CatalogChange.Overwrite(Map.of("tenant", "0"));
          return WorkCounters.measureAllocatedBytes(() -> builder.commitChange("t", overwrite, 1));
        });
  }

  @Test
  @ExpectedToFail(
      value = "All users share the limit of unfinished jobs",
      withExceptions = AssertionError.class)
  void jobsOfOneUserLeaveRoomForAnother() {
    StateBuilder builder = new StateBuilder();
    builder.submitRun(
        Collections.nCopies(JobTable.MAX_UNFINISHED_JOBS, StateBuilder.createJob(null)));

    builder.applyCommand(
        new Command.SubmitRun(
            RunSpec.createDefault("other").withOwner(new Identity("bob")),
            List.of(StateBuilder.createJob("t"))));

    assertThat(builder.getState().getJobs().findRun("other")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"8, false", "9, true"})
  void sessionsOfOneUserCloseNoSessionOfAnother(int featureLevel, boolean isKept) {
    StateBuilder builder = new StateBuilder();
    builder.getState().getMembers().activateLevel(featureLevel);
    String state = "x".repeat(1 << 20);
    builder.applyCommand(new Command.SaveClientSession("bob/1", state + "x"));

    for (int index = 0; index < 64; index++) {
      builder.applyCommand(new Command.SaveClientSession("alice/" + index, state));
    }

    assertThat(builder.getState().getClientSessions().findSession("bob/1") != null)
        .isEqualTo(isKept);
  }

  /** Returns a state whose table t retains {@code versionCount} versions. */
  private static StateBuilder createHistory(int versionCount) {
    StateBuilder builder = new StateBuilder();
    builder.commitChange("t", createTable(Schema.of(), versionCount), 0);
    // The retained ids are above 127, up to which Long.valueOf shares its instances.
    for (int index = 0; index < 400; index++) {
      builder.commitChange("t", new CatalogChange.Append(), 1);
    }
    return builder;
  }

  private static CatalogChange createTable(Schema schema, int historyLength) {
    Map<String, String> properties =
        Map.of(TableDefinition.Managed.HISTORY_LENGTH, Integer.toString(historyLength));
    return new CatalogChange.Put(
        new TableDefinition.Managed(schema, List.of("tenant"), List.of(), properties));
  }

  private static ClusterState restoreState(StateBuilder builder) {
    ClusterState restored = new ClusterState(new StateListener() {});
    restored.restoreSnapshot(
        StateCodec.SNAPSHOT.decode(
            StateCodec.SNAPSHOT.encode(builder.getState().createSnapshot())));
    while (restored.hasSteps()) {
      restored.runStep();
    }
    return restored;
  }

  private static <T> Set<T> collectInstances(Stream<T> objects) {
    Set<T> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    objects.forEach(instances::add);
    return instances;
  }
}
