package io.willow.format.orc.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.format.WriteContext;
import io.willow.format.buffer.FileSink;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.codec.CompressingWriter;
import io.willow.format.orc.metadata.PostScript;
import io.willow.format.orc.metadata.Timestamps;
import io.willow.memory.Page;
import io.willow.plan.file.TableTarget;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.orc.OrcProto;

/**
 * Writes a task's rows to a sequence of ORC files. Each batch is encoded into spillable pages at
 * once, and a stripe is compressed when it is complete, so no memory is pinned per column.
 */
public final class OrcWriter extends CompressingWriter {
  /** Hive's name for the option {@code compression}. */
  public static final String CODEC_OPTION = "orc.compress";

  private static final int ROW_GROUP_ROWS = 10_000;
  private static final int MAX_STRIPE_ROWS = 50 * ROW_GROUP_ROWS;
  private static final int MAX_STRIPE_BYTES = 32 << 20;

  /** The partly filled pages of all streams take about this much. */
  private static final int PARTIAL_PAGE_BYTES = 8 << 20;

  /** The Java writer's version with all corrections of the statistics. */
  private static final int WRITER_VERSION = 9;

  /** The messages of one stripe, and the table of the LZO compressor. */
  private static final int HEAP_BYTES = 256 << 10;

  private final OrcProto.CompressionKind codec;
  private final List<OrcProto.Type> types;
  private final ValueEncoder encoder;
  private final List<ColumnWriter> nodes = new ArrayList<>();
  private final List<OrcProto.StripeInformation> stripes = new ArrayList<>();

  // Compressed sections, until their turn in the file has come.
  private final PagedBytes indexSection;
  private final PagedBytes dataSection;

  private final PagedBytes stripeStatistics;
  private final PagedBytes message;
  private int stripeRowCount;

  public OrcWriter(WriteContext context) {
    OrcProto.CompressionKind kind = getCodec(context.options());
    List<OrcProto.Type> messages = FileTypes.convertSchema(context.columns());
    ValueEncoder values =
        new ValueEncoder(Timestamps.getZone(context.options()), context.task().scratch());
    super(context, PostScript.toBlockCodec(kind));
    codec = kind;
    types = messages;
    encoder = values;
    int pageBytes =
        Math.clamp(
            Integer.highestOneBit(PARTIAL_PAGE_BYTES / (4 * types.size())),
            Page.MIN_BYTES,
            task.pageBytes());
    var _ =
        new ColumnWriter(
            DataType.struct(context.columns().fields()),
            types,
            encoder,
            () -> new PagedBytes(reservation, pageBytes),
            nodes);
    indexSection = new PagedBytes(reservation, task.pageBytes());
    dataSection = new PagedBytes(reservation, task.pageBytes());
    stripeStatistics = new PagedBytes(reservation, task.pageBytes());
    message = new PagedBytes(reservation, task.pageBytes());
  }

  /** The coordinator decides the zone, so that every task has the same one. */
  public static TableTarget.Encoding createEncoding(FileOptions options, Schema columns) {
    var _ = FileTypes.convertSchema(columns);
    return new TableTarget.Encoding(
        Map.of(
            FileOptions.FORMAT,
            options.getFormat(),
            CODEC_OPTION,
            getCodec(options).name(),
            Timestamps.ZONE_OPTION,
            Timestamps.getZone(options).getId()),
        HEAP_BYTES);
  }

