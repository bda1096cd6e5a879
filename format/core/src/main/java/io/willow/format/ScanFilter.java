package io.willow.format;

import io.willow.columnar.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The predicate of a scan, which the reader specializes for each row group. */
@FunctionalInterface
public interface ScanFilter {
  ScanFilter ALL_ROWS = _ -> new Residual(new BitSet(), batch -> batch);

  /**
   * The part of the predicate that statistics do not prove.
   *
   * @param columns the columns that {@code selector} reads; the others are decoded afterwards
   * @param selector narrows a batch's selection, possibly to no rows
   */
  record Residual(BitSet columns, UnaryOperator<Batch> selector) {}

  /** Returns null if no row with {@code statistics}, one per scanned column, can match. */
  @Nullable Residual bindStatistics(List<ColumnStatistics> statistics);
}
