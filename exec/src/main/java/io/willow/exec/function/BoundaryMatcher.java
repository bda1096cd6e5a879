package io.willow.exec.function;

import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Matches with the JDK where SafeRE disagrees with it: {@code $} before a final line terminator,
 * and {@code \b} beside a combining mark. SafeRE takes over if that exceeds a linear budget.
 */
final class BoundaryMatcher implements RegexMatcher {
  private static final Pattern END_ANCHOR = Pattern.compile("\\$|\\\\Z");
  private static final Pattern WORD_BOUNDARY = Pattern.compile("\\\\[bB]");
  private static final int READS_PER_BYTE = 256;

  /** Bounds the alternatives that can be tried between two reads. */
  private static final int MAX_GROUP_COUNT = 12;

  /** Tells the texts on which the two libraries can disagree about one pattern. */
  record Trigger(boolean hasEndAnchor, boolean hasWordBoundary) {
    static Trigger create(String pattern) {
      boolean isSimple = pattern.chars().filter(c -> c == '(').count() <= MAX_GROUP_COUNT;
      return new Trigger(
          isSimple && END_ANCHOR.matcher(pattern).find(),
          isSimple && WORD_BOUNDARY.matcher(pattern).find());
    }

    boolean isPossible() {
      return hasEndAnchor || hasWordBoundary;
    }

    boolean appliesTo(long data, int length) {
      return length > 0
          && length <= Invocation.MAX_STRING_BYTES
          && ((hasEndAnchor && endsWithLineTerminator(data, length))
              || (hasWordBoundary && containsCombiningMark(data, length)));
    }
  }

  private final Supplier<RegexMatcher> linearFactory;
  private RegexMatcher matcher;
  private int matchCount;

  BoundaryMatcher(Pattern pattern, long data, int length, Supplier<RegexMatcher> linearFactory) {
    this.linearFactory = linearFactory;
    matcher = new BacktrackingMatcher(pattern, data, length, 0, READS_PER_BYTE * (length + 1L));
  }

  private static boolean endsWithLineTerminator(long data, int length) {
    int start = Utf8.findPreviousCharacter(data, length);
    return "\n\r\u0085\u2028\u2029".indexOf(Utf8.readCodePoint(data + start, length - start)) >= 0;
  }

  private static boolean containsCombiningMark(long data, int length) {
    for (int offset = Utf8.isAscii(data, length) ? length : 0; offset < length; ) {
      int next = Utf8.findNextCharacter(data, length, offset);
      if (Character.getType(Utf8.readCodePoint(data + offset, next - offset))
          == Character.NON_SPACING_MARK) {
        return true;
      }
      offset = next;
    }
    return false;
  }

  @Override
  public boolean find() {
    try {
      boolean isFound = matcher.find();
      matchCount++;
      return isFound;
    } catch (RowException _) {
      matcher = linearFactory.get();
      for (int index = 0; index < matchCount; index++) {
        matcher.find();
      }
      return matcher.find();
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
    return matcher.start(group);
  }

  @Override
  public int end(int group) {
    return matcher.end(group);
  }
}
