package io.willow.exec.function.runtime;

import io.willow.columnar.ByteWriter;
import java.io.Flushable;

/** Appends text to the current value of a {@link ByteWriter}, through a small heap buffer. */
public final class OffHeapText implements Appendable, Flushable {
  private static final int MAX_PENDING_LENGTH = 8192;

  private final ByteWriter writer;
  private final StringBuilder pending = new StringBuilder();

  public OffHeapText(ByteWriter writer) {
    this.writer = writer;
  }

  @Override
  public OffHeapText append(CharSequence text, int start, int end) {
    pending.append(text, start, end);
    if (pending.length() > MAX_PENDING_LENGTH
        && !Character.isHighSurrogate(pending.charAt(pending.length() - 1))) {
      flush();
    }
    return this;
  }

  @Override
  public OffHeapText append(CharSequence text) {
    return append(text, 0, text.length());
  }

  @Override
  public OffHeapText append(char character) {
    return append(String.valueOf(character));
  }

  @Override
  public void flush() {
    writer.writeUtf8(pending.toString());
    pending.setLength(0);
  }
}
