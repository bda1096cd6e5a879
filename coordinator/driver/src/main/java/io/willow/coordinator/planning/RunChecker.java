package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.state.AccessState;
import io.willow.coordinator.state.Database;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.plan.CancellableThread;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.Securables;
import io.willow.sql.statement.SqlPlanner;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the jobs of a run against a {@link DryRunCatalog}, and finds those that would not run. */
public final class RunChecker {
  /** Leaves cores to the event loop and to running jobs. Planning also waits for catalogs. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private final CatalogManager catalogs;
  private final PlannerSettings settings;
  private final RunSpec run;
  private final AccessState access;
  private final DryRunCatalog catalog;
  private final long startMillis = System.currentTimeMillis();

  /** By name, the writers that would not commit. */
  private final Map<String, List<FailedWrite>> failedWrites = new HashMap<>();

  private final Map<String, Outcome> outcomesByFile = new HashMap<>();

  /** By name, the number of writers in the current level and later ones. Changes between levels. */
  private final Map<String, Integer> unfinishedWriterCounts = new HashMap<>();

  /** The first {@code error} of a file, or else the key of the blocked file on which it depends. */
  public record Outcome(@Nullable String error, String blockedFileKey) {}

  private record FailedWrite(RowScope rows, String blockedFileKey) {}

  /** {@code storedVersions} has the keys of a job's snapshot, for all tables. */
  public RunChecker(
      CatalogManager catalogs,
      PlannerSettings settings,
      RunSpec run,
      Map<String, TableVersion> storedVersions,
      Map<String, Database> storedDatabases,
      AccessState access) {
    this.access = access;
    this.catalogs = catalogs;
    this.settings = settings;
    this.run = run;
    catalog = new DryRunCatalog(storedVersions, storedDatabases);
  }

