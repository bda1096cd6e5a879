package io.willow.coordinator.state;

import io.willow.memory.MemoryCurve;
import io.willow.rpc.codec.RecordMigration;
import io.willow.scheduler.GrantSensitivity;
import io.willow.scheduler.StageProfile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The versions of the stored format of log entries and snapshots. See docs/stored-formats.md. */
final class FormatHistory {
  /** Append only: element {@code i} is the record whose change created version {@code i + 2}. */
  private static final List<RecordMigration<?, ?>> CHANGES =
      List.of(
          new RecordMigration<>(StageProfile.class, StageProfileV1.class, StageProfileV1::migrate),
          new RecordMigration<>(JobOutcome.Counters.class, CountersV2.class, CountersV2::migrate));

  static final int CURRENT_VERSION = CHANGES.size() + 1;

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
      return new JobOutcome.Counters(startedTaskCount, taskRetryCount, 0, spilledBytes);
    }
  }

  private FormatHistory() {}

  /** Returns, by current type, the migration of each record that changed after {@code version}. */
  static Map<Class<?>, RecordMigration<?, ?>> getMigrations(int version) {
    if (version < 1 || version > CURRENT_VERSION) {
      throw new UnsupportedOperationException(
          "The replicated state has format version %d, but this release reads versions 1 to %d"
              .formatted(version, CURRENT_VERSION));
    }
    Map<Class<?>, RecordMigration<?, ?>> migrations = new HashMap<>();
    for (RecordMigration<?, ?> change : CHANGES.subList(version - 1, CHANGES.size())) {
      migrations.putIfAbsent(change.type(), change);
    }
    return migrations;
  }
}
