package io.willow.exec.window;

import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.memory.NativeMemory;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A spillable list of row indexes. */
final class IndexBuffer {
  private static final RowLayout LAYOUT = new RowLayout(List.of(), Long.BYTES);

  private final WindowStorage storage;
  private final SpillableRowBuffer buffer;

  IndexBuffer(WindowStorage storage) {
    this.storage = storage;
    this.buffer = storage.createBuffer(LAYOUT);
  }

  void append(long rowIndex) {
    NativeMemory.putLong(buffer.allocateRow(LAYOUT.getFixedBytes()), rowIndex);
  }

  /** Returns a function from list position to element, which is fast for nearby positions. */
  LongUnaryOperator openReader() {
    RowBufferReader reader = storage.openReader(buffer);
    return position -> NativeMemory.getLong(reader.getRow(position));
  }
}
