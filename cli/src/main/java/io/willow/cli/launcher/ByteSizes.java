package io.willow.cli.launcher;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between byte counts and sizes such as {@code 256m}. Units are powers of 1,024. */
public final class ByteSizes {
  private static final String UNITS = "KMGT";
  private static final Pattern SIZE = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?) ?([KMGT])(?:I?B)?");

  private ByteSizes() {}

  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text.toUpperCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a size such as 256m or 8g, got '" + text + "'");
    }
    return (long)
        Math.scalb(
            Double.parseDouble(matcher.group(1)), 10 * (UNITS.indexOf(matcher.group(2)) + 1));
  }

  public static String formatSize(long bytes) {
    int exponent = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, UNITS.length());
    return exponent == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %cB",
            Math.scalb((double) bytes, -10 * exponent),
            UNITS.charAt(exponent - 1));
  }
}
