package io.willow.format;

import io.willow.format.io.FileOpener;
import io.willow.format.io.InputFile;
import io.willow.format.io.TaskInputFile;
import io.willow.format.parquet.read.ParquetScanner;
import io.willow.format.text.TextScanner;
import io.willow.plan.FileFormat;
import io.willow.plan.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The entry point for reading a split of any format. */
public final class SplitScanner {
  private SplitScanner() {}

  /** Pushes the matching rows of {@code split} to the context's sink, in file order. */
  public static void scanSplit(ScanContext context, FileOpener opener, ScanSplit split) {
    try (InputFile file = new TaskInputFile(context.task(), opener, split.file())) {
      switch (split.format()) {
        case FileFormat.Parquet _ -> ParquetScanner.scanSplit(context, split, file);
        case FileFormat.Text text -> new TextScanner(context, split, text, file).scanSplit();
      }
    } catch (MalformedDataException e) {
      throw e.toUserError(split.file());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
