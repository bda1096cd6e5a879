package io.willow.exec.function.regex;

import io.willow.columnar.ErrorCode;
import io.willow.exec.function.runtime.RowException;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;

/** The matches of {@link java.util.regex}, with its indexes converted to byte offsets. */
final class BacktrackingMatcher implements RegexMatcher {
  private final Matcher matcher;
  private final IntUnaryOperator toByteOffset;
  private final int row;

  BacktrackingMatcher(Matcher matcher, IntUnaryOperator toByteOffset, int row) {
    this.matcher = matcher;
    this.toByteOffset = toByteOffset;
    this.row = row;
  }

  @Override
  public boolean find() {
    try {
      while (matcher.find()) {
        // After an empty match, the JDK can find another inside a surrogate pair.
        if (start() != toByteOffset.applyAsInt(matcher.start() - 1)) {
          return true;
        }
      }
      return false;
    } catch (StackOverflowError e) {
      // Deeply nested groups take many frames between two checks.
      throw newDepthError(row);
    }
  }

  @Override
  public int groupCount() {
    return matcher.groupCount();
  }

  @Override
  public Map<String, Integer> namedGroups() {
    return matcher.namedGroups();
  }

  @Override
  public int start(int group) {
    return toByteOffset.applyAsInt(matcher.start(group));
  }

  @Override
  public int end(int group) {
    return toByteOffset.applyAsInt(matcher.end(group));
  }

  static RowException newDepthError(int row) {
    return new RowException(
        ErrorCode.LIMIT_EXCEEDED,
        row,
        "A group of the regular expression repeats too often; use a character class or a possessive quantifier");
  }
}
