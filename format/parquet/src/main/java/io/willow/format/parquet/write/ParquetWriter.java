package io.willow.format.parquet.write;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.RowWriter;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.FileSink;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.MetricsCollector;
import io.willow.format.parquet.SchemaReader;
import io.willow.format.parquet.Thrift;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.sizing.FileMinimums;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's rows to a sequence of Parquet files. It pins one page buffer and dictionary per
 * column, which are revocable; the compressed pages of the current row group are unpinned.
 */
public final class ParquetWriter implements RowWriter {
  private static final int MAX_ROW_GROUP_ROWS = 256 << 10;
  private static final int MAX_ROW_GROUP_BYTES = 16 << 20;

  /** Bounds the heap for a row group's page list. */
  private static final int MAX_ROW_GROUP_PAGES = 16 << 10;

  /** Above this, the buffers of a wide table leave most of the task's share to its input. */
  private static final int UNCHECKED_COLUMN_BYTES = 24 << 20;

  private static final int TARGET_FILE_BYTES = 128 << 20;
  private static final int OUTPUT_BUFFER_BYTES = 256 << 10;

  /** A revocation may have to wait until a buffer of this size has served one row group. */
  private static final int MAX_OUTPUT_BUFFER_BYTES = 8 << 20;

  /** The larger buffer takes at most this fraction of the task's fair share. */
  private static final int OUTPUT_BUFFER_SHARE_DIVISOR = 32;

  private final TaskContext task;
  private final OutputFileFactory files;
  private final FileSchema schema;
  private final MetricsCollector metrics;
  private final Consumer<List<ColumnMetrics>> metricsListener;
  private final Reservation fixedReservation;
  private final Reservation columnReservation;
  private final BufferAllocator allocator;
  private final Page outputBuffer;
  private final CompressedPageBuffer buffer;
  private final PagedBytes rowGroupMetadata;
  private final List<LeafWriter> leaves = new ArrayList<>();
  private final List<ColumnWriter> columns = new ArrayList<>();
  private Map<String, String> partitionValues = Map.of();
  private @Nullable FileSink file;
  private long fileRowCount;
  private int rowGroupCount;
  private int rowGroupRowCount;

  /** Takes {@link FileMinimums#getWriteBytes} of the task's minimum until it is closed. */
  public ParquetWriter(TaskContext task, Schema tableSchema, OutputFileFactory files) {
    this(task, tableSchema, List.of(), false, files, _ -> {});
  }

  /** Gives {@code metricsListener} the metrics of each file just before that file is finished. */
  public ParquetWriter(
      TaskContext task,
      Schema tableSchema,
      List<FieldMapping> fields,
      boolean usesInt96,
      OutputFileFactory files,
      Consumer<List<ColumnMetrics>> metricsListener) {
    this.metricsListener = metricsListener;
    this.task = task;
    this.files = files;
    schema =
        new FileSchema(new Schema(FieldIds.renameFields(tableSchema.fields(), fields)), usesInt96);
    FieldIds.assignIds(schema.getElements(), fields);
    List<ColumnNode> nodes = SchemaReader.readColumns(schema.getElements());
    metrics = new MetricsCollector(nodes, fields);
    long fixedBytes =
        (long) CompressedPageBuffer.WORKSPACE_BYTES + OUTPUT_BUFFER_BYTES + task.pageBytes();
    long totalBytes = FileMinimums.getWriteBytes(tableSchema.types(), task.pageBytes());
    fixedReservation = task.newReservation("write workspace", fixedBytes);
    columnReservation = task.newReservation("write columns", totalBytes - fixedBytes);
    allocator = new BufferAllocator(columnReservation, null);
    outputBuffer = fixedReservation.allocate(OUTPUT_BUFFER_BYTES);
    try {
      buffer = new CompressedPageBuffer(fixedReservation, task.pageBytes());
    } catch (RuntimeException e) {
      fixedReservation.free(outputBuffer);
      throw e;
    }
    rowGroupMetadata = new PagedBytes(fixedReservation, task.pageBytes());
    for (ColumnNode column : nodes) {
      for (Leaf leaf : column.streamLeaves().toList()) {
        leaves.add(new LeafWriter(leaf, buffer, allocator, this::releaseColumnMemory));
      }
      columns.add(
          column instanceof Group group
              ? new NestedColumnWriter(group, leaves)
              : new FlatColumnWriter(leaves.getLast()));
    }
    columnReservation.setRevocable(
        _ -> {
          if (columnReservation.pinnedBytes() > columnReservation.minimumBytes()) {
            releaseColumnMemory();
          }
        });
  }

