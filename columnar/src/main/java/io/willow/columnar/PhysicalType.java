package io.willow.columnar;

/** The in-memory representation of one value. All representations are little-endian. */
public enum PhysicalType {
  /** One byte, 0 or 1. */
  BOOLEAN(1),
  /** TINYINT, SMALLINT, INTEGER and DATE (days since 1970-01-01). */
  INT32(4),
  /** BIGINT, TIMESTAMP (microseconds since 1970-01-01) and unscaled decimals to 18 digits. */
  INT64(8),
  /** Unscaled decimals of 19 to 38 digits in two's complement, low word first. */
  INT128(16),
  FLOAT(4),
  DOUBLE(8),
  /** A string view: VARCHAR (UTF-8), BINARY, and encoded arrays, structs and maps. */
  VIEW(16);

  private final int byteWidth;

  PhysicalType(int byteWidth) {
    this.byteWidth = byteWidth;
  }

  public int byteWidth() {
    return byteWidth;
  }
}
