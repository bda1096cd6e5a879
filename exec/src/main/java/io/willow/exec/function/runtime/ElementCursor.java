package io.willow.exec.function.runtime;

import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;

/** Decodes the elements of a nested value one after another. */
public final class ElementCursor {
  private final DataType parentType;
  private final ValueBuffer buffer;
  private final long end;
  private long position;
  private int index = -1;
  private boolean isNull;

  /** Starts before the first element. {@code buffer} holds the current element. */
  public ElementCursor(DataType parentType, long view, ValueBuffer buffer) {
    this.parentType = parentType;
    this.buffer = buffer;
    this.position = StringView.dataAddress(view);
    this.end = position + StringView.length(view);
  }

  /** Moves to the next element; returns false if there is none. */
  public boolean advance() {
    if (position == end) {
      return false;
    }
    index++;
    isNull = NestedEncoding.isNull(position);
    position = isNull ? position + 1 : buffer.decode(getType(), position);
    return true;
  }

  public int index() {
    return index;
  }

  public DataType getType() {
    return NestedEncoding.getElementType(parentType, index);
  }

  public boolean isMapValue() {
    return parentType.kind() == TypeKind.MAP && index % 2 == 1;
  }

  public boolean isNull() {
    return isNull;
  }

  /** Returns the address of the non-null element, in vector layout. */
  public long getValue() {
    return buffer.getSlot();
  }
}
