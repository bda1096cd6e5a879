package io.willow.coordinator.backup;

import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BackupPart;
import io.willow.coordinator.state.LogEntry;
import java.util.List;
import java.util.stream.Stream;

/** Divides a backup's records into parts that a restore can log as one command each. */
final class RecordParts {
  /** Leaves room for the command and the entry around the records. */
  private static final int MAX_PART_BYTES = LogEntry.MAX_COMMAND_BYTES - 4_096;

  private RecordParts() {}

  /** Keeps the order of the records. Every attempt of a restore must get the same parts. */
  static List<BackupPart.Records> splitRecords(BackupPart.Records records, int featureLevel) {
    int sizeBytes = StateCodec.BACKUP_PART.encode(records, featureLevel).length;
    if (sizeBytes <= MAX_PART_BYTES) {
      return List.of(records);
    }
    int recordCount = records.manifests().size() + records.pages().size();
    if (recordCount == 1) {
      throw new BackupException(
          "A record of the catalog has %,d compressed bytes, but a restore can load only %,d. Drop the partitions with the longest values"
              .formatted(sizeBytes, MAX_PART_BYTES));
    }
    return Stream.of(
            selectRange(records, 0, recordCount / 2),
            selectRange(records, recordCount / 2, recordCount))
        .flatMap(half -> splitRecords(half, featureLevel).stream())
        .toList();
  }

  /** The indexes count the manifests, and then the pages. */
  private static BackupPart.Records selectRange(BackupPart.Records records, int start, int end) {
    int manifestCount = records.manifests().size();
    return new BackupPart.Records(
        records.manifests().subList(Math.min(start, manifestCount), Math.min(end, manifestCount)),
        records
            .pages()
            .subList(Math.max(0, start - manifestCount), Math.max(0, end - manifestCount)));
  }
}
