package io.willow.format.orc.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.MalformedDataException;
import io.willow.format.orc.stream.ChunkReader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.orc.OrcProto;

/** The streams and encodings of some columns of a stripe. Not modified once it has been read. */
public final class StripeFooter {
  private record StreamKey(int columnId, OrcProto.Stream.Kind kind) {}

  private final Stripe stripe;
  private final Map<StreamKey, Range> streams = new HashMap<>();
  private final Map<Integer, OrcProto.ColumnEncoding> encodings = new HashMap<>();
  private String writerZone = "";
  private long streamOffset;
  private int encodingCount;

  public StripeFooter(Stripe stripe, ChunkReader chunks, BitSet columnIds) {
    this.stripe = stripe;
    streamOffset = stripe.offset();
    MessageReader.visitMessage(
        chunks.openStream(stripe.footer()),
        "footer of stripe " + stripe.index(),
        (number, field) -> {
          switch (number) {
            case OrcProto.StripeFooter.STREAMS_FIELD_NUMBER ->
                addStream(field.readMessage(OrcProto.Stream.parser()), columnIds);
            case OrcProto.StripeFooter.COLUMNS_FIELD_NUMBER -> {
              if (columnIds.get(encodingCount)) {
                encodings.put(encodingCount, field.readMessage(OrcProto.ColumnEncoding.parser()));
              }
              encodingCount++;
            }
            case OrcProto.StripeFooter.WRITER_TIMEZONE_FIELD_NUMBER ->
                writerZone = new String(field.readBytes(), UTF_8);
            default -> {}
          }
        });
  }

  private void addStream(OrcProto.Stream stream, BitSet columnIds) {
    long length = stream.getLength();
    if (length < 0 || length > stripe.footer().start() - streamOffset || stream.getColumn() < 0) {
      throw new MalformedDataException(
          "a stream of stripe " + stripe.index() + " lies outside of it");
    }
    if (columnIds.get(stream.getColumn())
        && length > 0
        && !stream.getUnknownFields().hasField(OrcProto.Stream.KIND_FIELD_NUMBER)) {
      streams.put(
          new StreamKey(stream.getColumn(), stream.getKind()),
          new Range(streamOffset, streamOffset + length));
    }
    streamOffset += length;
  }

  public boolean hasStream(OrcType column, OrcProto.Stream.Kind kind) {
    return streams.containsKey(new StreamKey(column.id(), kind));
  }

  /** A column without values may lack its streams, so a missing one is empty. */
  public Range getStream(OrcType column, OrcProto.Stream.Kind kind) {
    return streams.getOrDefault(
        new StreamKey(column.id(), kind), new Range(stripe.offset(), stripe.offset()));
  }

  /** Returns the streams that a scan may read. */
  public List<Range> listStreams() {
    return streams.entrySet().stream()
        .filter(entry -> entry.getKey().kind.getNumber() <= OrcProto.Stream.Kind.ROW_INDEX_VALUE)
        .map(Map.Entry::getValue)
        .toList();
  }

  public OrcProto.ColumnEncoding getEncoding(OrcType column) {
    OrcProto.ColumnEncoding encoding = encodings.get(column.id());
    if (encoding == null
        || encoding.getUnknownFields().hasField(OrcProto.ColumnEncoding.KIND_FIELD_NUMBER)) {
      throw new MalformedDataException(
          "stripe %d has no known encoding for column %d".formatted(stripe.index(), column.id()));
    }
    return encoding;
  }

  /** Returns the empty string if the writer has not stated its time zone. */
  public String getWriterZone() {
    return writerZone;
  }
}
