package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Schema;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.rpc.BlockId;
import io.willow.spi.RowScope;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the heap and the work of the replicated state grow with jobs, tables and files. */
class StateScaleTest {
  @Test
  @ExpectedToFail(
      value = "Each queued job has its own list of the tables behind a view",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Each decoded version has its own boxed copy of every earlier version's id",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Each running job has an entry for every retained version of its inputs",
      withExceptions = AssertionError.class)
  void runningJobsShareTheHistoryOfTheirInputs() {
    WorkCounters.assertLinearGrowth(
        10,
        count -> {
          StateBuilder builder = createHistory(count);
          for (int index = 0; index < count; index++) {
            builder.startJob(StateBuilder.createJob("report_" + index, "t"));
          }
          return collectInstances(
                  builder.getState().getJobs().listRunningJobs().stream()
                      .flatMap(job -> job.execution().snapshot().keySet().stream()))
              .size();
        });
  }

  @Test
  @ExpectedToFail(
      value = "Every table's definition stays on the heap, and their number has no limit",
      withExceptions = AssertionError.class)
  void definitionsOfUnusedTablesLeaveTheHeap() {
    int tableCount = 5_000;
    StateBuilder builder = new StateBuilder();
    List<WeakReference<Schema>> schemas = new ArrayList<>();
    for (int index = 0; index < tableCount; index++) {
      CatalogChange.Put creation = StateBuilder.createWideTable(index);
      schemas.add(new WeakReference<>(creation.definition().schema()));
      builder.commitChange("t_" + index, creation, 0);
    }

    try {
      System.gc();

      assertThat(schemas.stream().filter(schema -> !schema.refersTo(null)).count())
          .isLessThan(tableCount / 2);
    } finally {
      Reference.reachabilityFence(builder);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Each repaired copy encodes the manifest of all files of its job",
      withExceptions = AssertionError.class)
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

  /** Returns a state whose table t retains {@code versionCount} versions. */
  private static StateBuilder createHistory(int versionCount) {
    StateBuilder builder = new StateBuilder();
    Map<String, String> properties =
        Map.of(TableDefinition.Managed.HISTORY_LENGTH, Integer.toString(versionCount));
    builder.commitChange(
        "t",
        new CatalogChange.Put(
            new TableDefinition.Managed(Schema.of(), List.of("tenant"), List.of(), properties)),
        0);
    // The retained ids are above 127, up to which Long.valueOf shares its instances.
    for (int index = 0; index < 400; index++) {
      builder.commitChange("t", new CatalogChange.Append(), 1);
    }
    return builder;
  }

  private static <T> Set<T> collectInstances(Stream<T> objects) {
    Set<T> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    objects.forEach(instances::add);
    return instances;
  }
}
