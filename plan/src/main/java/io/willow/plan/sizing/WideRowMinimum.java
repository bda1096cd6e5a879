package io.willow.plan.sizing;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A lower bound, from the footers of files, on the memory that a stage needs for its widest row. It
 * is 0 wherever an operator may drop or shorten rows, so that admission refuses no job that could
 * run.
 */
public final class WideRowMinimum {
  /** A shuffled row is in its batch, in the writer's buffer and in an encoded block at once. */
  private static final int SHUFFLE_COPY_COUNT = 3;

  private WideRowMinimum() {}

  public static long getTaskBytes(Stage stage, Function<PlanNode.Scan, List<ScanSplit>> splits) {
    long shuffleBytes =
        switch (stage.output()) {
          case StageOutput.Hash _, StageOutput.Range _, StageOutput.Single _ ->
              SHUFFLE_COPY_COUNT * computeRowBytes(stage.root(), splits);
          case StageOutput.Table _, StageOutput.Result _ -> 0;
        };
    return Math.max(shuffleBytes, computeDecodedBytes(stage.root(), splits));
  }

  /** Returns 0 if the row count is an estimate. */
  public static long getMeanRowBytes(ScanSplit split) {
    return !split.format().hasMeasuredSplits() || split.estimatedRowCount() == 0
        ? 0
        : split.estimatedBytes() / split.estimatedRowCount();
  }

  /** Returns the size of a row that a scan must decode, whatever happens to it afterwards. */
  private static long computeDecodedBytes(
      PlanNode node, Function<PlanNode.Scan, List<ScanSplit>> splits) {
    return switch (node) {
      case PlanNode.Scan scan ->
          scan.filters().isEmpty()
              ? splits.apply(scan).stream()
                  .mapToLong(WideRowMinimum::getMeanRowBytes)
                  .max()
                  .orElse(0)
              : 0;
      // These may stop a scan, or give it a filter.
      case PlanNode.Limit _, PlanNode.TopN _, PlanNode.Join _, PlanNode.BloomFilter _ -> 0;
      default ->
          node.inputs().stream()
              .mapToLong(input -> computeDecodedBytes(input, splits))
              .max()
              .orElse(0);
    };
  }

  private static long computeRowBytes(
      PlanNode node, Function<PlanNode.Scan, List<ScanSplit>> splits) {
    return switch (node) {
      case PlanNode.Scan scan when scan.filters().isEmpty() ->
          computeMeanRowBytes(splits.apply(scan));
      case PlanNode.Project project
          when keepsAllStrings(
              project,
              column ->
                  project
                      .expressions()
                      .contains(
                          new Expression.ColumnReference(
                              column, project.input().types().get(column)))) ->
          computeRowBytes(project.input(), splits);
      case PlanNode.Aggregate aggregate
          when keepsAllStrings(aggregate, aggregate.keys()::contains) ->
          computeRowBytes(aggregate.input(), splits);
      default -> 0;
    };
  }

  private static boolean keepsAllStrings(PlanNode.Unary node, IntPredicate keepsColumn) {
    List<DataType> types = node.input().types();
    return IntStream.range(0, types.size())
        .filter(column -> types.get(column).physicalType() == PhysicalType.VIEW)
        .allMatch(keepsColumn);
  }

  /**
   * A single row group's mean could be too high, because its dictionaries may have unused values.
   */
  private static long computeMeanRowBytes(List<ScanSplit> splits) {
    long rowCount = splits.stream().mapToLong(ScanSplit::estimatedRowCount).sum();
    return rowCount == 0 || !splits.getFirst().format().hasMeasuredSplits()
        ? 0
        : splits.stream().mapToLong(ScanSplit::estimatedBytes).sum() / rowCount;
  }
}
