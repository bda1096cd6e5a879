package io.willow.columnar;

import io.willow.memory.NativeMemory;

/**
 * The encoding of arrays, structs and maps as byte strings. It is order-preserving: operators hash,
 * compare and sort nested values as BINARY. It is canonical except that -0.0 precedes 0.0, so the
 * planner applies {@link #normalizeZeros} to keys. It never reaches durable storage.
 *
 * <p>A nested value is a sequence of <em>elements</em>: an array's elements, a struct's fields, or
 * a map's alternating keys and values in insertion order. An element is the byte {@link #NULL}, or
 * the byte {@link #PRESENT} followed by:
 *
 * <ul>
 *   <li>for a fixed-width type, big-endian bytes that sort as unsigned, with NaN normalized;
 *   <li>for a string, its bytes, with 0 written as (1, 1) and 1 as (1, 2), then {@link #END};
 *   <li>for a nested type, its elements, then {@link #END}.
 * </ul>
 *
 * <p>A top-level value has no tag and no terminator, so an inner nested value is a substring of its
 * parent and is extracted without a copy.
 */
public final class NestedEncoding {
  public static final int END = 0;
  public static final int NULL = 1;
  public static final int PRESENT = 2;

  private static final int ESCAPE = 1;

  private NestedEncoding() {}

  /** Appends the value in {@code row} of {@code vector}, which may be NULL, as an element. */
  public static void writeElement(Vector vector, int row, ByteWriter writer) {
    if (vector.isNull(row)) {
      writer.writeByte(NULL);
    } else {
      writeElement(vector.type(), vector.valueAddress(row), writer);
    }
  }

  /** Appends the non-null value at address {@code value}, in vector layout, as an element. */
  public static void writeElement(DataType type, long value, ByteWriter writer) {
    writer.writeByte(PRESENT);
    switch (type.physicalType()) {
      case BOOLEAN -> writer.writeByte(NativeMemory.getByte(value));
      case INT32 -> writeInt(NativeMemory.getInt(value), writer);
      case INT64 -> writeLong(NativeMemory.getLong(value), writer);
      case INT128 -> {
        writeLong(NativeMemory.getLong(value + 8), writer);
        writeLong(NativeMemory.getLong(value) ^ Long.MIN_VALUE, writer);
      }
      case FLOAT ->
          writeInt(flipNegative(Float.floatToIntBits(NativeMemory.getFloat(value))), writer);
      case DOUBLE ->
          writeLong(flipNegative(Double.doubleToLongBits(NativeMemory.getDouble(value))), writer);
      case VIEW -> {
        if (type.isNested()) {
          writer.writeView(value);
        } else {
          writeEscaped(StringView.dataAddress(value), StringView.length(value), writer);
        }
        writer.writeByte(END);
      }
    }
  }

  private static void writeInt(int value, ByteWriter writer) {
    NativeMemory.putInt(writer.reserve(4), Integer.reverseBytes(value ^ Integer.MIN_VALUE));
  }

  private static void writeLong(long value, ByteWriter writer) {
    NativeMemory.putLong(writer.reserve(8), Long.reverseBytes(value ^ Long.MIN_VALUE));
  }

  private static int readInt(long address) {
    return Integer.reverseBytes(NativeMemory.getInt(address)) ^ Integer.MIN_VALUE;
  }

  private static long readLong(long address) {
    return Long.reverseBytes(NativeMemory.getLong(address)) ^ Long.MIN_VALUE;
  }

