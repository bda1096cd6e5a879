package io.willow.format;

import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.FileStore;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A format whose files state their columns, which a scan matches by name. */
public non-sealed interface SelfDescribingFormat extends Format {
  /** Reads what planning needs, on a coordinator. The result is cached by the file's version. */
  FileMetadata readMetadata(DataFile file, FileOpener opener) throws IOException;

  /** Returns {@code options} with the content of the files that they refer to, such as a schema. */
  default FileOptions resolveOptions(FileOptions options, FileStore store) throws IOException {
    return options;
  }

  /**
   * Returns the data columns that resolved {@code options} prescribe instead of {@code declared},
   * which may be empty, or null.
   */
  default @Nullable Schema findStatedColumns(FileOptions options, Schema declared) {
    return null;
  }

  /** Returns how tasks decode the {@code scanned} columns of a table with {@code dataColumns}. */
  FileFormat createScanFormat(FileOptions options, Schema dataColumns, Schema scanned);

  /** Returns {@code split} with the workspace that its format needs beyond decoding one column. */
  default ScanSplit addWorkspace(ScanSplit split) {
    return split;
  }

  /**
   * Returns how many of the last bytes of a columnar file are its footer, or 0 if {@code tail},
   * which ends with the file, does not have all of them.
   */
  default int findFooterBytes(byte[] tail) {
    return 0;
  }

  /** Returns whether each file decides which member of a union a field of {@code scanned} has. */
  default boolean numbersMembersByFile(FileOptions options, Schema scanned) {
    return false;
  }
}
