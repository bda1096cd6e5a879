package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.ConnectorWiring;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.history.HistoryStore;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.WorkCounters;
import io.willow.coordinator.submission.DefinitionLoader;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.RequestDeduplicator;
import io.willow.coordinator.submission.SubmissionAuthorizer;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.NodeConfig;
import io.willow.scheduler.SizingOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** How the work of one request grows with the jobs and tables of the cluster. */
@ExtendWith(AdministratorCaller.class)
class RequestScaleTest {
  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  @AutoClose private HistoryStore history;
  private PeerNetwork peers;
  @TempDir private Path directory;

  /** The only coordinator of a cluster without workers, whose log applies each entry at once. */
  private final class Coordinator implements ReplicatedLog {
    final ClusterState state;
    final Proposer proposer = new Proposer(1, loop, this, 0);
    final EventLoopClient access = new EventLoopClient(loop, proposer, this::getLeaderId);
    final DefinitionLoader definitions;
    final CoordinatorService service;

    Coordinator(StateBuilder builder) {
      state = builder.getState();
      ExternalStorage storage = new ExternalStorage(new Properties());
      CatalogManager catalogs =
          ConnectorWiring.createCatalogManager(
              storage, new FileCatalog(storage), Map.of(), Set::of, _ -> false);
      definitions = new DefinitionLoader(access, state, catalogs);
      RequestDeduplicator requests =
          new RequestDeduplicator(
              access, state, new SubmissionAuthorizer(access, state, catalogs), definitions, 0);
      WorkerRegistry workers =
          new WorkerRegistry(loop, new SplittableRandom(1), state.getMembers(), null);
      service =
          new CoordinatorService(
              null,
              null,
              access,
              null,
              new QuerySubmitter(access, 1, state, proposer, requests, definitions, Map.of()),
              new CheckService(access, state, definitions, catalogs, null),
              state,
              proposer,
              workers,
              new DriverManager(
                  1, loop, null, state, workers, SizingOptions.DEFAULT, null, null, null),
              new WorkerTelemetry(loop, (_, _) -> {}),
              null,
              history,
              peers,
              null,
              null,
              null);
    }

    @Override
    public void append(LogEntry entry) {
      state.applyEntry(entry);
      proposer.onSequenceApplied(entry.sequence());
      access.onProgress();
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

  @BeforeEach
  void setUp() throws IOException {
    NodeConfig config =
        new NodeConfig(
            "c1",
            "localhost",
            directory,
            directory,
            0,
            List.of(),
            List.of(),
            "elastic",
            null,
            Map.of());
    peers = new PeerNetwork(null, config.nodeId(), new KnownCoordinators(config));
    history =
        new HistoryStore(
            directory.resolve("history"),
            new HistoryStore.Limits(Duration.ofDays(30), 64L << 20),
            () -> 1);
  }

  @Test
  void queryParsesNoQueuedWriterAgain() {
    assertThat(measureDefinitionLookup("view"))
        .isLessThanOrEqualTo(2 * measureDefinitionLookup("text"));
  }

  @Test
  void repeatedQueryIsIndependentOfTheQueuedWriters() {
    WorkCounters.assertNoGrowth(
        100,
        writerCount -> {
          StateBuilder builder = new StateBuilder();
          builder.submitRun(Collections.nCopies(writerCount, StateBuilder.createJob("t")));
          DefinitionLoader definitions = new Coordinator(builder).definitions;
          return measureRepeatedRequest(() -> definitions.loadDefinitions(List.of("t")));
        });
  }

  @Test
  void retainedWritersFollowTheQueue() {
    StateBuilder builder = new StateBuilder();
    builder.submitRun(Collections.nCopies(100, StateBuilder.createJob("t")));
    DefinitionLoader definitions = new Coordinator(builder).definitions;
    Supplier<JobSpec> reader = () -> definitions.addQueryLocks(StateBuilder.createJob(null, "t"));
    assertThat(reader.get().inputs()).containsExactly("t");

    String sql =
        "CREATE TEMPORARY VIEW v AS TABLE source; -- temporary\nCREATE VIEW t AS TABLE source";
    long viewId =
        builder.submitRun(
            List.of(
                new JobSpec("t", new JobSpec.Sql(sql), "t", List.of("source"), 0)
                    .withLocationLocks(List.of(new LocationLock("t", "/files", true)))));
    assertThat(reader.get().inputs()).containsExactlyInAnyOrder("t", "source");
    assertThat(reader.get().locks().locations()).contains(new LocationLock("t", "/files", false));

    builder.applyCommand(new Command.CancelJob(viewId, "cancelled"));
    assertThat(reader.get().inputs()).containsExactly("t");
    assertThat(reader.get().locks().locations()).isEmpty();
  }

  /** Returns the bytes that a lookup allocates if all writers have {@code word} in their text. */
  private long measureDefinitionLookup(String word) {
    String sql = "INSERT INTO t SELECT '%s'%s".formatted(word, ", id + 1".repeat(50));
    StateBuilder builder = new StateBuilder();
    builder.submitRun(
        Collections.nCopies(200, new JobSpec("job", new JobSpec.Sql(sql), "t", List.of(), 0)));
    DefinitionLoader definitions = new Coordinator(builder).definitions;
    return measureRepeatedRequest(() -> definitions.loadDefinitions(List.of("t")));
  }

  @Test
  void onlyTheDetailOfACommittedJobTakesNoLogEntry() {
    StateBuilder builder = new StateBuilder();
    long committedId = builder.startJob(StateBuilder.createJob("committed"));
    builder.commitJob(committedId, StateBuilder.createWideTable(0), 0);
    long runningId = builder.startJob(StateBuilder.createJob("running"));
    CoordinatorService service = new Coordinator(builder).service;
    long sequence = builder.getState().getAppliedSequence(1);

    assertThat(service.getJob(Long.toString(committedId)).status().name()).isNotEmpty();
    assertThat(builder.getState().getAppliedSequence(1)).isEqualTo(sequence);

    service.getJob(Long.toString(runningId));
    assertThat(builder.getState().getAppliedSequence(1)).isGreaterThan(sequence);
  }

  @Test
  void tableListDescribesOneTableAtATime() {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < 2_000; index++) {
      builder.commitChange("t_" + index, StateBuilder.createWideTable(index), 0);
    }
    CoordinatorService service = new Coordinator(builder).service;

    assertThat(measureRepeatedRequest(service::listTables)).isLessThan(2_000 * 1_000);
    assertThat(service.listTables().getLast().columns()).hasSize(100);
    assertThat(service.listTables("T\\_199_", /* includesColumns= */ false))
        .hasSize(10)
        .allMatch(table -> table.columns().isEmpty());
  }

