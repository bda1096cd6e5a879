package io.willow.sql.binder;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A regular expression that selects columns. It runs on a coordinator, so its work is bounded. */
final class ColumnPattern {
  /** For all names together. */
  private static final long MAX_READ_COUNT = 100_000_000;

  private final Pattern pattern;
  private long readCount;

  ColumnPattern(String text) {
    try {
      pattern = Pattern.compile(text, Pattern.CASE_INSENSITIVE);
    } catch (PatternSyntaxException e) {
      throw Errors.createInvalid(
          "The column pattern " + text + " is invalid: " + e.getDescription());
    }
  }

  boolean matchesName(String name) {
    return pattern.matcher(new CountingName(name)).matches();
  }

  private final class CountingName implements CharSequence {
    private final String name;

    CountingName(String name) {
      this.name = name;
    }

    @Override
    public char charAt(int index) {
      if (++readCount > MAX_READ_COUNT) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "The column pattern %s backtracks over more than %,d characters"
                .formatted(pattern, MAX_READ_COUNT));
      }
      return name.charAt(index);
    }

    @Override
    public int length() {
      return name.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return name.subSequence(start, end);
    }

    @Override
    public String toString() {
      return name;
    }
  }
}
