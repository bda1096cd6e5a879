package io.willow.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.WorkCounters;
import io.willow.spi.RowScope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SnapshotInputsTest {
  @Test
  void startOfABackupIsLinearInJobsAndPartitions() {
    WorkCounters.assertLinearGrowth(
        20,
        jobCount -> {
          StateBuilder builder = new StateBuilder();
          builder.commitChange("t", StateBuilder.CREATE, 10 * jobCount);
          for (int index = 0; index < jobCount; index++) {
            builder.startJob(StateBuilder.createJob("report_" + index, "t"));
          }
          builder.commitChange("t", new CatalogChange.Append(), 1);

          return WorkCounters.measureAllocatedBytes(
              () -> SnapshotInputs.findLastKeptJobId(builder.getState()));
        });
  }

  @Test
  void jobsThatPinnedDifferentVersionsShareTheirPages() {
    WorkCounters.assertLinearGrowth(
        20,
        jobCount -> {
          StateBuilder builder = new StateBuilder();
          builder.commitChange("t", StateBuilder.CREATE, 100 * jobCount);
          for (int index = 0; index < jobCount; index++) {
            builder.startJob(StateBuilder.createJob("report_" + index, "t"));
            builder.commitChange("t", new CatalogChange.Append(), 1);
          }

          return WorkCounters.measureAllocatedBytes(
              () -> assertThat(SnapshotInputs.findLastKeptJobId(builder.getState())).isZero());
        });
  }

  @Test
  void keepsTheLastReaderOfALostPartition() {
    StateBuilder builder = new StateBuilder();
    builder.commitChange("t", StateBuilder.CREATE, 300);
    builder.startJob(createReader(5));
    long lastReaderId = builder.startJob(createReader(299));
    builder.startJob(createReader(300));
    builder.commitChange("t", StateBuilder.CREATE, 1);

    assertThat(SnapshotInputs.findLastKeptJobId(builder.getState())).isEqualTo(lastReaderId);
  }

  private static JobSpec createReader(int tenant) {
    RowScope rows = RowScope.parseDirectoryNames(List.of("tenant=" + tenant));
    return new JobSpec(
        "job",
        new JobSpec.Sql(""),
        "report_" + tenant,
        List.of("t"),
        0,
        new JobSpec.Locks(Map.of("t", rows), RowScope.ALL, null, List.of()));
  }
}
