package io.willow.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.format.FileOptions;
import java.nio.charset.Charset;
import java.util.List;

/**
 * The options of {@code ROW FORMAT DELIMITED}.
 *
 * @param separators one character for each level of nesting, starting with that of the columns
 * @param escape a character, or -1
 */
record HiveDialect(String separators, int escape, String nullText) {
  static HiveDialect ofOptions(FileOptions options) {
    StringBuilder separators = new StringBuilder("\1\2\3\4\5\6\7\10");
    options
        .get("serialization.format")
        .ifPresent(text -> separators.setCharAt(0, parseSeparator(text)));
    List<String> names = List.of("field.delim", "collection.delim", "mapkey.delim");
    for (int level = 0; level < names.size(); level++) {
      if (options.values().get(names.get(level)) instanceof String text) {
        separators.setCharAt(level, parseSeparator(text));
      }
    }
    return new HiveDialect(
        separators.toString(),
        options.get("escape.delim").map(text -> (int) parseSeparator(text)).orElse(-1),
        options.get("serialization.null.format").orElse("\\N"));
  }

  /**
   * Returns whether text is handled as one character per byte, which keeps the bytes that are not
   * UTF-8, as Hive does.
   */
  static boolean keepsBytes(FileOptions options) {
    HiveDialect dialect = ofOptions(options);
    return options.get("encoding").map(Charset::forName).orElse(UTF_8).equals(UTF_8)
        && dialect.escape <= Byte.MAX_VALUE
        && dialect.separators.chars().allMatch(separator -> separator <= Byte.MAX_VALUE);
  }

  /** Returns this dialect for text that has one character per byte. */
  HiveDialect toByteDialect() {
    return new HiveDialect(separators, escape, new String(nullText.getBytes(UTF_8), ISO_8859_1));
  }

  /** Hive takes a number as a byte value, and otherwise the first character. */
  private static char parseSeparator(String text) {
    return text.matches("\\d{1,3}") ? (char) Integer.parseInt(text) : text.charAt(0);
  }
}
