package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.LocationLock;
import io.willow.plan.JobPlan;
import io.willow.plan.PlanNode;
import io.willow.spi.RowScope;
import io.willow.spi.SnapshotSelector;
import io.willow.sql.PlannedStatement;
import io.willow.sql.StatementSummary;
import io.willow.sql.parser.MultiInserts;
import io.willow.sql.parser.TableScope;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Refuses a multi-insert, before its first commit, if the plan of a branch scans a partition that
 * an earlier branch writes.
 *
 * @param locks the locations of the inputs and targets of all branches
 */
record BranchCheck(SnapshotContext context, List<LocationLock> locks) {
  private record Branch(
      StatementSummary summary, Map<String, String> partitionValues, List<PlanNode.Scan> scans) {}

  /** {@code sql} is the text of any job; only some have later branches. */
  void checkLaterBranches(String sql) {
    List<Branch> writers = new ArrayList<>();
    for (Supplier<String> text : MultiInserts.listLaterBranches(sql)) {
      if (writers.isEmpty()) {
        writers.add(planBranch(sql));
      }
      Branch reader = planBranch(text.get());
      for (Branch writer : writers) {
        if (reader.scans.stream()
            .anyMatch(scan -> scansPartition(scan, writer) || scansFiles(scan, writer))) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "The INSERT clause of %s would read the rows that an earlier clause writes to %s. Store the source in a table first, or put the reading clause first, or give the writing one a constant PARTITION that no later one reads"
                  .formatted(reader.summary.target(), writer.summary.target()));
        }
      }
      writers.add(reader);
    }
  }

  private Branch planBranch(String sql) {
    StatementSummary summary = SqlPlanner.summarizeStatement(sql, context.getParameters());
    return switch (SqlPlanner.planStatement(sql, context)) {
      case PlannedStatement.Insert insert ->
          new Branch(
              summary,
              context.normalizePartition(
                  requireNonNull(summary.target()), insert.partitionConstants()),
              listScans(insert.plan()));
      case PlannedStatement.WriteDirectory write ->
          new Branch(summary, Map.of(), listScans(write.plan()));
      default ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "REPLACE WHERE is not supported in INSERT clauses that may read each other's rows. Store the source in a table first");
    };
  }

  private static List<PlanNode.Scan> listScans(JobPlan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.findNodes(PlanNode.Scan.class).stream())
        .toList();
  }

  private static boolean scansPartition(PlanNode.Scan scan, Branch writer) {
    String target = requireNonNull(writer.summary.target());
    return (scan.table().equals(target)
            || scan.table()
                .equals(
                    SnapshotContext.formatVersionName(
                        target, new SnapshotSelector.Version("main"))))
        && PartitionPruner.createFilter(scan).test(writer.partitionValues);
  }

  private boolean scansFiles(PlanNode.Scan scan, Branch writer) {
    // See SnapshotContext.findFiles for the suffix.
    List<String> names =
        List.of(scan.table(), TableScope.formatPathName(scan.table().replaceFirst("\\$\\d+$", "")));
    return locks.stream()
        .filter(read -> names.contains(read.name()))
        .anyMatch(
            read ->
                locks.stream()
                    .anyMatch(
                        write ->
                            write.name().equals(writer.summary.target())
                                && mayListFiles(read, write, writer.summary.writeScope())));
  }

  /**
   * Returns whether {@code read} may list, under another name, the {@code rows} of {@code write}.
   */
  static boolean mayListFiles(LocationLock read, LocationLock write, RowScope rows) {
    return !read.name().equals(write.name())
        && read.findOverlap(write) instanceof LocationLock.Overlap overlap
        && overlap.otherRows().mayOverlap(rows);
  }
}
