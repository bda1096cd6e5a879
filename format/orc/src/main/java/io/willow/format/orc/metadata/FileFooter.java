package io.willow.format.orc.metadata;

import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.MalformedDataException;
import io.willow.format.orc.stream.ChunkReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.orc.OrcProto;

/** The types and stripes of a file. Not modified once it has been read. */
public final class FileFooter {
  private static final int MAX_STRIPE_COUNT = 100_000;

  /** Bounds the heap for the names and attributes of all types. */
  private static final int MAX_TYPE_BYTES = 2 << 20;

  /** Two strings, which writers truncate to 1 KB. Larger statistics are ignored. */
  private static final int MAX_STATISTICS_BYTES = 4 << 10;

  /** A task's positions have 40 bits for the row. */
  private static final long MAX_ROW_COUNT = 1L << 38;

  private static final List<String> ACID_FIELDS =
      List.of("operation", "originalTransaction", "bucket", "rowId", "currentTransaction", "row");

  private final PostScript postScript;
  private final List<Stripe> stripes = new ArrayList<>();
  private final List<OrcProto.ColumnStatistics> statistics = new ArrayList<>();
  private final OrcType root;
  private long rowCount;
  private long statedRowCount = -1;
  private long rowIndexStride;
  private long writerId;
  private long typeBytes;
  private boolean isProleptic;

  public FileFooter(PostScript postScript, ChunkReader chunks, boolean readsStatistics) {
    this.postScript = postScript;
    List<OrcProto.Type> types = new ArrayList<>();
    MessageReader.visitMessage(
        chunks.openStream(postScript.footer()),
        "footer",
        (number, field) -> {
          switch (number) {
            case OrcProto.Footer.STRIPES_FIELD_NUMBER ->
                addStripe(field.readMessage(OrcProto.StripeInformation.parser()));
            case OrcProto.Footer.TYPES_FIELD_NUMBER -> addType(types, field.readBytes());
            case OrcProto.Footer.STATISTICS_FIELD_NUMBER -> {
              if (readsStatistics && statistics.size() < OrcType.MAX_TYPE_COUNT) {
                statistics.add(readStatistics(field));
              }
            }
            case OrcProto.Footer.NUMBER_OF_ROWS_FIELD_NUMBER -> statedRowCount = field.readLong();
            case OrcProto.Footer.ROW_INDEX_STRIDE_FIELD_NUMBER -> rowIndexStride = field.readLong();
            case OrcProto.Footer.WRITER_FIELD_NUMBER -> writerId = field.readLong();
            case OrcProto.Footer.CALENDAR_FIELD_NUMBER ->
                isProleptic = field.readLong() == OrcProto.CalendarKind.PROLEPTIC_GREGORIAN_VALUE;
            // The plain streams of an encrypted column hold masked values.
            case OrcProto.Footer.ENCRYPTION_FIELD_NUMBER ->
                throw new MalformedDataException("encrypted ORC files are not supported");
            default -> {}
          }
        });
    root = OrcType.parseTree(types);
    if (root.kind() != OrcProto.Type.Kind.STRUCT) {
      throw new MalformedDataException("its rows are of type " + root.type() + ", not a struct");
    }
    if (root.getFieldNames().equals(ACID_FIELDS)) {
      throw new MalformedDataException("the files of transactional Hive tables are not supported");
    }
    if ((statedRowCount != -1 && statedRowCount != rowCount) || (types.isEmpty() && rowCount > 0)) {
      throw new MalformedDataException(
          "the footer has %d types and %d rows, but its stripes have %d rows"
              .formatted(types.size(), statedRowCount, rowCount));
    }
  }

  private void addType(List<OrcProto.Type> types, byte[] bytes) throws IOException {
    typeBytes += bytes.length;
    if (types.size() == OrcType.MAX_TYPE_COUNT || typeBytes > MAX_TYPE_BYTES) {
      throw new MalformedDataException(
          "its schema exceeds the limit of %d types or %d bytes"
              .formatted(OrcType.MAX_TYPE_COUNT, MAX_TYPE_BYTES));
    }
    types.add(OrcProto.Type.parseFrom(bytes));
  }

