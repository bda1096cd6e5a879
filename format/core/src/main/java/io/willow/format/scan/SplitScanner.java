package io.willow.format.scan;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.format.Formats;
import io.willow.format.InputCursor;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.sizing.FileMinimums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** The entry point for reading splits of any format. */
public final class SplitScanner {

  private SplitScanner() {}

  /**
   * Pushes the matching rows to {@code sink}, in split order. Takes {@link
   * FileMinimums#getScanBytes} plus {@link ScanSplit#getMinimumBytes} of the task's minimum.
   */
  public static void scanSplits(
      TaskContext task,
      FileOpener opener,
      List<ScanSplit> splits,
      Schema columns,
      ReadSettings settings,
      ScanFilter filter,
      Consumer<Batch> sink) {
    scanSplits(
        task, opener, splits, columns, settings, filter, InputCursor.createUnlimited(), 0, sink);
  }

  /**
   * Scans only what {@code cursor} allows; split {@code i} is its segment {@code firstSegment + i}.
   */
  public static void scanSplits(
      TaskContext task,
      FileOpener opener,
      List<ScanSplit> splits,
      Schema columns,
      ReadSettings settings,
      ScanFilter filter,
      InputCursor cursor,
      int firstSegment,
      Consumer<Batch> sink) {
    // The buffer reserves its page separately.
    long minimumBytes =
        FileMinimums.getScanBytes(columns.size(), 0) + ScanSplit.getMinimumBytes(splits);
    try (Reservation reservation = task.newReservation("scan", minimumBytes)) {
      ScanContext context =
          new ScanContext(task, reservation, columns, settings, filter, cursor, sink);
      try (SplitOpener files = new SplitOpener(context, opener, splits)) {
        for (int index = 0; index < splits.size(); index++) {
          ScanSplit split = splits.get(index);
          int splitIndex = index;
          if (cursor.enterSegment(
              firstSegment + index,
              split.format() instanceof FileFormat.Range
                  ? 0
                  : Formats.getFormat(split.format()).getSkipNanosPerRow())) {
            scanSplit(context, opener, split, () -> files.openSplit(splitIndex));
          }
        }
      }
    }
  }

  private static void scanSplit(
      ScanContext context,
      FileOpener opener,
      ScanSplit split,
      ConcurrentIo.Call<InputFile> opening) {
    if (split.format() instanceof FileFormat.Range) {
      RangeScanner.scanSplit(context, split);
      return;
    }
    try (InputFile file = opening.call()) {
      Formats.getFormat(split.format()).scanSplit(context, opener, split, file);
    } catch (MalformedDataException e) {
      throw e.toUserError(split.file());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