  @Test
  void pollOfARunIsIndependentOfOtherRuns() {
    WorkCounters.assertNoGrowth(
        400,
        runCount -> {
          StateBuilder builder = new StateBuilder();
          for (int index = 0; index < runCount; index++) {
            builder.startJob(StateBuilder.createJob("t_" + index));
          }
          CoordinatorService service = new Coordinator(builder).service;
          return measureRepeatedRequest(() -> service.getRun("run-1", 0));
        });
  }

  @Test
  void refreshOfAFinishedRunIsIndependentOfItsSize() {
    WorkCounters.assertNoGrowth(
        2_000,
        jobCount -> {
          CoordinatorService service = createServiceWithFinishedRun(jobCount);
          return measureRepeatedRequest(() -> service.analyzeRun("run-1"));
        });
  }

  @Test
  void lookupOfAnUnknownNameIsIndependentOfTheRetainedJobs() {
    WorkCounters.assertNoGrowth(
        200,
        jobCount -> {
          CoordinatorService service = createServiceWithFinishedRun(jobCount);
          // A second request would find the decoded jobs until the next garbage collection.
          return measureRequest(
              () -> {
                var _ = Assertions.catchThrowable(() -> service.getJob("unknown"));
              });
        });
  }

  private CoordinatorService createServiceWithFinishedRun(int jobCount) {
    StateBuilder builder = new StateBuilder();
    builder.submitRun(
        IntStream.range(0, jobCount)
            .mapToObj(index -> StateBuilder.createJob("t_" + index))
            .toList());
    for (int jobId = 1; jobId <= jobCount; jobId++) {
      builder.commitJob(jobId, StateBuilder.CREATE, 0);
    }
    return new Coordinator(builder).service;
  }

  /** Returns the least of several counts, since a shared result may expire between two requests. */
  private long measureRepeatedRequest(Runnable request) {
    return IntStream.range(0, 5).mapToLong(_ -> measureRequest(request)).min().orElseThrow();
  }

  /** Returns the bytes that this thread and the event loop allocate for {@code request}. */
  private long measureRequest(Runnable request) {
    long initialLoopBytes = loop.call(WorkCounters::getAllocatedBytes);
    long callerBytes = WorkCounters.measureAllocatedBytes(request);
    return callerBytes + loop.call(WorkCounters::getAllocatedBytes) - initialLoopBytes;
  }
}
