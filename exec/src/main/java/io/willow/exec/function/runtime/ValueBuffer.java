package io.willow.exec.function.runtime;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** Scratch space for one value of any type. Code that recurses into nested values chains these. */
public final class ValueBuffer {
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
  public long getSlot() {
    return slot;
  }

  public ByteWriter getWriter() {
    return writer;
  }

  /**
   * Decodes a non-null element into {@link #getSlot} and returns the address of the next element.
   */
  long decode(DataType type, long element) {
    return NestedEncoding.readElement(type, element, slot, writer);
  }

  /** Discards the unfinished values of this buffer and its successors. */
  public void discardUnfinished() {
    writer.truncate(0);
    if (next != null) {
      next.discardUnfinished();
    }
  }

  /** Returns the buffer for the next nesting level. */
  public ValueBuffer next() {
    if (next == null) {
      next = new ValueBuffer(scratch);
    }
    return next;
  }
}
