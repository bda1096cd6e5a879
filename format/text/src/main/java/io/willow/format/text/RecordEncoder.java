package io.willow.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Batch;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.List;

/** Encodes rows, whose values are strings or have strings as leaves, as the lines of a file. */
interface RecordEncoder {
  default void writeHeader(OutputStream output) throws IOException {}

  void writeRecord(Batch batch, int row, OutputStream output) throws IOException;

  static RecordEncoder create(FileOptions options, List<String> columns) {
    Charset charset = options.get("encoding").map(Charset::forName).orElse(UTF_8);
    String lineEnd = options.get("linesep").orElse("\n");
    // A line is encoded on its own, so a byte order mark would start each one.
    if (!charset.canEncode()
        || "aa".getBytes(charset).length != 2 * "a".getBytes(charset).length
        || (!isDelimited(options) && !charset.equals(UTF_8))) {
      throw FileOptions.newOptionError(
          "encoding", charset.name(), options.getFormat() + " is not written in it; use UTF-8");
    }
    return switch (options.getFormat()) {
      case "csv" -> new CsvEncoder(options, columns, charset, lineEnd);
      case "opencsv" ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "Writing with OpenCSVSerde is not supported; declare the table USING csv");
      case "textfile" -> new HiveTextEncoder(options, charset, lineEnd);
      default -> new Lines(lineEnd.getBytes(UTF_8), new byte[8 << 10]);
    };
  }

  private static boolean isDelimited(FileOptions options) {
    return options.getFormat().matches("csv|textfile");
  }

  /** A record of the largest size is on the heap as fields, as a line and as bytes. */
  static int estimateHeapBytes(FileOptions options) {
    return isDelimited(options) ? 3 * TextInput.MAX_RECORD_CHARS : 0;
  }

  /** Bounds the heap for a record, whose fields are then copied there. */
  static void checkRecordSize(Batch batch, int row) {
    long byteCount = 0;
    for (int column = 0; column < batch.columnCount(); column++) {
      Vector vector = batch.column(column);
      byteCount += vector.isNull(row) ? 0 : StringView.length(vector.valueAddress(row));
    }
    if (byteCount > TextInput.MAX_RECORD_CHARS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "A row has %d bytes, but delimited text allows %d. Write Parquet or JSON"
              .formatted(byteCount, TextInput.MAX_RECORD_CHARS));
    }
  }

  /** Copies the only column, whose values may have any length. NULL is an empty line. */
  final class Lines implements RecordEncoder {
    private final byte[] lineEnd;
    private final byte[] buffer;

    private Lines(byte[] lineEnd, byte[] buffer) {
      this.lineEnd = lineEnd;
      this.buffer = buffer;
    }

    @Override
    public void writeRecord(Batch batch, int row, OutputStream output) throws IOException {
      Vector lines = batch.column(0);
      if (!lines.isNull(row)) {
        long view = lines.valueAddress(row);
        for (int offset = 0; offset < StringView.length(view); offset += buffer.length) {
          int count = Math.min(buffer.length, StringView.length(view) - offset);
          NativeMemory.copyToArray(StringView.dataAddress(view) + offset, buffer, 0, count);
          output.write(buffer, 0, count);
        }
      }
      output.write(lineEnd);
    }
  }
}
