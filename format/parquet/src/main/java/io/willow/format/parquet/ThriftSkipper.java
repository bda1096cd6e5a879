package io.willow.format.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;

/**
 * Skips values of Thrift's compact protocol without decoding them. Every scan task passes over the
 * chunks of all row groups, and the library allocates an object for each field that it skips.
 */
record ThriftSkipper(InputStream input) {
  private static final int STOP = 0;
  private static final int TRUE = 1;
  private static final int FALSE = 2;
  private static final int BYTE = 3;
  private static final int I16 = 4;
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int DOUBLE = 7;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int SET = 10;
  private static final int MAP = 11;
  private static final int STRUCT = 12;
  private static final int UUID = 13;
  private static final int UUID_BYTES = 16;

  /** A header has a type in its low half, and a field id delta or a list size in its high half. */
  private static final int TYPE_BITS = 4;

  private static final int TYPE_MASK = (1 << TYPE_BITS) - 1;

  void skipStruct(int maxDepth) throws IOException {
    for (int header = readByte(); (header & TYPE_MASK) != STOP; header = readByte()) {
      if (header >> TYPE_BITS == 0) {
        readVarint();
      }
      // A boolean field has its value in its type.
      if ((header & TYPE_MASK) > FALSE) {
        skipValue(header & TYPE_MASK, maxDepth - 1);
      }
    }
  }

  private void skipValue(int type, int maxDepth) throws IOException {
    if (maxDepth <= 0) {
      throw new IOException("values are nested too deeply");
    }
    switch (type) {
      case TRUE, FALSE, BYTE -> readByte();
      case I16, I32, I64 -> readVarint();
      case DOUBLE -> skipBytes(Double.BYTES);
      case BINARY -> skipBytes(readVarint());
      case UUID -> skipBytes(UUID_BYTES);
      case STRUCT -> skipStruct(maxDepth);
      case LIST, SET -> {
        int header = readByte();
        for (long count = header >> TYPE_BITS == TYPE_MASK ? readVarint() : header >> TYPE_BITS;
            count > 0;
            count--) {
          skipValue(header & TYPE_MASK, maxDepth - 1);
        }
      }
      case MAP -> {
        long count = readVarint();
        for (int types = count == 0 ? 0 : readByte(); count > 0; count--) {
          skipValue(types >> TYPE_BITS, maxDepth - 1);
          skipValue(types & TYPE_MASK, maxDepth - 1);
        }
      }
      default -> throw new IOException("a value has the unknown type " + type);
    }
  }

  private void skipBytes(long count) throws IOException {
    for (long index = 0; index < count; index++) {
      readByte();
    }
  }

  private long readVarint() throws IOException {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  private int readByte() throws IOException {
    int value = input.read();
    if (value < 0) {
      throw new EOFException("it ends within a value");
    }
    return value;
  }
}
