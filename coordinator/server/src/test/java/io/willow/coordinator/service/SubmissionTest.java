package io.willow.coordinator.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.api.QueryRequest;
import io.willow.api.RunRequest;
import io.willow.coordinator.ConnectorWiring;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobPage;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.SemanticsVersion;
import io.willow.coordinator.state.StateListener;
import io.willow.coordinator.submission.DefinitionLoader;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.RequestDeduplicator;
import io.willow.coordinator.submission.RunSubmitter;
import io.willow.coordinator.submission.SubmissionAuthorizer;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.sql.script.Script;
import io.willow.sql.statement.SqlPlanner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(AdministratorCaller.class)
class SubmissionTest {
  private static final long OTHER_SESSION_ID = 9;

  /** Exceeds the finished runs that the state keeps by a whole segment of expired ids. */
  private static final int DISPLACING_RUN_COUNT = 42_000;

  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  private final Map<String, byte[]> blobs = new ConcurrentHashMap<>();
  private final ClusterState state =
      new ClusterState(
          new StateListener() {},
          new BlobReader() {
            @Override
            public byte[] readRange(String id, int offset, int maxLength) {
              return Arrays.copyOfRange(blobs.get(id), offset, offset + maxLength);
            }

            @Override
            public JobPage readJobPage(String id) {
              return StateCodec.JOB_PAGE.decode(blobs.get(id));
            }

            @Override
            public ClusterState.Snapshot readSnapshot(List<String> ids) {
              throw new UnsupportedOperationException();
            }
          },
          DiskStore.Options.HEAP_ONLY);

  /** Runs on the event loop before each entry of a coordinator is applied. */
  private Consumer<LogEntry> entryInterceptor = _ -> {};

  private long otherSequence;

  /** If {@code isPartitioned}, it loses its leader at its first entry, which stays pending. */
  private final class Coordinator implements ReplicatedLog {
    final List<LogEntry> pendingEntries = new ArrayList<>();
    final boolean isPartitioned;
    final Proposer proposer;
    final EventLoopClient access;
    final RequestDeduplicator requests;
    final RunSubmitter submitter;
    final QuerySubmitter querySubmitter;

    Coordinator(long sessionId, boolean isPartitioned) {
      this.isPartitioned = isPartitioned;
      proposer = new Proposer(sessionId, loop, this, 0);
      access = new EventLoopClient(loop, proposer, this::getLeaderId);
      CatalogManager catalogs =
          ConnectorWiring.createCatalogManager(
              new ExternalStorage(new Properties()),
              new FileCatalog(new ExternalStorage(new Properties())),
              Map.of(),
              Set::of,
              _ -> false);
      DefinitionLoader definitions = new DefinitionLoader(access, state, catalogs);
      requests =
          new RequestDeduplicator(
              access, state, new SubmissionAuthorizer(access, state, catalogs), definitions, 0);
      submitter = new RunSubmitter(access, state, requests, definitions, Map.of());
      querySubmitter =
          new QuerySubmitter(access, sessionId, state, proposer, requests, definitions, Map.of());
    }

