package io.willow.format.orc.stream;

/** The widths that version 2 of the integer encoding can state in five bits. */
public final class BitWidths {
  private static final int MAX_EXACT_WIDTH = 24;
  private static final int[] LARGE_WIDTHS = {26, 28, 30, 32, 40, 48, 56, 64};

  private BitWidths() {}

  public static int decodeWidth(int code) {
    return code < MAX_EXACT_WIDTH ? code + 1 : LARGE_WIDTHS[code - MAX_EXACT_WIDTH];
  }

  /** Returns the code of the smallest width of at least {@code bits}, which is 0 to 64. */
  public static int encodeWidth(int bits) {
    int code = Math.clamp(bits - 1, 0, MAX_EXACT_WIDTH);
    while (decodeWidth(code) < bits) {
      code++;
    }
    return code;
  }
}