  private static OrcProto.CompressionKind getCodec(FileOptions options) {
    String name = options.get("compression").or(() -> options.get(CODEC_OPTION)).orElse("zstd");
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "none", "uncompressed" -> OrcProto.CompressionKind.NONE;
      case "zlib", "snappy", "lzo", "lz4", "zstd" ->
          OrcProto.CompressionKind.valueOf(name.toUpperCase(Locale.ROOT));
      default ->
          throw FileOptions.newOptionError(
              "compression", name, "ORC is written with none, zlib, snappy, lzo, lz4 or zstd");
    };
  }

  public static String getSuffix(FileOptions options) {
    OrcProto.CompressionKind codec = getCodec(options);
    return codec == OrcProto.CompressionKind.NONE
        ? ".orc"
        : "." + codec.name().toLowerCase(Locale.ROOT) + ".orc";
  }

  /** Returns a complete file without rows. Needs no pool. */
  public static byte[] encodeEmptyFile(Schema columns) {
    List<OrcProto.Type> types = FileTypes.convertSchema(columns);
    byte[] footer =
        createFooter(types, List.of(), PostScript.MAGIC.length())
            .addAllStatistics(types.stream().map(type -> new Statistics().toMessage(type)).toList())
            .build()
            .toByteArray();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(PostScript.MAGIC.getBytes(UTF_8));
    bytes.writeBytes(footer);
    bytes.writeBytes(encodePostScript(OrcProto.CompressionKind.NONE, 0, footer.length));
    return bytes.toByteArray();
  }

  @Override
  protected void writeHeader(FileSink sink) {
    sink.write(PostScript.MAGIC.getBytes(UTF_8));
  }

  @Override
  protected void writeRows(Batch batch, FileSink sink) {
    for (int start = 0; start < batch.rowCount(); ) {
      if (stripeRowCount % ROW_GROUP_ROWS == 0) {
        nodes.forEach(ColumnWriter::startRowGroup);
      }
      int count =
          Math.min(batch.rowCount() - start, ROW_GROUP_ROWS - stripeRowCount % ROW_GROUP_ROWS);
      nodes.getFirst().writeBatch(batch.slice(start, count), task);
      start += count;
      stripeRowCount += count;
      if (stripeRowCount % ROW_GROUP_ROWS == 0) {
        nodes.forEach(ColumnWriter::finishRowGroup);
      }
      if (stripeRowCount == MAX_STRIPE_ROWS
          || nodes.stream().mapToLong(ColumnWriter::getBufferedBytes).sum() >= MAX_STRIPE_BYTES) {
        finishStripe(sink);
      }
    }
  }

  private void finishStripe(FileSink sink) {
    if (stripeRowCount % ROW_GROUP_ROWS != 0) {
      nodes.forEach(ColumnWriter::finishRowGroup);
    }
    OrcProto.StripeFooter.Builder footer =
        OrcProto.StripeFooter.newBuilder().setWriterTimezone(encoder.getZoneName());
    OrcProto.StripeStatistics.Builder statistics = OrcProto.StripeStatistics.newBuilder();
    List<OrcProto.Stream> dataStreams = new ArrayList<>();
    ColumnWriter.StreamSink streamSink =
        (columnId, kind, bytes) -> {
          boolean isIndex = kind == OrcProto.Stream.Kind.ROW_INDEX;
          long[] offsets = compressStream(bytes, isIndex ? indexSection : dataSection);
          OrcProto.Stream stream =
              OrcProto.Stream.newBuilder()
                  .setKind(kind)
                  .setColumn(columnId)
                  .setLength(offsets[offsets.length - 1])
                  .build();
          if (isIndex) {
            footer.addStreams(stream);
          } else {
            dataStreams.add(stream);
          }
          return offsets;
        };
    DictionaryBuilder dictionary = new DictionaryBuilder(task, block, compressedBlock);
    for (ColumnWriter node : nodes) {
      statistics.addColStats(
          node.finishStripe(
              streamSink, codec == OrcProto.CompressionKind.NONE ? 0 : BLOCK_BYTES, dictionary));
      footer.addColumns(node.getEncoding());
    }
    stripeStatistics.append(
        OrcProto.Metadata.newBuilder().addStripeStats(statistics).build().toByteArray());
    message.append(footer.addAllStreams(dataStreams).build().toByteArray());
    stripes.add(
        OrcProto.StripeInformation.newBuilder()
            .setOffset(sink.getPosition())
            .setIndexLength(moveSection(indexSection, sink))
            .setDataLength(moveSection(dataSection, sink))
            .setFooterLength(writeMessage(message, sink))
            .setNumberOfRows(stripeRowCount)
            .build());
    stripeRowCount = 0;
  }

  /** See {@link ColumnWriter.StreamSink}. */
  private long[] compressStream(PagedBytes bytes, PagedBytes section) {
    long[] offsets = new long[(int) Math.ceilDiv(bytes.getLength(), BLOCK_BYTES) + 1];
    long sectionStart = section.getLength();
    for (int index = 1; index < offsets.length; index++) {
      long start = (index - 1L) * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, bytes.getLength() - start);
      bytes.read(start, block, length);
      if (codec == OrcProto.CompressionKind.NONE) {
        section.append(block, length);
      } else {
        int compressedLength = compressor.compress(block, length, compressedBlock);
        boolean isOriginal = compressedLength >= length;
        int header = isOriginal ? 2 * length + 1 : 2 * compressedLength;
        section.append(new byte[] {(byte) header, (byte) (header >>> 8), (byte) (header >>> 16)});
        section.append(isOriginal ? block : compressedBlock, header >>> 1);
      }
      offsets[index] = section.getLength() - sectionStart;
      task.safePoint();
    }
    return offsets;
  }

  /** Returns the length of {@code section}, which is empty afterwards. */
  private long moveSection(PagedBytes section, FileSink sink) {
    long length = section.getLength();
    for (long offset = 0; offset < length; offset += BLOCK_BYTES) {
      sink.write(section, offset, Math.min(BLOCK_BYTES, length - offset));
      task.safePoint();
    }
    section.close();
    return length;
  }

  /** Returns the compressed length of {@code bytes}, which are empty afterwards. */
  private long writeMessage(PagedBytes bytes, FileSink sink) {
    compressStream(bytes, dataSection);
    bytes.close();
    return moveSection(dataSection, sink);
  }

  @Override
  protected void writeTail(FileSink sink) {
    if (stripeRowCount > 0) {
      finishStripe(sink);
    }
    OrcProto.Footer.Builder footer = createFooter(types, stripes, sink.getPosition());
    nodes.forEach(node -> footer.addStatistics(node.finishFile()));
    message.append(footer.build().toByteArray());
    stripes.clear();
    long statisticsBytes = writeMessage(stripeStatistics, sink);
    sink.write(encodePostScript(codec, statisticsBytes, writeMessage(message, sink)));
  }

  private static OrcProto.Footer.Builder createFooter(
      List<OrcProto.Type> types, List<OrcProto.StripeInformation> stripes, long contentBytes) {
    return OrcProto.Footer.newBuilder()
        .setHeaderLength(PostScript.MAGIC.length())
        .setContentLength(contentBytes)
        .addAllStripes(stripes)
        .addAllTypes(types)
        .setNumberOfRows(
            stripes.stream().mapToLong(OrcProto.StripeInformation::getNumberOfRows).sum())
        .setRowIndexStride(ROW_GROUP_ROWS)
        .setCalendar(OrcProto.CalendarKind.JULIAN_GREGORIAN)
        .setSoftwareVersion("Willow");
  }

  /** Returns the postscript, followed by its length. */
  private static byte[] encodePostScript(
      OrcProto.CompressionKind codec, long statisticsBytes, long footerBytes) {
    byte[] postScript =
        OrcProto.PostScript.newBuilder()
            .setFooterLength(footerBytes)
            .setCompression(codec)
            .setCompressionBlockSize(BLOCK_BYTES)
            .addAllVersion(List.of(0, 12))
            .setMetadataLength(statisticsBytes)
            .setWriterVersion(WRITER_VERSION)
            .setMagic(PostScript.MAGIC)
            .build()
            .toByteArray();
    byte[] bytes = Arrays.copyOf(postScript, postScript.length + 1);
    bytes[postScript.length] = (byte) postScript.length;
    return bytes;
  }

  @Override
  public void close() {
    nodes.forEach(ColumnWriter::close);
    Stream.of(indexSection, dataSection, stripeStatistics, message).forEach(PagedBytes::close);
    super.close();
  }
}
