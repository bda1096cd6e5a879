package io.willow.exec.function;

import io.willow.columnar.ErrorCode;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Matches with {@link java.util.regex}, for the patterns that have no linear-time matcher:
 * lookarounds, backreferences and possessive quantifiers. Its time and stack depth are limited by
 * counts, so that whether a row fails does not depend on the machine or the JIT compiler.
 */
final class BacktrackingMatcher implements RegexMatcher {
  /** The heap per byte of text: its characters and their offsets. */
  static final int HEAP_FACTOR = 6;

  static final long MAX_READ_COUNT = 500_000_000;

  /** A repeated group recurses per repetition. This many frames fit a thread's stack. */
  private static final int MAX_STACK_DEPTH = 4000;

  private static final int READS_PER_DEPTH_CHECK = 256;
  static final Pattern REPEATED_GROUP = Pattern.compile("\\)[*+{]");

  private final char[] characters;
  private final int[] offsets;
  private final Matcher matcher;
  private final boolean checksDepth;
  private final int row;
  private final long maxReadCount;
  private int length;
  private long readCount;

  BacktrackingMatcher(Pattern pattern, long data, int byteCount, int row, long maxReadCount) {
    this.row = row;
    this.maxReadCount = maxReadCount;
    characters = new char[byteCount];
    offsets = new int[byteCount + 1];
    for (int offset = 0; offset < byteCount; ) {
      int next = Utf8.findNextCharacter(data, byteCount, offset);
      int codePoint = Utf8.readCodePoint(data + offset, next - offset);
      boolean isValid =
          Character.isValidCodePoint(codePoint) && Character.charCount(codePoint) <= next - offset;
      int count = Character.toChars(isValid ? codePoint : 0xFFFD, characters, length);
      Arrays.fill(offsets, length, length + count, offset);
      length += count;
      offset = next;
    }
    offsets[length] = byteCount;
    checksDepth =
        length > READS_PER_DEPTH_CHECK && REPEATED_GROUP.matcher(pattern.pattern()).find();
    matcher = pattern.matcher(new CountingText());
  }

  @Override
  public boolean find() {
    try {
      return matcher.find();
    } catch (StackOverflowError e) {
      // Deeply nested groups take many frames between two checks.
      throw newDepthError();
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
    return matcher.start(group) < 0 ? -1 : offsets[matcher.start(group)];
  }

  @Override
  public int end(int group) {
    return matcher.end(group) < 0 ? -1 : offsets[matcher.end(group)];
  }

  private void checkLimits() {
    if (readCount > maxReadCount) {
      throw new RowException(
          ErrorCode.LIMIT_EXCEEDED,
          row,
          "The regular expression backtracks over more than " + maxReadCount + " characters");
    }
    if (checksDepth
        && StackWalker.getInstance()
                .walk(
                    frames ->
                        frames.takeWhile(frame -> !frame.getMethodName().equals("find")).count())
            > MAX_STACK_DEPTH) {
      throw newDepthError();
    }
  }

  private RowException newDepthError() {
    return new RowException(
        ErrorCode.LIMIT_EXCEEDED,
        row,
        "A group of the regular expression repeats too often; use a character class or a possessive quantifier");
  }

  private final class CountingText implements CharSequence {
    @Override
    public char charAt(int index) {
      if (++readCount % READS_PER_DEPTH_CHECK == 0) {
        checkLimits();
      }
      return characters[index];
    }

    @Override
    public int length() {
      return length;
    }

    @Override
    public String subSequence(int start, int end) {
      return new String(characters, start, end - start);
    }

    @Override
    public String toString() {
      return subSequence(0, length);
    }
  }
}
