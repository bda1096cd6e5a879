package io.willow.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.format.HivePartitions;
import java.net.URLEncoder;
import java.util.regex.Pattern;

/**
 * Distinguishes codes such as {@code 010.1} and {@code 010.10} from zero-padded numbers. Numbers
 * have one scale and one minimum width, so different texts never become the same value.
 */
final class DecimalPadding {
  /** An option with the {@link #encodeLine} of each zero-padded column. Earlier tables lack it. */
  static final String PADDED_COLUMNS = "padded-columns";

  private static final Pattern PADDED_VALUE = Pattern.compile("0\\d+\\.\\d+");

  private static final Pattern ZERO = Pattern.compile("[0.]+");

  private int paddedLength;
  private int minLength = Integer.MAX_VALUE;
  private int minScale = Integer.MAX_VALUE;
  private int maxScale;

  /** Returns the padding that the sample of {@code column} had, from {@link #PADDED_COLUMNS}. */
  static DecimalPadding decodeOption(String option, String column) {
    DecimalPadding padding = new DecimalPadding();
    for (String line : option.lines().toList()) {
      String[] fields = line.split(" ", 3);
      if (fields[2].equals(encodeName(column))) {
        padding.paddedLength = Integer.parseInt(fields[0]);
        padding.maxScale = Integer.parseInt(fields[1]);
      }
    }
    return padding;
  }

  /** Returns an empty string if no value is padded. */
  String encodeLine(String column) {
    return paddedLength == 0 ? "" : paddedLength + " " + maxScale + " " + encodeName(column) + "\n";
  }

  private static String encodeName(String column) {
    return URLEncoder.encode(HivePartitions.toKey(column), UTF_8);
  }

  /** Returns whether the number {@code text} has the sampled padding, or none like the sample. */
  boolean acceptsValue(String text) {
    boolean isPadded =
        text.charAt(0) == '0' && !text.startsWith("0.") && PADDED_VALUE.matcher(text).matches();
    boolean hasFormat =
        paddedLength == 0
            ? !isPadded
            : getScale(text) == maxScale
                && (isPadded ? text.length() == paddedLength : text.length() >= paddedLength);
    return hasFormat || isUnformatted(text);
  }

  /** A missing or non-finite amount is often written without the format. */
  private static boolean isUnformatted(String text) {
    return ZERO.matcher(text).matches() || !Character.isDigit(text.charAt(text.length() - 1));
  }

  private static int getScale(String text) {
    return text.contains(".") ? text.length() - 1 - text.indexOf('.') : 0;
  }

  void addValue(String text) {
    if (isUnformatted(text)) {
      return;
    }
    if (PADDED_VALUE.matcher(text).matches()) {
      paddedLength = Math.max(paddedLength, text.length());
    }
    int scale = getScale(text);
    minScale = Math.min(minScale, scale);
    maxScale = Math.max(maxScale, scale);
    minLength = Math.min(minLength, text.length());
  }

  boolean hasCodes() {
    return paddedLength > 0 && (minLength < paddedLength || minScale < maxScale);
  }
}
