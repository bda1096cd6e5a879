package io.willow.coordinator.state.migration;

import static java.util.Objects.requireNonNull;

import io.willow.api.RunIds;
import io.willow.columnar.Schema;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ExpiredRunIds;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.Segment;
import io.willow.coordinator.state.SemanticsVersion;
import io.willow.coordinator.state.StageLayout;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.memory.MemoryCurve;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.codec.RecordMigration;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.GrantSensitivity;
import io.willow.scheduler.StageProfile;
import io.willow.spi.RowScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The versions of the stored format of log entries and snapshots. See docs/stored-formats.md. */
public final class FormatHistory {
  /**
   * Append only: element {@code i} lists the records that version {@code i + 2} changed other than
   * by adding a component with {@link io.willow.columnar.Since}.
   */
  private static final List<List<RecordMigration<?, ?>>> CHANGES =
      List.of(
          List.of(
              new RecordMigration<>(
                  StageProfile.class, StageProfileV1.class, StageProfileV1::migrate)),
          List.of(
              new RecordMigration<>(
                  JobOutcome.Counters.class, CountersV2.class, CountersV2::migrate)),
          List.of(
              new RecordMigration<>(
                  JobOutcome.Counters.class, CountersV3.class, CountersV3::migrate),
              new RecordMigration<>(RunSpec.class, RunSpecV3.class, RunSpecV3::migrate),
              new RecordMigration<>(Members.Snapshot.class, MembersV3.class, MembersV3::migrate),
              new RecordMigration<>(Run.class, RunV3.class, RunV3::migrate),
              new RecordMigration<>(
                  JobTable.Snapshot.class, JobTableV3.class, JobTableV3::migrate)),
          List.of(
              new RecordMigration<>(
                  WrittenBlock.class, WrittenBlockV4.class, WrittenBlockV4::migrate),
              new RecordMigration<>(
                  TableDefinition.Managed.class, ManagedV4.class, ManagedV4::migrate),
              new RecordMigration<>(JobSpec.class, JobSpecV4.class, JobSpecV4::migrate),
              new RecordMigration<>(Catalog.Snapshot.class, CatalogV4.class, CatalogV4::migrate)),
          List.of(new RecordMigration<>(JobSpec.Locks.class, LocksV5.class, LocksV5::migrate)),
          List.of(
              new RecordMigration<>(Members.Snapshot.class, MembersV6.class, MembersV6::migrate),
              new RecordMigration<>(WorkerInfo.class, WorkerInfoV6.class, WorkerInfoV6::migrate),
              new RecordMigration<>(
                  TableVersion.Snapshot.class, VersionV6.class, VersionV6::migrate),
              new RecordMigration<>(JobSpec.Locks.class, LocksV6.class, LocksV6::migrate),
              new RecordMigration<>(Run.class, RunV6.class, RunV6::migrate),
              new RecordMigration<>(JobSpec.class, JobSpecV6.class, JobSpecV6::migrate),
              new RecordMigration<>(Job.Execution.class, ExecutionV6.class, ExecutionV6::migrate),
              new RecordMigration<>(
                  JobTable.Snapshot.class, JobTableV6.class, JobTableV6::migrate)),
          List.of(
              new RecordMigration<>(JobSpec.class, JobSpecV7.class, JobSpecV7::migrate),
              new RecordMigration<>(TableDefinition.View.class, ViewV7.class, ViewV7::migrate)));

  static final int CURRENT_VERSION = FeatureLevels.SUPPORTED.max();

  private record StageProfileV1(
      int taskCount,
      long inputBytes,
      long cpuNanos,
      long maxCpuNanos,
      long totalPeakBytes,
      long maxPeakBytes) {
    StageProfile migrate() {
      return new StageProfile(
          taskCount,
          inputBytes,
          cpuNanos,
          maxCpuNanos,
          totalPeakBytes,
          maxPeakBytes,
          MemoryCurve.ofConstant(totalPeakBytes),
          GrantSensitivity.UNKNOWN,
          0);
    }
  }

  private record CountersV2(long startedTaskCount, long taskRetryCount, long spilledBytes) {
    JobOutcome.Counters migrate() {
      return new CountersV3(startedTaskCount, taskRetryCount, 0, spilledBytes).migrate();
    }
  }

