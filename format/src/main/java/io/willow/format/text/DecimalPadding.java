package io.willow.format.text;

import java.util.regex.Pattern;

/**
 * Distinguishes codes such as {@code 010.1} and {@code 010.10} from zero-padded numbers. Numbers
 * have one scale and one minimum width, so different texts never become the same value.
 */
final class DecimalPadding {
  private static final Pattern PADDED_VALUE = Pattern.compile("0\\d+\\.\\d+");

  private static final Pattern ZERO = Pattern.compile("[0.]+");

  private int paddedLength;
  private int minLength = Integer.MAX_VALUE;
  private int minScale = Integer.MAX_VALUE;
  private int maxScale;

  void addValue(String text) {
    // A missing or non-finite amount is often written without the format.
    if (ZERO.matcher(text).matches() || !Character.isDigit(text.charAt(text.length() - 1))) {
      return;
    }
    if (PADDED_VALUE.matcher(text).matches()) {
      paddedLength = Math.max(paddedLength, text.length());
    }
    int scale = text.contains(".") ? text.length() - 1 - text.indexOf('.') : 0;
    minScale = Math.min(minScale, scale);
    maxScale = Math.max(maxScale, scale);
    minLength = Math.min(minLength, text.length());
  }

  boolean hasCodes() {
    return paddedLength > 0 && (minLength < paddedLength || minScale < maxScale);
  }
}