  /** Returns the files that would not run, by {@link JobSpec.Origin#fileKey}. */
  public Map<String, Outcome> checkJobs(List<JobSpec> orderedJobs) throws InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            THREAD_COUNT, action -> new CancellableThread(action, "checker"));
    addUnfinishedWriters(orderedJobs, 1);
    try {
      for (List<JobSpec> level : groupByDepth(orderedJobs)) {
        List<CompletableFuture<Optional<WillowException>>> errors =
            level.stream()
                .map(job -> CompletableFuture.supplyAsync(() -> findError(job, executor), executor))
                .toList();
        for (int index = 0; index < level.size(); index++) {
          recordOutcome(level.get(index), errors.get(index).get().orElse(null));
        }
        addUnfinishedWriters(level, -1);
      }
      return outcomesByFile;
    } catch (ExecutionException failure) {
      throw new IllegalStateException("Planning has failed: " + failure.getCause(), failure);
    } finally {
      // Without an interrupt, which would close the channels that planners share.
      executor.shutdown();
    }
  }

  private void addUnfinishedWriters(List<JobSpec> jobs, int sign) {
    for (JobSpec job : jobs) {
      job.listTargets().forEach(name -> unfinishedWriterCounts.merge(name, sign, Integer::sum));
    }
  }

  /** See {@link JobPreparer.Request#isSecurableUnknown}. */
  private boolean isSecurableUnknown(JobSpec job) {
    return job.target() instanceof String target
        && Securables.parseTarget(target) instanceof Securable table
        && table.kind() == Securable.Kind.TABLE
        && unfinishedWriterCounts.getOrDefault(table.name(), 0) == 0
        && !catalog.hasEntry(table.name());
  }

  /** Binds a query with a {@link JobSpec.Encoded} statement. */
  public Schema describeQuery(JobSpec query) {
    DryRunContext context = createContext(query);
    return PlanningHeap.SHARED.callWithinBudget(
        query.getStoredText(),
        () ->
            SqlPlanner.describeQuery(
                EncodedStatements.decodeStatement(
                    (JobSpec.Encoded) query.statement(), context.getParameters()),
                context));
  }

  /** Returns groups of jobs that depend only on earlier groups. */
  private static List<List<JobSpec>> groupByDepth(List<JobSpec> jobs) {
    List<List<JobSpec>> levels = new ArrayList<>();
    // The least level of a later reader or writer of each name. A file's key counts as written.
    Map<String, Integer> readLevels = new HashMap<>();
    Map<String, Integer> writeLevels = new HashMap<>();
    int minLevel = 0;
    for (JobSpec job : jobs) {
      List<String> readNames = new ArrayList<>(job.inputs());
      List<String> writtenNames = new ArrayList<>(job.listTargets());
      writtenNames.add(getFileKey(job));
      readNames.addAll(job.locks().getOrdering().awaited());
      writtenNames.addAll(job.locks().getOrdering().held());
      job.locks()
          .locations()
          .forEach(lock -> (lock.isWrite() ? writtenNames : readNames).add(lock.location()));
      boolean isBarrier = DatabaseTargets.isDropTarget(job.target());
      int level = isBarrier ? levels.size() : minLevel;
      for (String name : readNames) {
        level = Math.max(level, readLevels.getOrDefault(name, 0));
      }
      for (String name : writtenNames) {
        level = Math.max(level, writeLevels.getOrDefault(name, 0));
      }
      if (level == levels.size()) {
        levels.add(new ArrayList<>());
      }
      levels.get(level).add(job);
      int nextLevel = level + 1;
      writtenNames.forEach(name -> readLevels.put(name, nextLevel));
      Stream.concat(readNames.stream(), writtenNames.stream())
          .forEach(name -> writeLevels.merge(name, nextLevel, Math::max));
      minLevel = isBarrier ? nextLevel : minLevel;
    }
    return levels;
  }

  private static String getFileKey(JobSpec job) {
    return requireNonNull(job.origin()).fileKey();
  }

  private Optional<WillowException> findError(JobSpec job, ExecutorService executor) {
    if (job.statement() instanceof JobSpec.Invalid invalid) {
      return Optional.of(new WillowException(ErrorCode.INVALID_QUERY, invalid.error()));
    }
    String sql = job.describeStatement();
    try {
      return CancellableThread.callUntilCancelled(
          executor::isShutdown,
          () ->
              PlanningHeap.SHARED.callWithinBudget(
                  sql,
                  () -> {
                    new StatementCheck(job, createContext(job), catalog).checkStatement(sql);
                    return Optional.empty();
                  }));
    } catch (WillowException error) {
      return Optional.of(error);
    } catch (UncheckedIOException error) {
      return Optional.of(
          new WillowException(ErrorCode.FILE_NOT_FOUND, String.valueOf(error.getMessage())));
    }
  }

  private DryRunContext createContext(JobSpec spec) {
    Job job = new Job(0, run.id(), spec, null, null, 0, 0);
    return new DryRunContext(
        new JobPreparer.Request(
            job,
            run,
            catalog.createSnapshot(spec),
            0,
            0,
            startMillis,
            Map.of(),
            catalog.getDatabases(),
            access,
            isSecurableUnknown(spec),
            JobPreparer.LocationClaimer.UNLOGGED),
        catalogs,
        settings,
        catalog);
  }

  private void recordOutcome(JobSpec job, @Nullable WillowException error) {
    String fileKey = getFileKey(job);
    Outcome earlier = outcomesByFile.get(fileKey);
    String blockedFileKey = earlier != null ? earlier.blockedFileKey : findBlockedWriter(job);
    // What a blocked job would have created is no second cause.
    boolean isOwnError =
        error != null
            && job.inputs().stream().noneMatch(this::isFailedDefinition)
            && (blockedFileKey == null
                || (error.code() != ErrorCode.TABLE_NOT_FOUND
                    && error.code() != ErrorCode.FILE_NOT_FOUND));
    if (error != null && isOwnError && (earlier == null || earlier.error == null)) {
      blockedFileKey = fileKey;
      outcomesByFile.put(fileKey, new Outcome(String.valueOf(error.getMessage()), fileKey));
    } else if (blockedFileKey != null) {
      outcomesByFile.putIfAbsent(fileKey, new Outcome(null, blockedFileKey));
    }
    RowScope rows = job.locks().writeScope();
    for (String target : job.listTargets()) {
      List<FailedWrite> failures = failedWrites.computeIfAbsent(target, _ -> new ArrayList<>());
      if (blockedFileKey == null) {
        failures.removeIf(failure -> rows.covers(failure.rows));
      } else if (failures.stream().noneMatch(failure -> failure.rows.covers(rows))) {
        failures.add(new FailedWrite(rows, blockedFileKey));
      }
    }
  }

  private boolean isFailedDefinition(String name) {
    return (CacheOwner.isCacheTable(name) || FunctionNames.isFunctionName(name))
        && !failedWrites.getOrDefault(name, List.of()).isEmpty();
  }

  private @Nullable String findBlockedWriter(JobSpec job) {
    Map<String, RowScope> usedRows = new TreeMap<>();
    if (job.locks().keepsRows()) {
      job.listTargets().forEach(target -> usedRows.put(target, job.locks().writeScope()));
    }
    job.inputs().forEach(input -> usedRows.put(input, job.locks().getReadScope(input)));
    return usedRows.entrySet().stream()
        .flatMap(
            used ->
                failedWrites.getOrDefault(used.getKey(), List.of()).stream()
                    .filter(failure -> failure.rows.mayOverlap(used.getValue())))
        .map(FailedWrite::blockedFileKey)
        .findFirst()
        .orElse(null);
  }
}