  private record CountersV3(
      long startedTaskCount, long taskRetryCount, long speculativeTaskCount, long spilledBytes) {
    JobOutcome.Counters migrate() {
      return new JobOutcome.Counters(
          startedTaskCount, taskRetryCount, speculativeTaskCount, spilledBytes, 0, 0, 0, 0);
    }
  }

  private record RunSpecV3(
      String id,
      long fingerprint,
      int maxJobs,
      int priority,
      Map<String, String> parameters,
      long resultSessionId) {
    RunSpec migrate() {
      return new RunSpec(
          id,
          fingerprint,
          maxJobs,
          priority,
          parameters,
          resultSessionId,
          RunSpec.Scheduling.DEFAULT);
    }
  }

  private record RunV3(
      RunSpec spec,
      long firstJobId,
      int jobCount,
      int unfinishedJobCount,
      long submittedAtMillis,
      long endedAtMillis) {
    Run migrate() {
      return new Run(
          spec,
          firstJobId,
          jobCount,
          unfinishedJobCount,
          submittedAtMillis,
          endedAtMillis,
          1,
          List.of(),
          List.of(),
          List.of(),
          false);
    }
  }

  private record MembersV3(
      List<Members.Coordinator> coordinators,
      List<WorkerInfo> workers,
      List<String> drainingWorkerIds) {
    Members.Snapshot migrate() {
      return new MembersV6(coordinators, workers, drainingWorkerIds, Map.of()).migrate();
    }
  }

  private record JobTableV3(
      long nextJobId,
      List<Run> runs,
      List<Job> jobs,
      List<String> finishedRunIds,
      List<String> expiredRunIds) {
    JobTable.Snapshot migrate() {
      long timeMillis = runs.stream().mapToLong(Run::endedAtMillis).max().orElse(0);
      Map<Boolean, List<String>> idsByIsGenerated =
          expiredRunIds.stream().collect(Collectors.partitioningBy(RunIds::isGenerated));
      return new JobTable.Snapshot(
          nextJobId,
          runs,
          jobs,
          new RunRetention.Snapshot(
              finishedRunIds,
              ExpiredRunIds.createSegments(requireNonNull(idsByIsGenerated.get(false)), timeMillis),
              ExpiredRunIds.createSegments(requireNonNull(idsByIsGenerated.get(true)), timeMillis)),
          Map.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of());
    }
  }

  private record WrittenBlockV4(
      BlockId blockId,
      long sizeBytes,
      long rowCount,
      Map<String, String> partitionValues,
      List<String> workerIds) {
    WrittenBlock migrate() {
      return new WrittenBlock(blockId, sizeBytes, rowCount, partitionValues, workerIds);
    }
  }

  private record ManagedV4(Schema schema, List<String> partitionColumns) {
    TableDefinition.Managed migrate() {
      return new TableDefinition.Managed(schema, partitionColumns);
    }
  }

  private record JobSpecV4(
      String name,
      JobSpec.Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes) {
    JobSpec migrate() {
      return new JobSpec(
          name,
          statement,
          target,
          inputs,
          downstreamBytes,
          JobSpec.Locks.WHOLE_TABLES,
          null,
          SemanticsVersion.FIRST_RELEASE,
          Identity.ADMINISTRATOR);
    }
  }

  private record LocksV5(
      Map<String, RowScope> readScopes, RowScope writeScope, @Nullable String secondTarget) {
    JobSpec.Locks migrate() {
      return new JobSpec.Locks(readScopes, writeScope, secondTarget, List.of());
    }
  }

  private record MembersV6(
      List<Members.Coordinator> coordinators,
      List<WorkerInfo> workers,
      List<String> drainingWorkerIds,
      Map<String, Long> inventoryIncarnations) {
    Members.Snapshot migrate() {
      return new Members.Snapshot(
          coordinators,
          workers,
          drainingWorkerIds,
          inventoryIncarnations,
          List.of(),
          Members.DiskCheck.NONE,
          0,
          List.of(),
          null,
          List.of());
    }
  }

  private record WorkerInfoV6(
      WorkerAddress address,
      long incarnation,
      String failureDomain,
      long pid,
      String dataDirectory,
      int cores,
      int taskSlots,
      long memoryBytes,
      long poolBytes,
      int pageBytes,
      long maxMinimumBytes) {
    WorkerInfo migrate() {
      return new WorkerInfo(
          address,
          incarnation,
          pid,
          dataDirectory,
          cores,
          taskSlots,
          memoryBytes,
          poolBytes,
          pageBytes,
          maxMinimumBytes,
          null,
          null);
    }
  }

