package io.willow.api;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JDBC's patterns of names, which ignore case and have a backslash as their escape character. */
public final class LikePatterns {
  private static final Pattern TOKEN = Pattern.compile("(?s)(%+)|(_)|\\\\?(.)");
  private static final int ANY_TEXT = -1;
  private static final int ANY_CHARACTER = -2;

  private LikePatterns() {}

  /** A null {@code pattern} matches every name. */
  public static Predicate<String> compileLikePattern(@Nullable String pattern) {
    int[] tokens =
        TOKEN
            .matcher(requireNonNullElse(pattern, "%"))
            .results()
            .mapToInt(
                token ->
                    token.group(3) != null
                        ? foldCase(token.group(3).codePointAt(0))
                        : token.group(1) != null ? ANY_TEXT : ANY_CHARACTER)
            .toArray();
    return name -> matchesTokens(tokens, name.codePoints().map(LikePatterns::foldCase).toArray());
  }

  /**
   * Only the latest {@code %} is extended after a mismatch, since the leftmost match of the tokens
   * before it is the best one. A regular expression would extend each, in exponential time.
   */
  private static boolean matchesTokens(int[] tokens, int[] name) {
    int tokenIndex = 0;
    int nameIndex = 0;
    int retryTokenIndex = -1;
    int retryNameIndex = 0;
    while (nameIndex < name.length || tokenIndex < tokens.length) {
      if (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_TEXT) {
        retryTokenIndex = ++tokenIndex;
        retryNameIndex = nameIndex;
      } else if (nameIndex == name.length) {
        return false;
      } else if (tokenIndex < tokens.length
          && (tokens[tokenIndex] == ANY_CHARACTER || tokens[tokenIndex] == name[nameIndex])) {
        tokenIndex++;
        nameIndex++;
      } else if (retryTokenIndex < 0) {
        return false;
      } else {
        tokenIndex = retryTokenIndex;
        nameIndex = ++retryNameIndex;
      }
    }
    return true;
  }

  private static int foldCase(int codePoint) {
    return Character.toLowerCase(Character.toUpperCase(codePoint));
  }
}
