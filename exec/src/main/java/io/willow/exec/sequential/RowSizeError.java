package io.willow.exec.sequential;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.node.PlanNode;
import java.util.Locale;

/** Collects what is known about a row that fits no division of a task's memory, and reports it. */
final class RowSizeError {
  /** A row is in an operator three times; the fourth covers its slack and the neighbors' pages. */
  private static final int COPIES_PER_ROW = 4;

  /** Workers of every size can guarantee a task over half of their memory beyond this. */
  private static final long WORKER_OVERHEAD_BYTES = 128 << 20;

  private static final long WORKER_SIZE_STEP_BYTES = 256 << 20;

  private long rowBytes;
  private String subject = "";

  /** Records a row or value. The largest one is reported. */
  void addCandidate(long bytes, String description) {
    if (bytes > rowBytes && (!description.isEmpty() || bytes > rowBytes + rowBytes / 2)) {
      subject = description;
    }
    rowBytes = Math.max(rowBytes, bytes);
  }

  WillowException createException(String operator, long availableBytes) {
    long workerBytes =
        Math.ceilDiv(
                2 * Math.max(COPIES_PER_ROW * rowBytes, availableBytes) + WORKER_OVERHEAD_BYTES,
                WORKER_SIZE_STEP_BYTES)
            * WORKER_SIZE_STEP_BYTES;
    return new WillowException(
        ErrorCode.LIMIT_EXCEEDED,
        String.format(
            Locale.ROOT,
            "A row exceeds the row size limit in the %s operator: %s needs %.1f MB. This worker has %d MB for a row and the values"
                + " computed from it; a shuffled, sorted, joined or aggregated row may take a third of that. Select fewer or smaller values%s",
            operator,
            subject.isEmpty() ? "the row" : subject,
            rowBytes / (double) (1 << 20),
            availableBytes >> 20,
            rowBytes > ByteWriter.MAX_VALUE_BYTES
                ? ": no worker holds a row above " + (ByteWriter.MAX_VALUE_BYTES >> 20) + " MB"
                : ", or use --worker-memory " + (workerBytes >> 20) + "m"));
  }

  /** Names a column of {@code node} as closely as the stage's plan allows. */
  static String describeColumn(PlanNode node, int column) {
    return switch (node) {
      case PlanNode.Scan scan -> "column " + scan.columns().get(column).name();
      case PlanNode.SortedAggregate aggregate when column >= aggregate.keys().size() ->
          aggregate.labels().get(column - aggregate.keys().size());
      case PlanNode.Project project
          when project.expressions().get(column) instanceof ColumnReference source ->
          describeColumn(project.input(), source.index());
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Union _ ->
          describeColumn(node.inputs().getFirst(), column);
      case PlanNode.Window window when column < window.input().types().size() ->
          describeColumn(window.input(), column);
      default -> "a column of type " + node.types().get(column);
    };
  }
}