    @Override
    public void append(LogEntry entry) {
      if (isPartitioned) {
        pendingEntries.add(entry);
      } else {
        for (Command command : entry.commands()) {
          if (command instanceof Command.PutBlob put) {
            blobs.put(put.id(), put.content());
          }
        }
        entryInterceptor.accept(entry);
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
    RunSubmitter submitter = new Coordinator(1, false).submitter;
    assertThatThrownBy(() -> submitter.cancelRun("night")).hasMessageContaining("does not exist");
    submitter.submitRun(createRequest("night"));
    assertThat(loop.call(state.getJobs()::getRuns)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "1001, false", "1001, true"})
  void runLocksTheTablesOfAViewThatIsRedefinedWhileItIsOrdered(int jobCount, boolean isRetry) {
    applyCommands(Duration.ZERO, new Command.ActivateFeatureLevel(9));
    Queue<String> definitions =
        new ArrayDeque<>(
            List.of(
                "CREATE OR REPLACE VIEW v AS TABLE first",
                "CREATE OR REPLACE VIEW v AS TABLE second",
                "CREATE VIEW unrelated AS SELECT 1"));
    entryInterceptor =
        entry -> {
          if (entry.toString().contains("id=night") && definitions.poll() instanceof String sql) {
            applyOnLoop(
                new Command.SubmitRun(
                    RunSpec.createDefault(sql),
                    List.of(
                        QuerySubmitter.createJob(
                            sql, SqlPlanner.summarizeStatement(sql, Map.of())))));
          }
        };
    List<RunRequest.JobSource> files =
        IntStream.range(0, jobCount)
            .mapToObj(index -> new RunRequest.JobSource("f" + index, "SELECT * FROM v"))
            .toList();

    new Coordinator(1, false)
        .submitter.submitRun(
            new RunRequest("night", files, 0, 0, Map.of(), "default", 0, 0, isRetry, Map.of()));

    JobTable jobs = state.getJobs();
    assertThat(loop.call(() -> jobs.getJob(jobs.findRun("night").firstJobId())).spec().inputs())
        .contains("first", "second");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE IF NOT EXISTS v (a INT)", "CREATE OR REPLACE VIEW v AS TABLE t"})
  void largeRunIsOrderedOnceWhileADefinitionOfItsInputIsRepeated(String sql) {
    JobSpec definition =
        QuerySubmitter.createJob(sql, SqlPlanner.summarizeStatement(sql, Map.of()));
    applyCommands(
        Duration.ZERO,
        new Command.ActivateFeatureLevel(9),
        new Command.SubmitRun(RunSpec.createDefault("first"), List.of(definition)));
    entryInterceptor =
        entry -> {
          if (entry.commands().stream().anyMatch(Command.PutBlob.class::isInstance)) {
            RunSpec run = RunSpec.createDefault("repetition-" + otherSequence);
            applyOnLoop(new Command.SubmitRun(run, List.of(definition)));
          }
        };
    Coordinator coordinator = new Coordinator(1, false);
    String script = "SELECT * FROM v;".repeat(1_001);

    assertTimeoutPreemptively(
        Duration.ofMinutes(2),
        () ->
            runAs(
                "admin",
                () ->
                    coordinator.submitter.submitRun(
                        new RunRequest(
                            "night",
                            List.of(new RunRequest.JobSource("f", script)),
                            0,
                            0,
                            Map.of()))));

    assertThat(coordinator.requests.isSubmitted("night")).isTrue();
  }

  @Test
  void cancellationSparesTheRunAndThePendingSubmissionOfAnotherUser() {
    applyCommands(Duration.ZERO, new Command.ActivateFeatureLevel(9));
    Coordinator partitioned = new Coordinator(1, true);
    RunRequest request =
        new RunRequest(
            "night", List.of(new RunRequest.JobSource("job", "SELECT 1")), 0, 0, Map.of());
    assertThatThrownBy(() -> runAs("ann", () -> partitioned.submitter.submitRun(request)))
        .hasMessageContaining("has no leader");
    RunSubmitter submitter = new Coordinator(2, false).submitter;
    assertThatThrownBy(() -> runAs("bob", () -> submitter.cancelRun("night")))
        .hasMessageContaining("does not exist");

    entryInterceptor =
        entry -> {
          if (entry.toString().contains("subject/")) {
            partitioned.pendingEntries.forEach(state::applyEntry);
          }
        };
    assertThatThrownBy(() -> runAs("bob", () -> submitter.cancelRun("night")))
        .hasMessageContaining("belongs to another user");
    assertThat(loop.call(state.getJobs()::listUnfinishedRuns)).hasSize(1);
  }

  @Test
  void queryOfAnotherUserWithTheSameIdNeitherBlocksNorSharesACancellation() {
    applyCommands(Duration.ZERO, new Command.ActivateFeatureLevel(9));
    List<JobSpec> jobs = List.of(new JobSpec("query", new JobSpec.Sql(""), null, List.of(), 0));
    RunSpec query =
        new RunSpec(
            "night#1", 0, 0, 0, Map.of(), 1, RunSpec.Scheduling.DEFAULT, new Identity("bob"));
    applyCommands(
        Duration.ZERO,
        new Command.SubmitRun(RunSpec.createDefault("night").withOwner(new Identity("ann")), jobs),
        new Command.SubmitRun(query, jobs));

    runAs("ann", () -> new Coordinator(1, false).submitter.cancelRun("night"));

    assertThat(loop.call(state.getJobs()::listUnfinishedRuns))
        .extracting(Run::spec)
        .containsExactly(query);
  }

  private static void runAs(String userName, Runnable action) {
    ScopedValue.where(Caller.CURRENT, new Caller(new Identity(userName), null, () -> true))
        .run(action);
  }

  private void applyOnLoop(Command command) {
    state.applyEntry(new LogEntry(OTHER_SESSION_ID, ++otherSequence, 0, List.of(command)));
  }

  /** JDBC takes the kind {@code CONFLICT} for a cancellation, which has committed nothing. */
  @Test
  void repetitionOfAnExpiredRunHasAnUnknownOutcome() {
    RunSubmitter submitter = new Coordinator(1, false).submitter;
    submitter.submitRun(createRequest("night"));
    applyCommands(Duration.ZERO, new Command.CancelRun("night", 1, "cancelled"));
    executeOtherRuns("today", DISPLACING_RUN_COUNT, Duration.ZERO);

    assertThatThrownBy(() -> submitter.submitRun(createRequest("night")))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getKind()).isEqualTo(ApiException.Kind.EXPIRED));
  }

