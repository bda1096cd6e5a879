package io.willow.format;

import io.willow.columnar.Batch;
import java.util.Map;

/** Writes a task's rows to a sequence of files. No rows, no file. */
public interface RowWriter extends AutoCloseable {
  /** Ends the current file. Later rows go to files of the partition with {@code values}. */
  void startPartition(Map<String, String> values);

  void writeBatch(Batch batch);

  /** Completes the current file, if it has rows. Call this after the last batch. */
  void finishFile();

  /** Frees all memory, and discards an unfinished file. */
  @Override
  void close();
}
