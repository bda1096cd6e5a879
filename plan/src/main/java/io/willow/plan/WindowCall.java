package io.willow.plan;

import io.willow.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One window function.
 *
 * @param arguments the value column, and for LAG and LEAD an optional default column of its type
 * @param offset the constant argument of NTILE, LAG, LEAD and NTH_VALUE
 * @param aggregate set if {@code function} is {@link Function#AGGREGATE}
 */
public record WindowCall(
    Function function,
    List<Integer> arguments,
    long offset,
    @Nullable AggregateCall aggregate,
    boolean ignoreNulls,
    Frame frame,
    DataType type) {
  public enum Function {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  /** A ROWS frame if {@code rows}, and else a RANGE frame. */
  public record Frame(boolean rows, Bound start, Bound end) {}

  /**
   * One end of a frame.
   *
   * @param offset for PRECEDING and FOLLOWING under ROWS, the row count
   * @param column for PRECEDING and FOLLOWING under RANGE, the input column that holds each row's
   *     boundary value (its order key plus or minus the offset), in the type of the order key
   */
  public record Bound(BoundKind kind, long offset, int column) {}

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
