package io.willow.format.orc.read;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.LegacyCalendar;
import io.willow.columnar.PhysicalType;
import io.willow.format.MalformedDataException;
import io.willow.format.Rebasing;
import io.willow.format.ValueConversions;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.orc.metadata.OrcType;
import io.willow.format.orc.metadata.RowIndex;
import io.willow.format.orc.metadata.StripeFooter;
import io.willow.format.orc.stream.BitDecoder;
import io.willow.format.orc.stream.ByteDecoder;
import io.willow.format.orc.stream.ChunkReader;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.format.orc.stream.Positions;
import io.willow.plan.sizing.FileMinimums;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** Builds the readers of a stripe's columns, which share one decompressor. */
final class ReaderFactory {
  /** The bytes of all leaves of a nested column in one batch. */
  private static final int NESTED_BATCH_BYTES = 48 << 10;

  private final OrcStripe stripe;
  private final StripeFooter footer;
  private final BufferAllocator allocator;
  private final @Nullable PagedBytes dictionaryStorage;
  private final ChunkReader chunks;

  ReaderFactory(
      OrcStripe stripe, BufferAllocator allocator, @Nullable PagedBytes dictionaryStorage) {
    this.stripe = stripe;
    this.allocator = allocator;
    this.dictionaryStorage = dictionaryStorage;
    footer = stripe.footer();
    chunks = stripe.fileFooter().getPostScript().openChunks(stripe.file(), allocator);
  }

  /** Returns a reader of the last node of {@code path} that is NULL wherever an earlier one is. */
  NodeReader openPath(List<OrcType> path, DataType type) {
    int maxBytes =
        type.isNested()
            ? NESTED_BATCH_BYTES / Math.max(1, FileMinimums.countLeaves(List.of(type)))
            : Integer.MAX_VALUE;
    NodeReader reader = openNode(path.getLast(), type, maxBytes);
    for (OrcType parent : path.subList(0, path.size() - 1).reversed()) {
      if (footer.hasStream(parent, OrcProto.Stream.Kind.PRESENT)) {
        reader = addNulls(parent, type, new NestedValues.OneField(reader), Batch.MAX_ROWS);
      }
    }
    return reader;
  }

  /** {@code maxBytes} bounds the size of each leaf's values in one step. */
  private NodeReader openNode(OrcType node, DataType type, int maxBytes) {
    int maxCount = Math.clamp(maxBytes / (type.physicalType().byteWidth() + 1), 1, Batch.MAX_ROWS);
    return addNulls(node, type, openValues(node, type, maxBytes), maxCount);
  }

  private NodeReader addNulls(OrcType node, DataType type, ValueReader values, int maxCount) {
    OrcStream index = openStream(node, OrcProto.Stream.Kind.ROW_INDEX);
    return new NodeReader(
        type,
        footer.hasStream(node, OrcProto.Stream.Kind.PRESENT)
            ? new BitDecoder(openBytes(node, OrcProto.Stream.Kind.PRESENT))
            : null,
        values,
        rowGroup -> new Positions(() -> RowIndex.readPositions(index, rowGroup)),
        maxCount);
  }

  private ValueReader openValues(OrcType node, DataType type, int maxBytes) {
    OrcProto.Stream.Kind data = OrcProto.Stream.Kind.DATA;
    DataType fileType = node.type();
    if (fileType.equals(DataType.BINARY) && !type.equals(fileType)) {
      // Spark would return hexadecimal text instead of the bytes.
      throw new MalformedDataException("a BINARY column cannot be read as " + type);
    }
    ValueReader values =
        switch (node.kind()) {
          case BOOLEAN -> new FixedWidthValues.Booleans(new BitDecoder(openBytes(node, data)));
          case BYTE -> new FixedWidthValues.Bytes(openBytes(node, data));
          case SHORT, INT, LONG ->
              new FixedWidthValues.Integers(fileType, openIntegers(node, data, true));
          case DATE -> {
            ValueReader days =
                new FixedWidthValues.Integers(fileType, openIntegers(node, data, true));
            yield stripe.fileFooter().isProleptic()
                ? days
                : new FixedWidthValues.LegacyDates(days, new LegacyCalendar(ZoneOffset.UTC));
          }
          case FLOAT, DOUBLE -> new FixedWidthValues.Floats(fileType, openStream(node, data));
          case DECIMAL ->
              new DecimalValues(
                  fileType,
                  openStream(node, data),
                  openIntegers(node, OrcProto.Stream.Kind.SECONDARY, true));
          case TIMESTAMP, TIMESTAMP_INSTANT -> openTimestamps(node, type);
          case STRING, VARCHAR, CHAR, BINARY -> openStrings(node, type, maxBytes);
          case STRUCT -> openStruct(node, type, maxBytes);
          case LIST, MAP ->
              new NestedValues.Repeated(
                  type,
                  openIntegers(node, OrcProto.Stream.Kind.LENGTH, false),
                  IntStream.range(0, node.children().size())
                      .mapToObj(
                          index ->
                              openNode(node.children().get(index), type.childType(index), maxBytes))
                      .toList(),
                  new NestedValues.Output(allocator.newBuffer()),
                  stripe.context().task());
          case UNION, GEOMETRY, GEOGRAPHY ->
              throw new MalformedDataException("the type " + fileType + " is not supported");
        };
    return type.physicalType() == PhysicalType.VIEW || type.equals(fileType)
        ? values
        : new FixedWidthValues.Widened(
            values, type, ValueConversions.selectWideningStep(fileType, type));
  }

