package io.willow.plan.sizing;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.row.PagedLongs;
import io.willow.columnar.row.RowLayout;
import io.willow.memory.Page;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.PlanNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The minimum reservation of a window operator, which is all that it ever pins: one page for each
 * buffer cursor and for each retained row.
 */
public record WindowMinimums(int pageBytes, long maxRowBytes, long maxValueBytes) {
  /** Bounds the fixed-size state of any aggregate. */
  private static final int MAX_STATE_BYTES = 16 << 10;

  public WindowMinimums(int pageBytes, long maxRowBytes) {
    this(pageBytes, maxRowBytes, maxRowBytes);
  }

  public long getWindowBytes(PlanNode.Window node) {
    List<DataType> types = node.input().types();
    long bytes = getPageBytes(node.partitionKeys().stream().map(types::get).toList());
    if (node.calls().stream().anyMatch(WindowCall::usesPeers)) {
      bytes += getPageBytes(node.orderKeys().stream().map(key -> types.get(key.column())).toList());
    }
    if (!node.calls().stream().allMatch(WindowCall::isStreaming)) {
      // The rows, the partition ends and the peer group ends.
      bytes += getPageBytes(types) + 2L * pageBytes;
    }
    return bytes
        + node.calls().stream().mapToLong(this::getCallBytes).sum()
        + getSeparateBytes(node);
  }

  /** Returns whether {@code call} is a percentile whose values sort as 64-bit integers. */
  public static boolean isRankedPercentile(AggregateCall call) {
    return switch (call.function()) {
      case MEDIAN, PERCENTILE, PERCENTILE_APPROX ->
          call.type().physicalType().byteWidth() <= Long.BYTES;
      default -> false;
    };
  }

  /**
   * Returns the part of the minimum that has its own reservations: three paged arrays for each
   * percentile, and two sorts, which the calls use one after another.
   */
  public long getSeparateBytes(PlanNode.Window node) {
    long narrowSortBytes =
        new SortMinimums(pageBytes, MemoryMinimums.DEFAULT_MAX_ROW_BYTES).getSortBytes();
    long sortBytes = 0;
    long arrayBytes = 0;
    for (AggregateCall call :
        node.calls().stream().flatMap(call -> Stream.ofNullable(call.aggregate())).toList()) {
      if (isRankedPercentile(call) || call.function() == AggregateFunction.COUNT_DISTINCT) {
        boolean sortsStrings =
            call.getArgumentTypes().getFirst().physicalType() == PhysicalType.VIEW;
        sortBytes =
            Math.max(
                sortBytes,
                narrowSortBytes
                    + (sortsStrings
                        ? new SortMinimums(pageBytes, maxRowBytes).getSortBytes()
                        : narrowSortBytes));
        arrayBytes += isRankedPercentile(call) ? 3L * PagedLongs.MIN_PAGE_COUNT * pageBytes : 0;
      }
    }
    return sortBytes + arrayBytes;
  }

  /** Covers a cursor over the table's keys and one over its rows. */
  public long getLookupBytes(PlanNode.SortedLookup node) {
    return pageBytes + getPageBytes(node.table().types());
  }

  /** Covers two copies of a key, the page that all collections share, and each other state. */
  public long getSortedAggregateBytes(PlanNode.SortedAggregate node) {
    long bytes = 2 * getPageBytes(node.types().subList(0, node.keys().size())) + pageBytes;
    for (AggregateCall call : node.calls()) {
      if (!call.function().isCollection()) {
        boolean holdsValues =
            call.type().physicalType() == PhysicalType.VIEW
                || call.getArgumentTypes().stream()
                    .anyMatch(type -> type.physicalType() == PhysicalType.VIEW);
        // The encoding of a value takes up to twice its size.
        bytes += holdsValues ? 2 * getPageBytes(call.getArgumentTypes()) : MAX_STATE_BYTES;
      }
    }
    return bytes;
  }

  private long getCallBytes(WindowCall call) {
    if (call.isStreaming()) {
      return Page.MIN_BYTES;
    }
    long valueBytes =
        getPageBytes(List.of(call.type())) + (call.ignoreNulls() ? 2L * pageBytes : 0);
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, NTILE -> 0;
      case LAG, LEAD -> valueBytes;
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> valueBytes + getFrameBytes(call.frame());
      case AGGREGATE ->
          getAggregateBytes(Objects.requireNonNull(call.aggregate())) + getFrameBytes(call.frame());
    };
  }

  /** Covers the arguments, the running state and a cursor over buffered states. */
  private long getAggregateBytes(AggregateCall aggregate) {
    long argumentBytes = getPageBytes(aggregate.getArgumentTypes());
    if (isRankedPercentile(aggregate)) {
      // Three cursors over the keys, and the keys of a small frame.
      return 3L * pageBytes + MAX_STATE_BYTES;
    }
    if (aggregate.function() == AggregateFunction.COUNT_DISTINCT) {
      // The values, the previous value, and a cursor at each end of the frame.
      return 2 * getPageBytes(List.of(aggregate.getArgumentTypes().getFirst(), DataType.BIGINT))
          + 2L * pageBytes;
    }
    return argumentBytes
        + 2
            * Math.max(
                MAX_STATE_BYTES, Math.max(argumentBytes, getPageBytes(List.of(aggregate.type()))));
  }

  private long getFrameBytes(WindowCall.Frame frame) {
    return !frame.rows() && (frame.start().hasOffset() || frame.end().hasOffset())
        ? 2L * pageBytes
        : 0;
  }

  /** Returns the size of a page that holds any row of {@code types}. */
  private long getPageBytes(List<DataType> types) {
    RowLayout layout = new RowLayout(types);
    long stringCount =
        types.stream().filter(type -> type.physicalType() == PhysicalType.VIEW).count();
    long rowBytes = layout.getFixedBytes() + stringCount * maxValueBytes;
    return Page.roundUpSize(
        Math.max(pageBytes, stringCount == 0 ? rowBytes : Math.min(rowBytes, maxRowBytes)));
  }
}