  /** Returns a complete file without rows. Needs no pool. */
  public static byte[] encodeEmptyFile(Schema tableSchema) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(FooterWriter.encodeMagic());
    bytes.writeBytes(new FooterWriter(new FileSchema(tableSchema, false), 0, 0).encodeTail(0));
    return bytes.toByteArray();
  }

  @Override
  public void startPartition(Map<String, String> values) {
    finishFile();
    partitionValues = values;
  }

  @Override
  public void writeBatch(Batch batch) {
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).writeRows(batch.column(column), batch, scratch);
      scratch.release(mark);
      task.safePoint();
    }
    long pinnedBytes = columnReservation.pinnedBytes();
    if (pinnedBytes > UNCHECKED_COLUMN_BYTES && pinnedBytes > task.estimateGrantableBytes() / 3) {
      releaseColumnMemory();
      columnReservation.releaseUnused();
    }
    rowGroupRowCount += batch.rowCount();
    if (rowGroupRowCount >= MAX_ROW_GROUP_ROWS
        || buffer.getBufferedBytes() >= MAX_ROW_GROUP_BYTES
        || buffer.getPageCount() >= MAX_ROW_GROUP_PAGES) {
      finishRowGroup();
      if (getOrCreateFile().getPosition() >= TARGET_FILE_BYTES) {
        finishFile();
      }
    }
  }

  private void releaseColumnMemory() {
    leaves.forEach(LeafWriter::releaseMemory);
  }

  private FileSink getOrCreateFile() {
    if (file == null) {
      file = FileSink.create(task, files, partitionValues, outputBuffer);
      file.write(FooterWriter.encodeMagic());
    }
    return file;
  }

  private void finishRowGroup() {
    FileSink sink = getOrCreateFile();
    long maxBytes =
        Math.min(MAX_OUTPUT_BUFFER_BYTES, task.getFairShareBytes() / OUTPUT_BUFFER_SHARE_DIVISOR);
    long bytes = Long.highestOneBit(Math.min(2 * buffer.getBufferedBytes(), maxBytes));
    Page largeBuffer = bytes > OUTPUT_BUFFER_BYTES ? columnReservation.tryAllocate(bytes) : null;
    if (largeBuffer == null) {
      writeRowGroup(sink);
      return;
    }
    try {
      sink.runWithBuffer(largeBuffer, () -> writeRowGroup(sink));
    } finally {
      columnReservation.free(largeBuffer);
    }
  }

  private void writeRowGroup(FileSink sink) {
    long start = sink.getPosition();
    List<ColumnChunk> chunks = new ArrayList<>();
    long uncompressedBytes = 0;
    for (int index = 0; index < leaves.size(); index++) {
      chunks.add(leaves.get(index).finishChunk(sink, schema.getLeafPaths().get(index)));
      uncompressedBytes += chunks.getLast().getMeta_data().getTotal_uncompressed_size();
      task.safePoint();
    }
    metrics.addRowGroup(chunks);
    RowGroup rowGroup = new RowGroup(chunks, uncompressedBytes, rowGroupRowCount);
    rowGroup.setFile_offset(start).setTotal_compressed_size(sink.getPosition() - start);
    rowGroupMetadata.append(Thrift.encode(rowGroup::write));
    buffer.clear();
    fileRowCount += rowGroupRowCount;
    rowGroupRowCount = 0;
    rowGroupCount++;
  }

  @Override
  public void finishFile() {
    if (rowGroupRowCount > 0) {
      finishRowGroup();
    }
    if (file == null) {
      return;
    }
    // Syncing and replicating the file take long, and are not safe points.
    releaseColumnMemory();
    columnReservation.releaseUnused();
    try (FileSink sink = file) {
      file = null;
      FooterWriter footer = new FooterWriter(schema, fileRowCount, rowGroupCount);
      sink.write(footer.encodeHead());
      sink.write(rowGroupMetadata, 0, rowGroupMetadata.getLength());
      sink.write(footer.encodeTail(rowGroupMetadata.getLength()));
      metricsListener.accept(metrics.takeMetrics());
      sink.finish(fileRowCount);
    }
    rowGroupMetadata.close();
    fileRowCount = 0;
    rowGroupCount = 0;
  }

  @Override
  public void close() {
    allocator.close();
    buffer.close();
    rowGroupMetadata.close();
    fixedReservation.free(outputBuffer);
    columnReservation.close();
    fixedReservation.close();
    if (file != null) {
      file.close();
    }
  }
}