  private ValueReader openStruct(OrcType node, DataType type, int maxBytes) {
    List<@Nullable NodeReader> fields = new ArrayList<>();
    for (Field field : type.children()) {
      int index = stripe.sources().findField(node, field.name());
      fields.add(index < 0 ? null : openNode(node.children().get(index), field.type(), maxBytes));
    }
    return new NestedValues.Structs(type, fields, new NestedValues.Output(allocator.newBuffer()));
  }

  private ValueReader openTimestamps(OrcType node, DataType type) {
    boolean isInstant = node.kind() == OrcProto.Type.Kind.TIMESTAMP_INSTANT;
    ZoneId zone = stripe.sources().getZone();
    return new TimestampValues(
        openIntegers(node, OrcProto.Stream.Kind.DATA, true),
        openIntegers(node, OrcProto.Stream.Kind.SECONDARY, false),
        isInstant
            ? ZoneOffset.UTC
            : footer.getWriterZone().isEmpty() ? zone : Rebasing.parseZone(footer.getWriterZone()),
        isInstant || type.equals(DataType.TIMESTAMP_NTZ) ? ZoneOffset.UTC : zone,
        stripe.fileFooter().isProleptic());
  }

  private ValueReader openStrings(OrcType node, DataType type, int maxBytes) {
    OrcProto.ColumnEncoding encoding = footer.getEncoding(node);
    IntegerDecoder lengths = openIntegers(node, OrcProto.Stream.Kind.LENGTH, false);
    boolean isPadded = node.kind() == OrcProto.Type.Kind.CHAR;
    return switch (encoding.getKind()) {
      case DIRECT, DIRECT_V2 ->
          new StringValues(
              type, openStream(node, OrcProto.Stream.Kind.DATA), lengths, isPadded, maxBytes);
      case DICTIONARY, DICTIONARY_V2 ->
          new DictionaryValues(
              new DictionaryValues.Source(
                  type,
                  encoding.getDictionarySize(),
                  openStream(node, OrcProto.Stream.Kind.DICTIONARY_DATA),
                  lengths,
                  isPadded),
              openIntegers(node, OrcProto.Stream.Kind.DATA, false),
              allocator,
              dictionaryStorage,
              stripe.context().task(),
              maxBytes);
    };
  }

  private OrcStream openStream(OrcType node, OrcProto.Stream.Kind kind) {
    return chunks.openStream(footer.getStream(node, kind));
  }

  private ByteDecoder openBytes(OrcType node, OrcProto.Stream.Kind kind) {
    return new ByteDecoder(openStream(node, kind), allocator.newBuffer());
  }

  private IntegerDecoder openIntegers(OrcType node, OrcProto.Stream.Kind kind, boolean isSigned) {
    OrcProto.ColumnEncoding.Kind encoding = footer.getEncoding(node).getKind();
    boolean isVersion2 =
        encoding == OrcProto.ColumnEncoding.Kind.DIRECT_V2
            || encoding == OrcProto.ColumnEncoding.Kind.DICTIONARY_V2;
    return new IntegerDecoder(openStream(node, kind), allocator.newBuffer(), isSigned, isVersion2);
  }
}
