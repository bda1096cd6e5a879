package io.willow.exec.function;

import io.willow.memory.NativeMemory;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Matches short ASCII text in place with {@link java.util.regex}, which finds groups several times
 * as fast as the linear-time matcher. That one takes over a row that exceeds a linear budget of
 * reads. One instance serves all rows of a pattern.
 */
final class ShortTextMatcher implements RegexMatcher {
  private static final int MAX_TEXT_BYTES = 1024;
  private static final int READS_PER_BYTE = 16;

  /** Bounds the alternatives that can be tried between two reads. */
  private static final int MAX_BRANCH_COUNT = 12;

  private static final class BudgetExceededException extends RuntimeException {
    BudgetExceededException() {
      super(null, null, false, false);
    }
  }

  private final AsciiText text = new AsciiText();
  private final Matcher matcher;
  private Supplier<RegexMatcher> linearFactory = () -> this;
  private @Nullable RegexMatcher linear;
  private int matchCount;

  private ShortTextMatcher(String pattern) {
    matcher = Pattern.compile(pattern).matcher(text);
  }

  /** Returns nothing if matching could recurse per character, or branch often without reading. */
  static Optional<ShortTextMatcher> tryCompile(String pattern) {
    return pattern.length() > MAX_TEXT_BYTES
            || BacktrackingMatcher.REPEATED_GROUP.matcher(pattern).find()
            || pattern.chars().filter(c -> c == '(' || c == '|').count() > MAX_BRANCH_COUNT
        ? Optional.empty()
        : Optional.of(new ShortTextMatcher(pattern));
  }

  /** Starts on the given bytes, or returns false if they are not short ASCII text. */
  boolean tryReset(long data, int length, Supplier<RegexMatcher> newLinearFactory) {
    if (length > MAX_TEXT_BYTES || !Utf8.isAscii(data, length)) {
      return false;
    }
    text.data = data;
    text.length = length;
    text.remainingReadCount = READS_PER_BYTE * (length + 1);
    linearFactory = newLinearFactory;
    linear = null;
    matchCount = 0;
    matcher.reset();
    return true;
  }

  @Override
  public boolean find() {
    if (linear == null) {
      try {
        boolean isFound = matcher.find();
        matchCount++;
        return isFound;
      } catch (BudgetExceededException _) {
        linear = linearFactory.get();
        for (int index = 0; index < matchCount; index++) {
          linear.find();
        }
      }
    }
    return linear.find();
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
    return linear == null ? matcher.start(group) : linear.start(group);
  }

  @Override
  public int end(int group) {
    return linear == null ? matcher.end(group) : linear.end(group);
  }

  private static final class AsciiText implements CharSequence {
    private long data;
    private int length;
    private int remainingReadCount;

    @Override
    public char charAt(int index) {
      if (--remainingReadCount < 0) {
        throw new BudgetExceededException();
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
