package io.willow.connector.iceberg;

import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;

/** An empty snapshot, after which the catalog refuses the requests that were built before it. */
final class FenceSnapshot {
  private static final String JOB_PROPERTY = "willow.fenced-job";

  private FenceSnapshot() {}

  /**
   * Sends one request. The library's own commit would retry, and move the main branch back to a
   * fence that the catalog has already applied.
   *
   * @param reservesFieldId whether to raise the last field id too, which no rollback lowers
   */
  static void commitFence(
      RestTableHandle handle, TableOperations operations, boolean reservesFieldId) {
    TableMetadata base = operations.current();
    // Unlike the table, a transaction does not refresh its base.
    Snapshot fence =
        new BaseTable(operations, handle.getName(), _ -> {})
            .newTransaction()
            .newFastAppend()
            .set(JOB_PROPERTY, handle.getJob().id())
            .apply();
    TableMetadata.Builder fenced =
        TableMetadata.buildFrom(base).setBranchSnapshot(fence, SnapshotRef.MAIN_BRANCH);
    if (reservesFieldId) {
      int fieldId = base.lastColumnId() + 1;
      Types.NestedField unused =
          Types.NestedField.optional(fieldId, "willow_fence_" + fieldId, Types.IntegerType.get());
      // This schema never becomes current.
      fenced.addSchema(
          new Schema(Stream.concat(base.schema().columns().stream(), Stream.of(unused)).toList()));
    }
    BranchRequirement.runCommit(base, () -> operations.commit(base, fenced.build()));
  }

  /**
   * Returns how many of the latest snapshots include {@code count} that are neither fences nor
   * automatic merges of manifests.
   */
  static int addFenceCount(Table table, int count) {
    long total = count;
    int index = 0;
    for (Snapshot snapshot : SnapshotUtil.currentAncestors(table)) {
      if (index++ < total
          && snapshot.summary() != null
          && (snapshot.summary().containsKey(JOB_PROPERTY)
              || snapshot.summary().containsKey(SnapshotWriter.MERGING_JOB_PROPERTY))) {
        total++;
      }
    }
    return Math.clamp(total, 1, Integer.MAX_VALUE);
  }
}