  private void addStripe(OrcProto.StripeInformation message) {
    if (stripes.size() == MAX_STRIPE_COUNT) {
      throw new MalformedDataException("it has more than " + MAX_STRIPE_COUNT + " stripes");
    }
    long limit = postScript.footer().start();
    long footerOffset = message.getOffset() + message.getIndexLength() + message.getDataLength();
    if (LongStream.of(
                message.getOffset(),
                message.getIndexLength(),
                message.getDataLength(),
                message.getFooterLength())
            .anyMatch(value -> value < 0 || value > limit)
        || footerOffset + message.getFooterLength() > limit
        || (!stripes.isEmpty() && message.getOffset() < stripes.getLast().footer().end())
        || message.getNumberOfRows() < 0
        || message.getNumberOfRows() > MAX_ROW_COUNT - rowCount) {
      throw new MalformedDataException(
          "stripe " + stripes.size() + " has an invalid position or row count");
    }
    rowCount += message.getNumberOfRows();
    stripes.add(
        new Stripe(
            stripes.size(),
            message.getOffset(),
            new Range(footerOffset, footerOffset + message.getFooterLength()),
            message.getNumberOfRows()));
  }

  static OrcProto.ColumnStatistics readStatistics(MessageReader field) throws IOException {
    return field.tryReadBytes(MAX_STATISTICS_BYTES) instanceof byte[] bytes
        ? OrcProto.ColumnStatistics.parseFrom(bytes)
        : OrcProto.ColumnStatistics.getDefaultInstance();
  }

  /** Returns for each of {@code selected}, which are consecutive, the statistics by column id. */
  public List<Map<Integer, OrcProto.ColumnStatistics>> readStripeStatistics(
      ChunkReader chunks, List<Stripe> selected, BitSet columnIds) {
    List<Map<Integer, OrcProto.ColumnStatistics>> result =
        Stream.<Map<Integer, OrcProto.ColumnStatistics>>generate(HashMap::new)
            .limit(selected.size())
            .toList();
    int[] stripeCount = {0};
    MessageReader.visitMessage(
        chunks.openStream(postScript.stripeStatistics()),
        "section of stripe statistics",
        (number, stripe) -> {
          if (number != OrcProto.Metadata.STRIPE_STATS_FIELD_NUMBER) {
            return;
          }
          int index = stripeCount[0]++ - selected.getFirst().index();
          if (index >= 0 && index < selected.size()) {
            readColumnStatistics(stripe, columnIds, result.get(index));
          }
        });
    // With another count, it is unknown which stripes they describe.
    if (stripeCount[0] != stripes.size()) {
      result.forEach(Map::clear);
    }
    return result;
  }

  private static void readColumnStatistics(
      MessageReader stripe, BitSet columnIds, Map<Integer, OrcProto.ColumnStatistics> target)
      throws IOException {
    int[] nextId = {0};
    stripe.visitNestedFields(
        (number, column) -> {
          if (number == OrcProto.StripeStatistics.COL_STATS_FIELD_NUMBER
              && columnIds.get(nextId[0]++)) {
            target.put(nextId[0] - 1, readStatistics(column));
          }
        });
  }

  /** Returns empty statistics if the file has none, or if they were not read. */
  public OrcProto.ColumnStatistics getStatistics(OrcType column) {
    return column.id() < statistics.size()
        ? statistics.get(column.id())
        : OrcProto.ColumnStatistics.getDefaultInstance();
  }

  public PostScript getPostScript() {
    return postScript;
  }

  public OrcType getRoot() {
    return root;
  }

  public List<Stripe> getStripes() {
    return stripes;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the rows of a row group; 0 if the file has no row index. */
  public int getRowIndexStride() {
    return Math.clamp(rowIndexStride, 0, Integer.MAX_VALUE);
  }

  /** Returns 0 for the Java library, 1 for the C++ library, and more for others. */
  public long getWriterId() {
    return writerId;
  }

  /** Returns false for the calendar of Hive and Spark, which is Julian before 1582-10-15. */
  public boolean isProleptic() {
    return isProleptic;
  }
}
