package io.willow.plan.node;

import io.willow.columnar.Schema;
import io.willow.columnar.sort.SortColumn;
import io.willow.plan.file.TableTarget;
import java.util.List;

/** Where a stage's rows go. */
public sealed interface StageOutput {
  record Hash(List<Integer> keys) implements StageOutput {}

  /** Partitions by the quantiles that the broadcast exchange {@code bounds} reads. */
  record Range(List<SortColumn> keys, PlanNode.Exchange bounds) implements StageOutput {}

  /** One partition, which one task reads or which is broadcast. */
  record Single() implements StageOutput {}

  /**
   * Table files; task order is row order. Rows arrive sorted by the partition columns, if any.
   *
   * @param hasOneWriter whether the stage's only task must not write its files in parts
   */
  record Table(
      Schema schema, List<Integer> partitionColumns, TableTarget target, boolean hasOneWriter)
      implements StageOutput {
    public Table(Schema schema, List<Integer> partitionColumns) {
      this(schema, partitionColumns, TableTarget.STORE, false);
    }
  }

  /** A query result: one VARCHAR column with each row as a JSON array. Task order is row order. */
  record Result() implements StageOutput {}
}
