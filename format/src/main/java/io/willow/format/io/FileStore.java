package io.willow.format.io;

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

  /** Atomically creates or replaces the file at {@code location}, and its parent directories. */
  void writeFile(String location, InputStream content, long length) throws IOException;

  /** Spark's rule: {@code _SUCCESS} and {@code .x.crc} are hidden, but {@code _day=1} is not. */
  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }
}