  private record JobSpecV6(
      String name,
      JobSpec.Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes,
      JobSpec.Locks locks) {
    JobSpec migrate() {
      return new JobSpecV7(name, statement, target, inputs, downstreamBytes, locks, null, false)
          .migrate();
    }
  }

  private record ExecutionV6(
      long epoch,
      long sessionId,
      Map<String, Long> snapshot,
      long planFingerprint,
      Map<Integer, StageLayout> layouts) {
    Job.Execution migrate() {
      return new Job.Execution(
          epoch, sessionId, snapshot, planFingerprint, layouts, ExternalUse.NONE);
    }
  }

  private record RunV6(
      RunSpec spec,
      long firstJobId,
      int jobCount,
      int unfinishedJobCount,
      long submittedAtMillis,
      long endedAtMillis,
      int attempt,
      List<Long> earlierJobIds,
      List<Long> statementHashes) {
    Run migrate() {
      return new Run(
          spec,
          firstJobId,
          jobCount,
          unfinishedJobCount,
          submittedAtMillis,
          endedAtMillis,
          attempt,
          earlierJobIds,
          statementHashes,
          List.of(),
          false);
    }
  }

  private record VersionV6(
      long id,
      String name,
      TableDefinition definition,
      List<Segment.Snapshot> segments,
      long committedAtMillis,
      List<Long> history) {
    TableVersion.Snapshot migrate() {
      return new TableVersion.Snapshot(
          id, name, definition, segments, committedAtMillis, history, false, List.of());
    }
  }

  private record LocksV6(
      Map<String, RowScope> readScopes,
      RowScope writeScope,
      @Nullable String secondTarget,
      List<LocationLock> locations) {
    JobSpec.Locks migrate() {
      return new JobSpec.Locks(readScopes, writeScope, secondTarget, locations);
    }
  }

  private record JobTableV6(
      long nextJobId,
      List<Run> runs,
      List<Job> jobs,
      RunRetention.Snapshot retention,
      Map<String, Integer> queueWeights) {
    JobTable.Snapshot migrate() {
      return new JobTable.Snapshot(
          nextJobId,
          runs,
          jobs,
          retention,
          queueWeights,
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of());
    }
  }

  private record JobSpecV7(
      String name,
      JobSpec.Statement statement,
      @Nullable String target,
      List<String> inputs,
      long downstreamBytes,
      JobSpec.Locks locks,
      JobSpec.@Nullable Origin origin,
      boolean isFromFirstRelease) {
    JobSpec migrate() {
      return new JobSpec(
          name,
          statement,
          target,
          inputs,
          downstreamBytes,
          locks,
          origin,
          inferSemanticsVersion(),
          Identity.ADMINISTRATOR);
    }

    private int inferSemanticsVersion() {
      if (isFromFirstRelease) {
        return SemanticsVersion.FIRST_RELEASE;
      }
      return statement instanceof JobSpec.Sql && origin == null
          ? SemanticsVersion.BEFORE_LEVEL_7
          : SemanticsVersion.LEVEL_7;
    }
  }

  private record ViewV7(Schema schema, String sql, List<String> referencedTables) {
    TableDefinition.View migrate() {
      return new TableDefinition.View(
          schema, sql, referencedTables, SemanticsVersion.LEVEL_7, Identity.ADMINISTRATOR);
    }
  }

  private FormatHistory() {}

  /** Returns, by current type, the migration of each record that changed after {@code version}. */
  public static Map<Class<?>, RecordMigration<?, ?>> getMigrations(int version) {
    if (version < 1 || version > CURRENT_VERSION) {
      throw new UnsupportedOperationException(
          "The replicated state has format version %d, but this release reads versions 1 to %d. Start a later release"
              .formatted(version, CURRENT_VERSION));
    }
    Map<Class<?>, RecordMigration<?, ?>> migrations = new HashMap<>();
    CHANGES.stream()
        .skip(version - 1)
        .flatMap(List::stream)
        .forEach(change -> migrations.putIfAbsent(change.type(), change));
    return migrations;
  }
}
