package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PlanNode;
import io.willow.spi.PartitionField;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableSnapshot;
import io.willow.sql.PlannedStatement;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.analysis.StatementAnalyzer;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.script.MultiInserts;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a multi-insert, before its first commit, if the plan of a branch scans a partition that
 * an earlier branch writes.
 *
 * @param locks the locations of the inputs and targets of all branches
 */
record BranchCheck(SnapshotContext context, List<LocationLock> locks) {
  private record Branch(
      StatementSummary summary, Map<String, String> partitionValues, List<PlanNode.Scan> scans) {
    boolean isDirectoryWrite() {
      return !summary.targetFiles().equals(TargetFiles.OF_INSERT);
    }
  }

  /** {@code sql} is the text of any job; only some have later branches. */
  void checkLaterBranches(String sql) {
    List<Branch> writers = new ArrayList<>();
    for (ParsedStatement clause : MultiInserts.parseCheckedClauses(sql, context.getParameters())) {
      Branch reader = planBranch(clause);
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

  private Branch planBranch(ParsedStatement clause) {
    StatementSummary summary =
        StatementAnalyzer.summarizeStatement(clause.statement(), clause.session(), List.of());
    return switch (SqlPlanner.planStatement(clause.statement(), clause.session(), context)) {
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
        && PartitionPruner.mayReturnRows(scan, writer.partitionValues);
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
                                && read.mayListFiles(write, writer.summary.writeScope())
                                && scansSubdirectory(scan, listSegments(read, write), writer)
                                && writesSubdirectory(writer, listSegments(write, read))));
  }

  /** Returns the segments of {@code inner} below the depth of {@code outer}, up to any pattern. */
  private static List<String> listSegments(LocationLock outer, LocationLock inner) {
    // Braces can contain slashes.
    return outer.location().contains("{") || inner.location().contains("{")
        ? List.of()
        : Stream.of(inner.location().split("/"))
            .skip(outer.location().split("/").length)
            .takeWhile(segment -> segment.matches("[\\w.=-]++"))
            .toList();
  }

  private boolean scansSubdirectory(PlanNode.Scan scan, List<String> segments, Branch writer) {
    TableSnapshot.Metadata table = context.getMetadata(scan.table());
    boolean mayBeRecursive =
        table.isAttached()
            || "textfile".equals(table.directoryFormat())
            || (table.directoryFormat() instanceof String format
                && context.readsHiveSubdirectories(format))
            || ((segments.stream().anyMatch(segment -> segment.contains("="))
                    || listsPlainSubdirectories(scan.table(), table))
                && context.mayReadPartitionSubdirectories(scan.table()))
            || hasProperty(table, "recursiveFileLookup");
    if (writer.isDirectoryWrite()
        && !mayBeRecursive
        && segments.stream().anyMatch(segment -> !segment.contains("="))
        && !segments.getLast().contains("=")) {
      return false;
    }
    return PartitionPruner.createFilter(scan).test(parsePartition(scan.table(), segments));
  }

  /**
   * Each job infers the partitions of a path, and fails if a plain subdirectory is beside them.
   * With {@code basePath}, the location itself may be a partition.
   */
  private static boolean listsPlainSubdirectories(String name, TableSnapshot.Metadata table) {
    return !table.partitionFields().isEmpty()
        && (name.contains("/") || hasProperty(table, "basePath"));
  }

  private static boolean hasProperty(TableSnapshot.Metadata table, String key) {
    return table.properties().keySet().stream().anyMatch(key::equalsIgnoreCase);
  }

  private boolean writesSubdirectory(Branch writer, List<String> segments) {
    if (segments.isEmpty() || writer.isDirectoryWrite()) {
      return true;
    }
    if (!segments.getFirst().contains("=")) {
      // With a further location, the parent may be a partition, whose overwrite deletes
      // subdirectories.
      return !writer.summary.keepsRows()
          && (writer.partitionValues.isEmpty()
              || locks.stream()
                      .filter(lock -> lock.name().equals(writer.summary.target()))
                      .map(LocationLock::location)
                      .distinct()
                      .count()
                  > 1);
    }
    return parsePartition(requireNonNull(writer.summary.target()), segments).entrySet().stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .equals(writer.partitionValues.getOrDefault(entry.getKey(), entry.getValue())));
  }

  /**
   * Returns the values that the directories {@code segments} certainly give the partition columns.
   */
  private Map<String, String> parsePartition(String table, List<String> segments) {
    Map<String, @Nullable String> values = new HashMap<>();
    for (String column :
        PartitionField.listIdentityColumns(context.getMetadata(table).partitionFields())) {
      segments.stream()
          .filter(segment -> segment.startsWith(column + "="))
          .findFirst()
          .ifPresent(segment -> values.put(column, segment.substring(column.length() + 1)));
    }
    try {
      return context.normalizePartition(table, values);
    } catch (WillowException otherType) {
      return Map.of();
    }
  }
}
