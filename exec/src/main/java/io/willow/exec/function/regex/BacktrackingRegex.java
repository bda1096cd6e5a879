package io.willow.exec.function.regex;

import io.willow.columnar.ErrorCode;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.Utf8;
import io.willow.memory.NativeMemory;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Matches with {@link java.util.regex}. Its time and stack depth are limited by counts, so that
 * whether a row fails does not depend on the machine or the JIT compiler.
 */
final class BacktrackingRegex implements Regex {
  /** The heap per byte of text: its copy, its characters and their offsets. */
  private static final int TEXT_HEAP_FACTOR = 7;

  /**
   * The JDK keeps a growing hash set of the indexes at which a group has failed, if its repetition
   * has no upper bound.
   */
  private static final int REPEATED_GROUP_HEAP_FACTOR = 48;

  private static final long MAX_READ_COUNT = 500_000_000;

  /** A repeated group recurses per repetition. This many frames fit a thread's stack. */
  private static final int MAX_STACK_DEPTH = 4000;

  private static final int READS_PER_DEPTH_CHECK = 256;
  static final int MAX_SHORT_TEXT_LENGTH = READS_PER_DEPTH_CHECK;
  static final Pattern REPEATED_GROUP = Pattern.compile("\\)[*+{]");
  private static final Pattern BOUNDED_GROUP = Pattern.compile("\\)\\{(\\d+,)?\\d{1,9}}");

  private final Pattern pattern;
  private final long repeatedGroupCount;
  private final long unboundedGroupCount;

  BacktrackingRegex(String text) {
    pattern = compilePattern(text);
    repeatedGroupCount = REPEATED_GROUP.matcher(text).results().count();
    unboundedGroupCount = repeatedGroupCount - BOUNDED_GROUP.matcher(text).results().count();
  }

  static Pattern compilePattern(String pattern) {
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "Invalid regular expression (" + e.getDescription() + ")", e);
    }
  }

  boolean checksDepth(int textBytes) {
    return repeatedGroupCount > 0 && textBytes > MAX_SHORT_TEXT_LENGTH;
  }

  long computeHeapBytes(int textBytes) {
    return (TEXT_HEAP_FACTOR + REPEATED_GROUP_HEAP_FACTOR * unboundedGroupCount) * textBytes;
  }

  @Override
  public RegexMatcher createMatcher(Invocation call, byte[] text, int start, int end) {
    if (text.length > Invocation.MAX_STRING_BYTES) {
      throw new RowException(
          ErrorCode.LIMIT_EXCEEDED,
          call.getRow(),
          "A pattern with lookarounds, backreferences, possessive quantifiers, \\X or a counted group that can prefer an empty match, or with too many groups or repetitions for this --worker-memory, searches at most "
              + Invocation.MAX_STRING_BYTES
              + " bytes");
    }
    return createMatcher(call, start, end, MAX_READ_COUNT);
  }

  BacktrackingMatcher createMatcher(Invocation call, int start, int end, long maxReadCount) {
    call.reserveHeap(computeHeapBytes(end - start));
    CountingText text =
        new CountingText(
            checksDepth(end - start),
            call.getData(0) + start,
            end - start,
            call.getRow(),
            maxReadCount);
    return new BacktrackingMatcher(
        pattern.matcher(text), index -> index < 0 ? -1 : text.offsets[index], call.getRow());
  }

  private static final class CountingText implements CharSequence {
    private final char[] characters;
    private final int[] offsets;
    private final boolean checksDepth;
    private final int row;
    private final long maxReadCount;
    private int length;
    private long readCount;

    CountingText(boolean checksDepth, long data, int byteCount, int row, long maxReadCount) {
      this.row = row;
      this.maxReadCount = maxReadCount;
      characters = new char[byteCount];
      offsets = new int[byteCount + 1];
      for (int offset = 0; offset < byteCount; ) {
        int next = Utf8.findNextCharacter(data, byteCount, offset);
        if (NativeMemory.getByte(data + offset) >= 0) {
          characters[length] = (char) NativeMemory.getByte(data + offset);
          offsets[length++] = offset;
          offset = next;
          continue;
        }
        int codePoint = Utf8.readCodePoint(data + offset, next - offset);
        boolean isValid =
            Character.isValidCodePoint(codePoint)
                && Character.charCount(codePoint) <= next - offset;
        int count = Character.toChars(isValid ? codePoint : 0xFFFD, characters, length);
        Arrays.fill(offsets, length, length + count, offset);
        length += count;
        offset = next;
      }
      offsets[length] = byteCount;
      this.checksDepth = checksDepth;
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
        throw BacktrackingMatcher.newDepthError(row);
      }
    }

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