  @Test
  void idOfACancelledRunIsUsableAfterItsRetention() {
    Coordinator coordinator = new Coordinator(1, false);
    RunSubmitter submitter = coordinator.submitter;
    submitter.submitRun(createRequest("night"));
    submitter.cancelRun("night");
    executeOtherRuns("today", DISPLACING_RUN_COUNT, Duration.ZERO);
    executeOtherRuns("next-month", 1, RunRetention.CHOSEN_ID_RETENTION.plusDays(2));
    assertThat(coordinator.requests.isSubmitted("night")).isFalse();

    submitter.submitRun(createRequest("night"));
    assertThat(coordinator.requests.isSubmitted("night")).isTrue();
  }

  /** Releases up to format version 3 logged all statements but the last as {@code ID#INDEX}. */
  @Test
  @Timeout(60)
  void scriptThatAnEarlierReleaseCommittedDoesNotRunAgain() {
    String script = "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)";
    List<Script.Job> statements = Script.splitJobs(script, Map.of());
    commitAsEarlierRelease("load#0", statements.getFirst().sql());
    commitAsEarlierRelease("load", statements.getLast().sql());
    assertRepetitionIsRefused(script);
    assertThat(loop.call(state.getJobs()::getRuns)).hasSize(2);
  }

  /** Before feature level 8, the INSERT was the script's first write. */
  @ParameterizedTest
  @ValueSource(strings = {"MSCK REPAIR TABLE t", "ALTER TABLE t ADD PARTITION (day = 1)"})
  @Timeout(60)
  void scriptWhoseWritesAnEarlierReleaseNumberedDifferentlyIsRefused(String statement) {
    String script = statement + "; INSERT INTO t VALUES (1)";
    commitAsEarlierRelease(
        "load",
        script,
        new JobSpec(
            "t",
            new JobSpec.Sql(script),
            "t",
            List.of(),
            0,
            JobSpec.Locks.WHOLE_TABLES,
            new JobSpec.Origin("", 0, 0),
            SemanticsVersion.LEVEL_7,
            Identity.ADMINISTRATOR));
    assertRepetitionIsRefused(script);
    assertThat(loop.call(state.getJobs()::getRuns)).hasSize(1);
  }

  private void assertRepetitionIsRefused(String script) {
    Coordinator coordinator = new Coordinator(1, false);
    QueryRunner runner =
        new QueryRunner(
            coordinator.access,
            state,
            coordinator.proposer,
            null,
            coordinator.querySubmitter,
            null);
    assertThatThrownBy(() -> runner.executeQuery(new QueryRequest("load", script, Map.of())))
        .hasMessageContaining("already used by an earlier release");
  }

  private void commitAsEarlierRelease(String runId, String sql) {
    commitAsEarlierRelease(runId, sql, new JobSpec("t", new JobSpec.Sql(sql), "t", List.of(), 0));
  }

  private void commitAsEarlierRelease(String runId, String sql, JobSpec job) {
    long fingerprint =
        Fingerprints.computeFingerprint(
            Stream.of("t", sql, "{}").map(text -> (text + '\0').getBytes(UTF_8)));
    long jobId = loop.call(state.getJobs()::getNextJobId);
    applyCommands(
        Duration.ZERO,
        new Command.SubmitRun(
            new RunSpec(
                runId,
                fingerprint,
                0,
                10,
                Map.of(),
                RunSpec.NO_RESULT_SESSION,
                RunSpec.Scheduling.DEFAULT),
            List.of(job)),
        new Command.AssignDriver(jobId, 1, 1),
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
            new CatalogChange.None(),
            List.of()));
  }

  private void executeOtherRuns(String idPrefix, int runCount, Duration clockOffset) {
    List<JobSpec> jobs = List.of(new JobSpec("job", new JobSpec.Sql(""), "t", List.of(), 0));
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      String runId = idPrefix + "-" + index;
      commands.add(new Command.SubmitRun(RunSpec.createDefault(runId), jobs));
      commands.add(new Command.CancelRun(runId, 1, "cancelled"));
    }
    applyCommands(clockOffset, commands.toArray(Command[]::new));
  }

  private void applyCommands(Duration clockOffset, Command... commands) {
    LogEntry entry =
        new LogEntry(
            OTHER_SESSION_ID,
            ++otherSequence,
            System.currentTimeMillis() + clockOffset.toMillis(),
            List.of(commands));
    loop.call(
        () -> {
          state.applyEntry(entry);
          return true;
        });
  }

  private static RunRequest createRequest(String runId) {
    return new RunRequest(
        runId, List.of(new RunRequest.JobSource("job", "TRUNCATE TABLE t")), 0, 0, Map.of());
  }
}
