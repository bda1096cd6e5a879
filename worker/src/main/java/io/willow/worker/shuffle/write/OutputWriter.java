package io.willow.worker.shuffle.write;

import io.willow.exec.BatchSink;
import io.willow.worker.shuffle.TaskOutput;

/** Turns a task's rows into a {@link TaskOutput}. Closing it frees whatever is unfinished. */
public interface OutputWriter extends BatchSink, AutoCloseable {
  /** Returns the output, which the caller then owns. */
  TaskOutput finish();

  long getRowCount();

  /** Returns an upper bound on the size of the largest row. */
  long maxRowBytes();

  @Override
  void close();
}
