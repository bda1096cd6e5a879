package io.willow.format.text;

import io.willow.columnar.Batch;
import io.willow.columnar.Field;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.format.HivePartitions;
import io.willow.format.InputCursor;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.memory.Scratch;
import io.willow.plan.FileFormat;
import io.willow.plan.FileFormat.Csv;
import io.willow.plan.FileFormat.JsonLines;
import io.willow.plan.ScanSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans the lines of a CSV or JSON Lines file that start within a split. */
public final class TextScanner {
  // A batch is parsed on the heap, so that no scratch is held during reads. These bound that heap.
  private static final int MAX_BATCH_CHARS = 32 << 10;
  private static final int MAX_BATCH_VALUES = 4096;

  private final ScanContext context;
  private final ScanSplit split;
  private final FileFormat.Text format;
  private final InputFile file;

  public TextScanner(ScanContext context, ScanSplit split, FileFormat.Text format, InputFile file) {
    this.context = context;
    this.split = split;
    this.format = format;
    this.file = file;
  }

  public void scanSplit() throws IOException {
    Residual filter =
        context
            .filter()
            .bindStatistics(
                HivePartitions.getStatistics(split.partitionValues(), context.columns()));
    if (filter == null) {
      return;
    }
    long start = findLineStart(split.offset());
    long end = findLineStart(split.offset() + split.length());
    if (start == end) {
      return;
    }
    try (TextInput input = new TextInput(file, start, end - start, format.encoding())) {
      scanRecords(openRecords(input, start), input, filter);
    } catch (MalformedDataException e) {
      if (end - start == split.file().length()) {
        throw e;
      }
      // A record that spans a split boundary always fails the split in which it starts.
      throw new MalformedDataException(
          "%s (counting lines from byte %d; if records span lines, set option split=false)"
              .formatted(e.getMessage(), start),
          e);
    }
  }

  /** Returns the first position from {@code offset} on at which a record starts. */
  private long findLineStart(long offset) {
    long fileLength = split.file().length();
    if (offset == 0) {
      return 0;
    }
    if (offset >= fileLength || !format.encoding().isSplittable()) {
      return fileLength;
    }
    RangeInputStream bytes = new RangeInputStream(file, offset - 1, fileLength - offset + 1);
    int next;
    do {
      next = bytes.read();
    } while (next >= 0 && next != '\n');
    return offset - 1 + bytes.getConsumedBytes();
  }

  private RecordReader openRecords(TextInput input, long start) throws IOException {
    return switch (format) {
      case JsonLines json -> new JsonRecordReader(input, json, context.columns());
      case Csv csv -> {
        CsvRecords records =
            new CsvRecords(
                input, csv.delimiter(), csv.quoting(), start == 0 ? csv.skippedLines() : 0);
        CsvHeader header =
            start == 0 && csv.hasHeader()
                ? CsvHeader.of(records.readRecord(), true)
                : readHeader(csv);
        yield new CsvRecordReader(records, csv, header, context.columns());
      }
    };
  }

  private CsvHeader readHeader(Csv csv) throws IOException {
    try (TextInput input = new TextInput(file, 0, split.file().length(), csv.encoding())) {
      CsvRecords records =
          new CsvRecords(input, csv.delimiter(), csv.quoting(), csv.skippedLines());
      return CsvHeader.of(records.readRecord(), csv.hasHeader());
    }
  }

  private void scanRecords(RecordReader reader, TextInput input, Residual filter)
      throws IOException {
    int columnCount = context.columns().size();
    int maxRows = Math.clamp(MAX_BATCH_VALUES / (columnCount + 1), 1, context.getMaxBatchRows());
    List<@Nullable Object[]> rows = new ArrayList<>();
    InputCursor cursor = context.cursor();
    for (long index = 0; index < cursor.getStartRow(); index++) {
      if (!reader.readRecord(new Object[columnCount])) {
        return;
      }
      context.task().safePoint();
    }
    long nextRow = cursor.getStartRow();
    boolean hasRecords = true;
    for (int stepRows;
        hasRecords && (stepRows = Math.min(maxRows, cursor.claimRows(nextRow))) > 0; ) {
      long batchEnd = input.getCharCount() + MAX_BATCH_CHARS;
      while (hasRecords && rows.size() < stepRows && input.getCharCount() <= batchEnd) {
        @Nullable Object[] row = new Object[columnCount];
        hasRecords = reader.readRecord(row);
        if (hasRecords) {
          rows.add(row);
        }
      }
      int rowCount = rows.size();
      long startNanos = System.nanoTime();
      pushRows(rows, filter);
      cursor.finishStep(rowCount, startNanos);
      nextRow += rowCount;
    }
  }

  private void pushRows(List<@Nullable Object[]> rows, Residual filter) {
    Scratch scratch = context.task().scratch();
    long mark = scratch.mark();
    Vector[] vectors = new Vector[context.columns().size()];
    for (int column = 0; column < vectors.length; column++) {
      vectors[column] = buildVector(rows, column, scratch);
    }
    Batch matches = filter.selector().apply(new Batch(vectors, rows.size()));
    rows.clear();
    if (matches.rowCount() > 0) {
      context.sink().accept(matches);
    }
    scratch.release(mark);
    context.task().safePoint();
  }

  private Vector buildVector(List<@Nullable Object[]> rows, int column, Scratch scratch) {
    Field field = context.columns().field(column);
    String partitionValue = split.partitionValues().get(HivePartitions.toKey(field.name()));
    if (partitionValue != null) {
      return Values.constant(
          field.type(), HivePartitions.parseValue(field, partitionValue), scratch);
    }
    List<@Nullable Object> values = new ArrayList<>(rows.size());
    rows.forEach(row -> values.add(row[column]));
    return Values.toVector(field.type(), values, scratch);
  }
}
