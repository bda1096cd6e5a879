package io.willow.sql;

import io.willow.columnar.Schema;
import io.willow.plan.JobPlan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A validated statement. {@link StatementSummary#target} names what it changes. */
public sealed interface PlannedStatement {
  /** What CREATE does if its target exists. */
  enum IfExists {
    FAIL,
    REPLACE,
    KEEP
  }

  record Query(JobPlan plan) implements PlannedStatement {}

  /** With {@code analyze}, {@code plan} is that of a query, which runs for its statistics. */
  record Explain(JobPlan plan, boolean analyze) implements PlannedStatement {}

  /** The partition columns are the last columns of the plan's schema. */
  record CreateTable(JobPlan plan, List<String> partitionColumns, IfExists ifExists)
      implements PlannedStatement {}

  /**
   * Adds rows in the target's schema.
   *
   * @param overwrite whether existing rows are replaced
   * @param staticPartition the values, as text, of the partitions to replace; if null, the
   *     partitions that receive rows are replaced
   */
  record Insert(
      JobPlan plan, boolean overwrite, @Nullable Map<String, @Nullable String> staticPartition)
      implements PlannedStatement {}

  /** {@code schema} is empty if the files determine it. */
  record AttachTable(String path, Schema schema, IfExists ifExists) implements PlannedStatement {}

  record CreateView(String query, Schema schema, IfExists ifExists) implements PlannedStatement {}

  record Drop(boolean view, boolean ifExists) implements PlannedStatement {}
}
