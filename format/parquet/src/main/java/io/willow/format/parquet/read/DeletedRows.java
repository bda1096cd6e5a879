package io.willow.format.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.filesystem.TaskInputFile;
import io.willow.format.ColumnStatistics;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter;
import io.willow.format.column.RowMask;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** A bitmap, in the pool, of the deleted positions within a range of a file's rows. */
public final class DeletedRows implements RowMask, AutoCloseable {
  private static final Schema DELETE_FILE_COLUMNS =
      Schema.of(new Field("file_path", DataType.VARCHAR), new Field("pos", DataType.BIGINT));

  private final Reservation reservation;
  private final Page bitmap;
  private final long firstPosition;
  private final long endPosition;

  /** The position in the file of row 0 of the current row group. */
  private long rowGroupPosition;

  DeletedRows(Reservation reservation, long firstPosition, long endPosition) {
    this.reservation = reservation;
    this.firstPosition = firstPosition;
    this.endPosition = endPosition;
    long bytes = getBitmapBytes(endPosition - firstPosition);
    bitmap = reservation.allocate(bytes);
    NativeMemory.fill(bitmap.address(), bytes, (byte) 0);
  }

  private static long getBitmapBytes(long rowCount) {
    return Page.roundUpSize(rowCount / Byte.SIZE + 1);
  }

  /** A buffering scan gives half of its minimum to windows, so the bitmap counts twice. */
  public static long estimateWorkspaceBytes(ScanSplit split) {
    boolean readsDeleteFile =
        ((FileFormat.MappedParquet) split.format())
            .deletes().stream().anyMatch(FileFormat.PositionDeleteFile.class::isInstance);
    return 2 * getBitmapBytes(split.estimatedRowCount())
        + (readsDeleteFile ? ScanSplit.MAX_WORKSPACE_BYTES : split.workspaceBytes());
  }

  void loadDeletes(
      ScanContext context, FileOpener opener, List<FileFormat.PositionDeletes> deletes) {
    for (FileFormat.PositionDeletes source : deletes) {
      try (InputFile input = new TaskInputFile(context.task(), opener, source.file())) {
        switch (source) {
          case FileFormat.PositionDeleteFile file -> readDeleteFile(context, opener, file, input);
          case FileFormat.DeletionVector vector ->
              DeletionVectorReader.readPositions(
                  new RangeInputStream(input, vector.offset(), vector.length()),
                  vector.length(),
                  this::addPosition);
        }
      } catch (MalformedDataException e) {
        throw e.toUserError(source.file());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void readDeleteFile(
      ScanContext context, FileOpener opener, FileFormat.PositionDeleteFile file, InputFile input)
      throws IOException {
    byte[] path = file.dataPath().getBytes(UTF_8);
    ScanFilter filter =
        statistics ->
            mayContain(statistics.getFirst(), path)
                ? ScanFilter.ALL_ROWS.bindStatistics(statistics)
                : null;
    Consumer<Batch> sink =
        batch -> {
          for (int index = 0; index < batch.rowCount(); index++) {
            int row = batch.rowAt(index);
            if (batch.column(0).isNull(row) || batch.column(1).isNull(row)) {
              throw new MalformedDataException("a position delete has no file_path or no pos");
            }
            if (isEqual(batch.column(0).valueAddress(row), path)) {
              addPosition(NativeMemory.getLong(batch.column(1).valueAddress(row)));
            }
          }
        };
    ParquetScanner.scanSplit(
        context.withOutput(DELETE_FILE_COLUMNS, filter, sink),
        opener,
        ScanSplit.ofFile(file.file()),
        input);
  }

  private static boolean mayContain(ColumnStatistics range, byte[] value) {
    return (range.min() == null || ColumnStatistics.compareBounds(range.min(), value) <= 0)
        && (range.max() == null || ColumnStatistics.compareBounds(range.max(), value) >= 0);
  }

  /** Paths of one table differ near their ends. */
  private static boolean isEqual(long view, byte[] value) {
    if (StringView.length(view) != value.length) {
      return false;
    }
    long address = StringView.dataAddress(view);
    int index = value.length - 1;
    while (index >= 0 && NativeMemory.getByte(address + index) == value[index]) {
      index--;
    }
    return index < 0;
  }

  private void addPosition(long position) {
    if (position >= firstPosition && position < endPosition) {
      long bit = position - firstPosition;
      long address = bitmap.address() + (bit >>> 3);
      NativeMemory.putByte(address, (byte) (NativeMemory.getByte(address) | 1 << (bit & 7)));
    }
  }

  void startRowGroup(long position) {
    rowGroupPosition = position;
  }

  @Override
  public Batch removeRows(Batch batch, long firstRow, Scratch scratch) {
    long selection = scratch.allocate(4L * batch.rowCount());
    long firstBit = rowGroupPosition + firstRow - firstPosition;
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      long bit = firstBit + row;
      Selection.set(selection, count, row);
      count += ~NativeMemory.getByte(bitmap.address() + (bit >>> 3)) >> (bit & 7) & 1;
    }
    return count == batch.rowCount() ? batch : batch.withSelection(selection, count);
  }

  @Override
  public void close() {
    reservation.free(bitmap);
  }
}