  /** Maps IEEE 754 bits to a signed integer of the same order, and back. */
  private static int flipNegative(int bits) {
    return bits ^ ((bits >> 31) >>> 1);
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  private static void writeEscaped(long data, int length, ByteWriter writer) {
    int runStart = 0;
    for (int index = 0; index < length; index++) {
      int value = NativeMemory.getByte(data + index) & 0xFF;
      if (value <= ESCAPE) {
        writer.writeBytes(data + runStart, index - runStart);
        writer.writeByte(ESCAPE);
        writer.writeByte(value + 1);
        runStart = index + 1;
      }
    }
    writer.writeBytes(data + runStart, length - runStart);
  }

  /** Returns whether the element at address {@code element} is NULL. */
  public static boolean isNull(long element) {
    return NativeMemory.getByte(element) == NULL;
  }

  /** Returns the address that follows the element of {@code type} at {@code element}. */
  public static long skipElement(DataType type, long element) {
    long position = element + 1;
    if (isNull(element)) {
      return position;
    }
    if (type.physicalType() != PhysicalType.VIEW) {
      return position + type.physicalType().byteWidth();
    }
    if (type.isNested()) {
      for (int index = 0; NativeMemory.getByte(position) != END; index++) {
        position = skipElement(getElementType(type, index), position);
      }
    } else {
      while (NativeMemory.getByte(position) != END) {
        position++;
      }
    }
    return position + 1;
  }

  /** Replaces each -0.0 in the element at {@code element} by 0.0, and returns the next address. */
  public static long normalizeZeros(DataType type, long element) {
    long position = element + 1;
    if (isNull(element)) {
      return position;
    }
    if (type.isNested()) {
      for (int index = 0; NativeMemory.getByte(position) != END; index++) {
        position = normalizeZeros(getElementType(type, index), position);
      }
      return position + 1;
    }
    // The flipped bits of -0.0 are -1.
    if (type.kind() == TypeKind.FLOAT && readInt(position) == -1) {
      NativeMemory.putInt(position, Integer.reverseBytes(Integer.MIN_VALUE));
    } else if (type.kind() == TypeKind.DOUBLE && readLong(position) == -1) {
      NativeMemory.putLong(position, Long.reverseBytes(Long.MIN_VALUE));
    }
    return skipElement(type, element);
  }

  /** Returns the type of element {@code index} in the sequence that encodes a {@code parent}. */
  public static DataType getElementType(DataType parent, int index) {
    return parent.childType(index % parent.children().size());
  }

  /**
   * Decodes an element into {@code row} of {@code target}, a flat vector with an all-valid bitmap.
   *
   * @return the address of the next element
   */
  public static long readElement(long element, Vector target, int row, ByteWriter writer) {
    if (isNull(element)) {
      Validity.setNull(target.validity(), row);
      return element + 1;
    }
    return readElement(target.type(), element, target.valueAddress(row), writer);
  }

  /**
   * Decodes a non-null element to vector layout at {@code target}. A view refers to the element's
   * own bytes, except that a string with escapes is copied to {@code writer}, which must be empty.
   *
   * @return the address of the next element
   */
  public static long readElement(DataType type, long element, long target, ByteWriter writer) {
    long payload = element + 1;
    long next = skipElement(type, element);
    switch (type.physicalType()) {
      case BOOLEAN -> NativeMemory.putByte(target, NativeMemory.getByte(payload));
      case INT32 -> NativeMemory.putInt(target, readInt(payload));
      case INT64 -> NativeMemory.putLong(target, readLong(payload));
      case INT128 -> {
        NativeMemory.putLong(target + 8, readLong(payload));
        NativeMemory.putLong(target, readLong(payload + 8) ^ Long.MIN_VALUE);
      }
      case FLOAT -> NativeMemory.putInt(target, flipNegative(readInt(payload)));
      case DOUBLE -> NativeMemory.putLong(target, flipNegative(readLong(payload)));
      case VIEW -> {
        int length = (int) (next - 1 - payload);
        if (type.isNested()) {
          StringView.set(target, payload, length);
        } else {
          readEscaped(payload, length, target, writer);
        }
      }
    }
    return next;
  }

  private static void readEscaped(long data, int length, long view, ByteWriter writer) {
    int runStart = 0;
    for (int index = 0; index < length; index++) {
      if (NativeMemory.getByte(data + index) == ESCAPE) {
        writer.writeBytes(data + runStart, index - runStart);
        index++;
        writer.writeByte(NativeMemory.getByte(data + index) - 1);
        runStart = index + 1;
      }
    }
    if (runStart == 0) {
      StringView.set(view, data, length);
    } else {
      writer.writeBytes(data + runStart, length - runStart);
      writer.finish(view);
    }
  }
}
