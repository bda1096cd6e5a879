package io.willow.format.codec;

import io.willow.columnar.Batch;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.RowWriter;
import io.willow.format.WriteContext;
import io.willow.format.buffer.FileSink;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.FileMinimums;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory and the sequence of files of a writer that compresses blocks. It pins only its fixed
 * buffers, so it needs no grant.
 */
public abstract class CompressingWriter implements RowWriter {
  /** The size of the buffer for a block before its compression. */
  protected static final int BLOCK_BYTES = 128 << 10;

  private static final int OUTPUT_BUFFER_BYTES = 256 << 10;
  private static final int WORKSPACE_BYTES = 1152 << 10;
  private static final int TARGET_FILE_BYTES = 128 << 20;

  protected final TaskContext task;

  /** Has one standard page available. */
  protected final Reservation reservation;

  protected final BlockCompressor compressor;
  protected final long block;
  protected final long compressedBlock;
  private final OutputFileFactory files;
  private final Page buffers;
  private final Page outputBuffer;
  private Map<String, String> partitionValues = Map.of();
  private @Nullable FileSink file;
  private long fileRowCount;

  protected CompressingWriter(WriteContext context, BlockCodec codec) {
    task = context.task();
    files = context.files();
    reservation =
        task.newReservation(
            "write workspace", FileMinimums.getWriteBytes(List.of(), task.pageBytes()));
    outputBuffer = reservation.allocate(OUTPUT_BUFFER_BYTES);
    try {
      buffers = reservation.allocate(WORKSPACE_BYTES);
    } catch (RuntimeException e) {
      reservation.free(outputBuffer);
      throw e;
    }
    Scratch arena = new Scratch(buffers.address(), WORKSPACE_BYTES);
    block = arena.allocate(BLOCK_BYTES);
    compressor = new BlockCompressor(codec, arena.allocate(BlockCompressor.WORKSPACE_BYTES));
    compressedBlock = arena.allocate(arena.availableBytes());
  }

  protected abstract void writeHeader(FileSink sink);

  /** Buffers or writes the rows of {@code batch}. */
  protected abstract void writeRows(Batch batch, FileSink sink);

  /** Writes the buffered rows and whatever ends a file. */
  protected abstract void writeTail(FileSink sink);

  @Override
  public final void startPartition(Map<String, String> values) {
    finishFile();
    partitionValues = values;
  }

  @Override
  public final void writeBatch(Batch batch) {
    FileSink sink = file;
    if (sink == null) {
      sink = FileSink.create(task, files, partitionValues, outputBuffer);
      file = sink;
      writeHeader(sink);
    }
    writeRows(batch, sink);
    fileRowCount += batch.rowCount();
    if (sink.getPosition() >= TARGET_FILE_BYTES) {
      finishFile();
    }
    task.safePoint();
  }

  @Override
  public final void finishFile() {
    if (file == null) {
      return;
    }
    try (FileSink sink = file) {
      file = null;
      writeTail(sink);
      sink.finish(fileRowCount);
    }
    fileRowCount = 0;
  }

  @Override
  public void close() {
    compressor.close();
    reservation.free(buffers);
    reservation.free(outputBuffer);
    reservation.close();
    if (file != null) {
      file.close();
    }
  }
}
