package io.willow.format.avro;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.ClusterTimeZone;
import io.willow.format.FileOptions;
import io.willow.format.LegacyValues;
import io.willow.format.Varints;
import io.willow.format.WriteContext;
import io.willow.format.buffer.FileSink;
import io.willow.format.codec.BlockCompressor;
import io.willow.format.codec.CompressingWriter;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.file.TableTarget;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32;

/** Writes a task's rows to a sequence of container files. */
final class AvroWriter extends CompressingWriter {
  /** Rows are encoded in steps of about this size, and a block has several. */
  private static final int STEP_BYTES = 16 << 10;

  private static final int TARGET_BLOCK_BYTES = 64_000;
  private static final int SCHEMA_HEAP_BYTES_PER_CHARACTER = 16;

  private final AvroCodec codec;
  private final RowEncoder encoder;
  private final byte[] sync = createSync();
  private final byte[] header;
  private int blockBytes;
  private int blockRowCount;

  AvroWriter(WriteContext context) {
    FileOptions options = context.options();
    AvroCodec chosenCodec = AvroCodec.ofOptions(options);
    RowEncoder rows = createEncoder(options, context.columns());
    super(context, chosenCodec.blockCodec);
    codec = chosenCodec;
    encoder = rows;
    header = encodeHeader(options, context.columns(), sync);
  }

  /** {@code options} are resolved. The coordinator decides the zone of the legacy calendar. */
  static TableTarget.Encoding createEncoding(FileOptions options, Schema columns) {
    Map<String, String> values =
        new HashMap<>(Map.of(AvroOptions.TIME_ZONE, ClusterTimeZone.getZone().getId()));
    values.put("compression", AvroCodec.ofOptions(options).getName());
    for (String name :
        List.of(
            FileOptions.FORMAT,
            AvroOptions.RESOLVED_SCHEMA,
            AvroOptions.HIVE_SERDE,
            AvroOptions.EXACT_NAMES,
            AvroOptions.RECORD_NAME,
            AvroOptions.RECORD_NAMESPACE)) {
      options.get(name).ifPresent(value -> values.put(name, value));
    }
    options
        .values()
        .forEach(
            (name, type) -> {
              if (name.startsWith(FileOptions.STRING_TYPE_PREFIX)) {
                values.put(name, type);
              }
            });
    TableSchemas.checkStringLengths(options);
    var _ = createEncoder(FileOptions.of(values), columns);
    return new TableTarget.Encoding(
        values,
        SCHEMA_HEAP_BYTES_PER_CHARACTER
            * options.get(AvroOptions.RESOLVED_SCHEMA).orElse("").length());
  }

  private static RowEncoder createEncoder(FileOptions options, Schema columns) {
    return new RowEncoder(
        TableSchemas.getWriteSchema(options, columns.fields()),
        columns.fields(),
        options.getFlag(AvroOptions.HIVE_SERDE, false)
            ? new LegacyValues(ZoneId.of(options.get(AvroOptions.TIME_ZONE).orElseThrow()))
            : null);
  }

  /** Returns a complete file without rows. Needs no pool. */
  static byte[] encodeEmptyFile(FileOptions options, Schema columns) {
    return encodeHeader(options, columns, createSync());
  }

  /** The marker must not occur in the data, which may include other Avro files. */
  private static byte[] createSync() {
    UUID random = UUID.randomUUID();
    return ByteBuffer.allocate(FileHeader.SYNC_BYTES)
        .putLong(random.getMostSignificantBits())
        .putLong(random.getLeastSignificantBits())
        .array();
  }

  private static byte[] encodeHeader(FileOptions options, Schema columns, byte[] sync) {
    Map<String, String> metadata = new TreeMap<>();
    metadata.put(
        FileHeader.SCHEMA_KEY, TableSchemas.getWriteSchema(options, columns.fields()).toString());
    metadata.put(FileHeader.CODEC_KEY, AvroCodec.ofOptions(options).getName());
    // Without a version from 3.0 on, the reader's settings would decide the calendar.
    metadata.put(FileHeader.SPARK_VERSION_KEY, "4.1.2");
    if (options.getFlag(AvroOptions.HIVE_SERDE, false)) {
      metadata.put(FileHeader.SPARK_LEGACY_KEY, "");
      options
          .get(AvroOptions.TIME_ZONE)
          .ifPresent(zone -> metadata.put(FileHeader.SPARK_ZONE_KEY, zone));
    }
    return FileHeader.encode(metadata, sync);
  }

  @Override
  protected void writeHeader(FileSink sink) {
    sink.write(header);
  }

  @Override
  protected void writeRows(Batch batch, FileSink sink) {
    Scratch scratch = task.scratch();
    for (int start = 0; start < batch.rowCount(); ) {
      long mark = scratch.mark();
      ByteWriter rows = new ByteWriter(scratch);
      int rowCount = encoder.writeRows(batch, start, rows, STEP_BYTES, scratch);
      if (blockBytes >= TARGET_BLOCK_BYTES || rows.length() > BLOCK_BYTES - blockBytes) {
        writeTail(sink);
      }
      if (rows.length() > BLOCK_BYTES) {
        writeLargeBlock(sink, rows, rowCount);
      } else {
        NativeMemory.copy(rows.address(), block + blockBytes, rows.length());
        blockBytes += rows.length();
        blockRowCount += rowCount;
      }
      scratch.release(mark);
      start += rowCount;
      task.safePoint();
    }
  }

  private void writeLargeBlock(FileSink sink, ByteWriter rows, int rowCount) {
    if (codec.usesHeap() && rows.length() > BlockOpener.MAX_HEAP_CODEC_BYTES / 2) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "A row of about %d bytes is too large for the Avro codec %s; use zstandard or snappy"
              .formatted(rows.length(), codec.getName()));
    }
    writeBlock(
        sink,
        rows.address(),
        rows.length(),
        rowCount,
        task.scratch().allocate(BlockCompressor.getMaxCompressedBytes(rows.length())));
  }

  @Override
  protected void writeTail(FileSink sink) {
    if (blockRowCount > 0) {
      writeBlock(sink, block, blockBytes, blockRowCount, compressedBlock);
    }
    blockBytes = 0;
    blockRowCount = 0;
  }

  private void writeBlock(FileSink sink, long source, int bytes, int rowCount, long target) {
    int storedBytes =
        codec.usesHeap()
            ? codec.compressOnHeap(source, bytes, target)
            : compressor.compress(source, bytes, target);
    if (codec == AvroCodec.SNAPPY) {
      CRC32 checksum = new CRC32();
      checksum.update(NativeMemory.asByteBuffer(source, bytes));
      NativeMemory.putInt(target + storedBytes, Integer.reverseBytes((int) checksum.getValue()));
      storedBytes += Integer.BYTES;
    }
    // The bound on the compressed size leaves room for the counts.
    long counts = target + storedBytes;
    sink.write(
        counts,
        Varints.encode(
                Varints.encodeZigzag(storedBytes),
                Varints.encode(Varints.encodeZigzag(rowCount), counts))
            - counts);
    sink.write(target, storedBytes);
    sink.write(sync);
  }
}
