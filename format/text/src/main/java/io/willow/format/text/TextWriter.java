package io.willow.format.text;

import io.willow.columnar.Batch;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.FileOptions;
import io.willow.format.RowWriter;
import io.willow.format.buffer.FileSink;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.plan.file.TableTarget;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes CSV, JSON Lines or other text. The plan has converted each value to its text already, and
 * a row of JSON to one string.
 */
public final class TextWriter implements RowWriter {
  private static final int OUTPUT_BUFFER_BYTES = 256 << 10;
  private static final int CODEC_BUFFER_BYTES = 16 << 10;

  /** Users expect one file per task, but S3 copies at most 5 GB in one request. */
  private static final long MAX_FILE_BYTES = 4L << 30;

  private final TaskContext task;
  private final OutputFileFactory files;
  private final TextCodec codec;
  private final RecordEncoder encoder;
  private final Reservation reservation;
  private final Page outputBuffer;
  private Map<String, String> partitionValues = Map.of();
  private @Nullable OpenFile file;
  private long fileRowCount;

  private record OpenFile(FileSink sink, OutputStream content) {}

  public TextWriter(
      TaskContext task, List<String> columns, FileOptions options, OutputFileFactory files) {
    this.task = task;
    this.files = files;

    codec = TextCodec.ofOptions(options);
    encoder = RecordEncoder.create(options, columns);
    reservation = task.newReservation("write workspace", OUTPUT_BUFFER_BYTES);
    outputBuffer = reservation.allocate(OUTPUT_BUFFER_BYTES);
  }

  /** Throws if files with {@code options} cannot be written. */
  public static TableTarget.Encoding createEncoding(FileOptions options) {
    var _ = RecordEncoder.create(options, List.of());
    return new TableTarget.Encoding(
        options.values(),
        RecordEncoder.estimateHeapBytes(options)
            + TextCodec.ofOptions(options).getEncoderHeapBytes());
  }

  /** Returns the extensions that Spark gives such a file. */
  public static String getSuffix(FileOptions options) {
    String extension =
        switch (options.getFormat()) {
          case "csv" -> "." + options.get("extension").orElse("csv");
          case "json" -> ".json";
          case "text" -> ".txt";
          default -> "";
        };
    return extension + TextCodec.ofOptions(options).getSuffix();
  }

  /** Returns a complete file without rows. Needs no pool. */
  public static byte[] encodeEmptyFile(FileOptions options, List<String> columns)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream content = TextCodec.ofOptions(options).createContent(bytes)) {
      RecordEncoder.create(options, columns).writeHeader(content);
    }
    return bytes.toByteArray();
  }

  @Override
  public void startPartition(Map<String, String> values) {
    finishFile();
    partitionValues = values;
  }

  @Override
  public void writeBatch(Batch batch) {
    try {
      OpenFile current = file == null ? createFile() : file;
      for (int index = 0; index < batch.rowCount(); index++) {
        encoder.writeRecord(batch, batch.rowAt(index), current.content);
      }
      fileRowCount += batch.rowCount();
      if (current.sink.getPosition() >= MAX_FILE_BYTES) {
        finishFile();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    task.safePoint();
  }

  private OpenFile createFile() throws IOException {
    FileSink sink = FileSink.create(task, files, partitionValues, outputBuffer);
    OutputStream bytes =
        new OutputStream() {
          @Override
          public void write(int value) {
            sink.write(new byte[] {(byte) value});
          }

          @Override
          public void write(byte[] source, int offset, int length) {
            sink.write(source, offset, length);
          }
        };
    file =
        new OpenFile(
            sink, new BufferedOutputStream(codec.createContent(bytes), CODEC_BUFFER_BYTES));
    encoder.writeHeader(file.content);
    return file;
  }

  @Override
  public void finishFile() {
    if (!(file instanceof OpenFile current)) {
      return;
    }
    file = null;
    try (FileSink sink = current.sink) {
      current.content.close();
      sink.finish(fileRowCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fileRowCount = 0;
  }

  @Override
  public void close() {
    reservation.free(outputBuffer);
    reservation.close();
    if (file != null) {
      file.sink.close();
    }
  }
}
