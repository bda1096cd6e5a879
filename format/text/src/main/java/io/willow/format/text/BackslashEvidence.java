package io.willow.format.text;

import java.util.regex.Pattern;

/** What the start of a CSV file with escaped quotes shows about its other backslashes. */
final class BackslashEvidence {
  /** What follows a backslash in the output of Spark, MySQL or a writer of JSON strings. */
  private static final String ESCAPED_CHARACTERS = "\\\"'/0nrtu\r\n\t,;|";

  private BackslashEvidence() {}

  /** Returns whether a quoted value has a backslash that no writer means as an escape. */
  static boolean hasUnescapedBackslash(String sample) {
    boolean isInQuotes = false;
    int index = 0;
    while (index + 1 < sample.length()) {
      char character = sample.charAt(index++);
      if (isInQuotes
          && character == '\\'
          && ESCAPED_CHARACTERS.indexOf(sample.charAt(index++)) < 0) {
        return true;
      }
      isInQuotes ^= character == '"';
    }
    return false;
  }

  /**
   * R quotes every name and no number. Spark quotes only what needs it, or with {@code quoteAll}
   * everything.
   */
  static boolean isQuotedAsByR(String sample, char delimiter) {
    String separator = Pattern.quote(String.valueOf(delimiter));
    return Pattern.compile("(?:\"[\\w. ]*+\"" + separator + "?)++\\R").matcher(sample).lookingAt()
        && Pattern.compile("(?m)(?:^|%1$s)-?\\d[\\d.]*+(?:%1$s|$)".formatted(separator))
            .matcher(sample.replaceAll("\"(?:[^\"\\\\]++|\\\\.)*+\"", "\"\""))
            .find();
  }
}
