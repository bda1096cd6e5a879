package io.willow.plan.file;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.node.PlanNode;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The table behind {@code range(n)}: the numbers {@code [0, rowCount)}, which no file stores. */
public record RangeTable(long rowCount) {
  public static final Field ID = new Field("id", DataType.BIGINT);

  /** No table in a catalog can have such a name. */
  private static final String NAME_PREFIX = "$range ";

  private static final long MIN_SPLIT_ROWS = 1 << 17;
  private static final int MAX_SPLIT_COUNT = 16_384;

  /** Returns the table of a {@link PlanNode.Scan#table}, unless that names another kind. */
  public static Optional<RangeTable> parseName(String name) {
    return name.startsWith(NAME_PREFIX)
        ? Optional.of(new RangeTable(Long.parseLong(name.substring(NAME_PREFIX.length()))))
        : Optional.empty();
  }

  public String getName() {
    return NAME_PREFIX + rowCount;
  }

  public ColumnProfile getProfile() {
    return new ColumnProfile((double) rowCount, 0, 0, rowCount - 1.0, Long.BYTES);
  }

  /** A split's offset and length count rows. */
  public Stream<ScanSplit> streamSplits() {
    long splitRows = Math.max(MIN_SPLIT_ROWS, Math.ceilDiv(rowCount, MAX_SPLIT_COUNT));
    DataFile file = new DataFile("", rowCount, "");
    return LongStream.iterate(0, offset -> offset < rowCount, offset -> offset + splitRows)
        .mapToObj(
            offset -> {
              long length = Math.min(splitRows, rowCount - offset);
              return new ScanSplit(
                  file,
                  new FileFormat.Range(),
                  offset,
                  length,
                  Map.of(),
                  length,
                  length * Long.BYTES,
                  0);
            });
  }
}
