package io.willow.exec.range;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.StageResources;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.SortMinimums;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A join whose residual has {@linkplain JoinInequality inequalities}. It counts the build rows per
 * key. If keys have few rows it is a hash join, and otherwise a {@link SortedRangeJoin}, whose time
 * does not grow with the pairs that the inequalities reject.
 *
 * @param sharedChoice set if the build input is a broadcast, which can be produced repeatedly
 * @param hashJoin creates the hash join of {@code probe} with a given build input
 */
public record RangeJoinOperator(
    OperatorContext context,
    Operator probe,
    Operator build,
    PlanNode.Join node,
    @Nullable SharedChoice sharedChoice,
    UnaryOperator<Operator> hashJoin)
    implements Operator {

  /** Sorting a probe row costs about as much as testing this many pairs. */
  private static final int MIN_ROWS_PER_KEY = 32;

  /** The choice for a broadcast, which all tasks of a stage would make alike. */
  public static final class SharedChoice implements StageResources.Resource {
    private volatile @Nullable Boolean hasLargeKeys;

    @Override
    public void close() {}
  }

  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    hashJoin.apply(build).addRuntimeFilter(filter);
  }

  @Override
  public void produce(BatchSink sink) {
    long rowPageBytes =
        new SortMinimums(context.getPageBytes(), context.maxRowBytes()).getRowPageBytes();
    try (Reservation reservation = context.task().newReservation("range join", 2 * rowPageBytes);
        BufferedRows buildRows = new BufferedRows(context, reservation, node.build().types())) {
      Boolean hasLargeKeys = sharedChoice == null ? null : sharedChoice.hasLargeKeys;
      if (hasLargeKeys == null) {
        hasLargeKeys =
            estimateRowsPerKey(sharedChoice == null ? buildRows::appendBatch : _ -> {})
                >= MIN_ROWS_PER_KEY;
      }
      buildRows.finishWriting();
      if (sharedChoice != null) {
        sharedChoice.hasLargeKeys = hasLargeKeys;
      }
      Operator rows = sharedChoice == null ? buildRows : build;
      if (hasLargeKeys) {
        new SortedRangeJoin(context, reservation, node, sink).run(probe, rows);
      } else {
        hashJoin.apply(rows).produce(sink);
      }
    }
  }

  /**
   * Returns the mean, over the build rows, of the size of the row's key. The second moment of the
   * keys is that of their hash buckets, less what chance collisions add.
   */
  private double estimateRowsPerKey(BatchSink copy) {
    Scratch scratch = context.getScratch();
    int[] keys = node.buildKeys().stream().mapToInt(Integer::intValue).toArray();
    long[] bucketCounts = new long[512];
    build.produce(
        batch -> {
          copy.push(batch);
          long mark = scratch.mark();
          Batch rows = batch;
          for (int key = 0; key < keys.length; key++) {
            rows =
                node.nullSafeKeys().get(key)
                    ? rows
                    : Vectors.selectNonNull(rows.column(keys[key]), rows, scratch);
          }
          long hashes = LongArrays.allocate(rows.rowCount(), scratch);
          Hashing.hashColumns(rows, keys, hashes, scratch);
          for (int index = 0; index < rows.rowCount(); index++) {
            // The task's keys agree in the bits that chose their partition.
            bucketCounts[
                (int) Hashing.hashLong(LongArrays.get(hashes, index))
                    & (bucketCounts.length - 1)]++;
          }
          scratch.release(mark);
        });
    double rowCount = Math.max(1, Arrays.stream(bucketCounts).sum());
    return Arrays.stream(bucketCounts).mapToDouble(count -> (double) count * count).sum() / rowCount
        - rowCount / bucketCounts.length;
  }
}
