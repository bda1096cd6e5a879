package io.willow.exec.function.regex;

import io.willow.columnar.ErrorCode;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.Utf8;
import io.willow.exec.function.runtime.ValueText;
import io.willow.memory.NativeMemory;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;

/**
 * Matches short ASCII text in place with {@link java.util.regex}, which finds groups several times
 * as fast as the linear-time matcher. That one takes over a row that exceeds a linear budget of
 * reads. One instance serves all rows of a pattern.
 */
final class ShortTextRegex {
  private static final int MAX_TEXT_BYTES = 1024;
  private static final int READS_PER_BYTE = 16;

  /** Bounds the alternatives that can be tried between two reads. */
  private static final int MAX_BRANCH_COUNT = 12;

  private final AsciiText text = new AsciiText();
  private final Matcher matcher;

  private ShortTextRegex(String pattern) {
    matcher = BacktrackingRegex.compilePattern(pattern).matcher(text);
  }

  /** Returns nothing if matching could recurse per character, or branch often without reading. */
  static Optional<ShortTextRegex> tryCompile(String pattern) {
    return pattern.length() > MAX_TEXT_BYTES
            || BacktrackingRegex.REPEATED_GROUP.matcher(pattern).find()
            || pattern.chars().filter(c -> c == '(' || c == '|').count() > MAX_BRANCH_COUNT
        ? Optional.empty()
        : Optional.of(new ShortTextRegex(pattern));
  }

  /** The result is valid until the next call. */
  RegexMatcher createMatcher(long data, int length, Supplier<RegexMatcher> linearFactory) {
    if (length > MAX_TEXT_BYTES || !Utf8.isAscii(data, length)) {
      return linearFactory.get();
    }
    text.data = data;
    text.length = length;
    text.remainingReadCount = READS_PER_BYTE * (length + 1);
    return new FallbackMatcher(
        new BacktrackingMatcher(matcher.reset(), index -> index, 0), linearFactory);
  }

  private static final class AsciiText implements CharSequence {
    private long data;
    private int length;
    private int remainingReadCount;

    @Override
    public char charAt(int index) {
      if (--remainingReadCount < 0) {
        throw new RowException(ErrorCode.LIMIT_EXCEEDED, 0, "The budget of reads is exhausted");
      }
      return (char) (NativeMemory.getByte(data + Objects.checkIndex(index, length)) & 0x7F);
    }

    @Override
    public int length() {
      return length;
    }

    @Override
    public String subSequence(int start, int end) {
      return ValueText.decode(data + start, end - start);
    }

    @Override
    public String toString() {
      return subSequence(0, length);
    }
  }
}
