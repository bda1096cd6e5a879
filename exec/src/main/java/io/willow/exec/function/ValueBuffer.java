package io.willow.exec.function;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** Scratch space for one value of any type. Code that recurses into nested values chains these. */
final class ValueBuffer {
  private final Scratch scratch;
  private final long slot;
  private final ByteWriter writer;
  private @Nullable ValueBuffer next;

  ValueBuffer(Scratch scratch) {
    this.scratch = scratch;
    this.slot = scratch.allocate(StringView.BYTES);
    this.writer = new ByteWriter(scratch);
  }

  /** Returns the address of the value, in vector layout. */
  long getSlot() {
    return slot;
  }

  ByteWriter getWriter() {
    return writer;
  }

  /**
   * Decodes a non-null element into {@link #getSlot} and returns the address of the next element.
   */
  long decode(DataType type, long element) {
    return NestedEncoding.readElement(type, element, slot, writer);
  }

  /** Discards the unfinished values of this buffer and its successors. */
  void discardUnfinished() {
    writer.truncate(0);
    if (next != null) {
      next.discardUnfinished();
    }
  }

  /** Returns the buffer for the next nesting level. */
  ValueBuffer next() {
    if (next == null) {
      next = new ValueBuffer(scratch);
    }
    return next;
  }
}
