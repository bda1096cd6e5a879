package io.willow.exec.function;

import io.willow.memory.HeapLease;
import java.util.ArrayDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Bounds the heap of a regular expression from its text, because SafeRE has no memory setting. */
final class RegexBudget {
  /** An instruction takes 100 to 200 bytes of heap. */
  static final int MAX_INSTRUCTIONS = HeapLease.CAPACITY_BYTES / 256;

  private static final int UNICODE_CLASS_INSTRUCTIONS = 30;

  /** SafeRE's cache of 10,000 DFA states. It is softly referenced except during a match. */
  private static final int FULL_STATE_CACHE_BYTES = 4 << 20;

  /** A repetition count of n can need 2^n states. */
  private static final int MIN_CACHE_FILLING_COUNT = 12;

  /** A counted repetition, a Unicode class, or any other escape or character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\{(?:\\d{1,4},)?(\\d{1,4}),?}|(\\\\[pP])(?:\\{[^}]*})?|\\\\x\\{\\w*}|\\\\?.",
          Pattern.DOTALL);

  private RegexBudget() {}

  /**
   * Returns the heap to reserve while {@code pattern} matches.
   *
   * @throws IllegalArgumentException if its program would exceed {@link #MAX_INSTRUCTIONS}
   */
  static int checkPattern(String pattern) {
    ArrayDeque<Long> groupStarts = new ArrayDeque<>();
    long instructionCount = 0;
    long operandStart = 0;
    int maxCount = 0;
    boolean isInClass = false;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      char first = pattern.charAt(token.start());
      int classInstructions = token.start(2) < 0 ? 0 : UNICODE_CLASS_INSTRUCTIONS;
      if (isInClass) {
        isInClass = first != ']';
        instructionCount += classInstructions;
      } else if (token.start(1) >= 0) {
        int count = Math.max(1, Integer.parseInt(token.group(1)));
        maxCount = Math.max(maxCount, count);
        instructionCount = operandStart + (instructionCount - operandStart) * count;
      } else if (first == '(') {
        groupStarts.push(instructionCount++);
      } else if (first == ')' && !groupStarts.isEmpty()) {
        operandStart = groupStarts.pop();
      } else {
        isInClass = first == '[';
        operandStart = instructionCount;
        instructionCount += 1 + classInstructions;
      }
      if (instructionCount > MAX_INSTRUCTIONS) {
        throw new IllegalArgumentException(
            "The regular expression exceeds "
                + MAX_INSTRUCTIONS
                + " characters with its repetitions expanded, the limit for this --worker-memory,");
      }
    }
    return maxCount < MIN_CACHE_FILLING_COUNT ? 0 : FULL_STATE_CACHE_BYTES;
  }
}
