package io.willow.sql.syntax;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;

/**
 * The text of a script or statement, whose offsets locate tokens and errors.
 *
 * @param hasSingleFileHint whether the text has the hint COALESCE(1) or REPARTITION(1)
 */
public record SourceText(String text, boolean hasSingleFileHint) {
  public static final int MAX_CHARACTERS = 4 << 20;

  public SourceText {
    if (text.length() > MAX_CHARACTERS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement has " + text.length() + " characters; the limit is " + MAX_CHARACTERS);
    }
  }

  public SourceText(String text) {
    this(text, false);
  }

  public WillowException createError(ErrorCode code, int offset, String message) {
    if (text.isEmpty() && offset > 0) {
      // The statement is not SQL text.
      return new WillowException(code, message);
    }
    // The offsets in a column's default value refer to another text.
    String prefix = text.substring(0, Math.min(offset, text.length()));
    return new WillowException(
        code,
        "At line %d, column %d: %s"
            .formatted(
                countLineBreaks(prefix) + 1, prefix.length() - prefix.lastIndexOf('\n'), message));
  }

  public static int countLineBreaks(String text) {
    int count = 0;
    for (int offset = text.indexOf('\n'); offset >= 0; offset = text.indexOf('\n', offset + 1)) {
      count++;
    }
    return count;
  }
}
