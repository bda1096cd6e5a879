package io.willow.format;

import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.filesystem.Prefetcher.Range;
import io.willow.plan.file.ScanSplit;
import java.util.List;

/** The usual patterns of reading a remote file ahead. */
public final class RemoteReads {
  /** Up to this size a whole file costs no more than its footer. */
  public static final int WHOLE_FILE_BYTES = 512 << 10;

  /** Holds most footers, and the start of a text file from which its dialect is detected. */
  private static final int METADATA_BYTES = 128 << 10;

  private RemoteReads() {}

  /** Plans the start of the file, the split, and the record that crosses the end of the split. */
  public static void planSequentialReads(ScanSplit split, PlannedFile file) {
    long length = split.file().length();
    long end = split.offset() + split.length();
    file.planMetadata(new Range(0, 2 * METADATA_BYTES));
    if (end < length) {
      file.planMetadata(new Range(end - 1, Math.min(length, end + METADATA_BYTES - 1)));
    }
    file.planRanges(List.of(new Range(Math.max(2 * METADATA_BYTES, split.offset() - 1), end)));
  }

  public static void planTail(ScanSplit split, PlannedFile file) {
    long length = split.file().length();
    file.planMetadata(new Range(length - METADATA_BYTES, length));
  }

  /** Plans what {@link #planTail} has left of a footer that starts at {@code footerOffset}. */
  public static void planFooter(ScanSplit split, PlannedFile file, long footerOffset) {
    for (long end = split.file().length() - METADATA_BYTES;
        end > footerOffset;
        end -= WHOLE_FILE_BYTES) {
      file.planMetadata(new Range(Math.max(footerOffset, end - WHOLE_FILE_BYTES), end));
    }
  }
}
