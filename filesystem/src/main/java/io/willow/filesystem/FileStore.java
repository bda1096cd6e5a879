package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** A namespace of users' files. Thread-safe; every method blocks. */
public interface FileStore extends FileOpener {
  /** The most files that one table may have. */
  int MAX_FILE_COUNT = 1_000_000;

  /**
   * Returns the file at {@code location}, or all files beneath it, in name order. Hidden files and
   * directories are left out.
   */
  List<DataFile> listFiles(String location) throws IOException;

  /** Returns {@code location} as it is spelled at the start of its files' locations. */
  String normalizeLocation(String location);

  /** Throws {@code PERMISSION_DENIED} unless {@code location} is under an allowed path. */
  void checkAllowed(String location) throws IOException;

  /**
   * Writes the content of a future file at {@code location}, and creates its parent directories.
   */
  StagedFile stageFile(String location, InputStream content, long length) throws IOException;

  /** Deletes the files that any process has staged in {@code directory}. */
  void deleteStagedFiles(String directory) throws IOException;

  /** Deletes the file at {@code location} if it exists. */
  void deleteFile(String location) throws IOException;

  /** Makes the publication of the files in {@code directory} durable. */
  default void syncDirectory(String directory) throws IOException {}

  /**
   * Throws if {@code name} is the transaction log that says which files at {@code location} count.
   */
  static void rejectTransactionLog(String name, String location) {
    if (name.equals("_delta_log") || name.equals(".hoodie")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          location
              + " contains "
              + name
              + ". The files of a Delta Lake or Hudi table include deleted rows; write the table as"
              + " plain Parquet first");
    }
  }

  /** Spark's rule: {@code _SUCCESS} and {@code .x.crc} are hidden, but {@code _day=1} is not. */
  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }
}
