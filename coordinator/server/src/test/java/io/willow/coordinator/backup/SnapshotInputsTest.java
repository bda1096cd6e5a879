package io.willow.coordinator.backup;

import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.WorkCounters;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotInputsTest {
  @Test
  @ExpectedToFail(
      value = "The partitions of a changed table are copied and scanned for each running reader",
      withExceptions = AssertionError.class)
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
}
