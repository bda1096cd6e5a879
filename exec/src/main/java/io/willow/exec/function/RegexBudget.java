package io.willow.exec.function;

import io.willow.memory.HeapLease;
import io.willow.plan.HeapEstimate;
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

  private static final int MAX_STATE_COUNT = 10_000;

  /** With this flag, the predefined classes are Unicode classes. */
  private static final Pattern UNICODE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*U");

  private static final Pattern PREDEFINED_CLASS = Pattern.compile("\\\\[wWdD]");

  /**
   * @param programBytes the heap of the compiled pattern
   * @param matchBytes the further heap of SafeRE while it matches
   */
  record Estimate(long programBytes, long matchBytes) {}

  private RegexBudget() {}

  /** Returns the heap to reserve while {@code pattern} matches. See {@link #estimateHeap}. */
  static int checkPattern(String pattern) {
    Estimate heap = estimateHeap(pattern);
    return Math.clamp(heap.programBytes() + heap.matchBytes(), 0, HeapLease.CAPACITY_BYTES);
  }

  /**
   * Estimates the heap of {@code pattern}.
   *
   * @throws IllegalArgumentException if its program would exceed {@link #MAX_INSTRUCTIONS}
   */
  static Estimate estimateHeap(String pattern) {
    ArrayDeque<Long> groupStarts = new ArrayDeque<>();
    long instructionCount = 0;
    long operandStart = 0;
    int maxCount = 0;
    long branchCount = 1;
    long groupCount = 0;
    boolean hasUnicodeFlag = UNICODE_FLAG.matcher(pattern).find();
    boolean isInClass = false;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      char first = pattern.charAt(token.start());
      int classInstructions =
          token.start(2) >= 0
                  || (hasUnicodeFlag && PREDEFINED_CLASS.matcher(token.group()).matches())
              ? UNICODE_CLASS_INSTRUCTIONS
              : 0;
      if (isInClass) {
        isInClass = first != ']';
        instructionCount += classInstructions;
      } else if (token.start(1) >= 0) {
        int count = Math.max(1, Integer.parseInt(token.group(1)));
        maxCount = Math.max(maxCount, count);
        instructionCount = operandStart + (instructionCount - operandStart) * count;
      } else if (first == '(') {
        groupStarts.push(instructionCount++);
        groupCount += pattern.startsWith("?:", token.end()) ? 0 : 1;
      } else if (first == ')' && !groupStarts.isEmpty()) {
        operandStart = groupStarts.pop();
      } else {
        isInClass = first == '[';
        branchCount += first == '|' ? 1 : 0;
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
    // A DFA state lists the branches that it may be in, and an NFA thread has all group bounds.
    boolean fillsCache = maxCount >= MIN_CACHE_FILLING_COUNT;
    long stateCount = fillsCache ? MAX_STATE_COUNT : Math.min(instructionCount, MAX_STATE_COUNT);
    return new Estimate(
        instructionCount * HeapEstimate.REGEX_BYTES_PER_CHARACTER,
        (fillsCache ? FULL_STATE_CACHE_BYTES : 0)
            + Integer.BYTES * (stateCount * branchCount + 2 * groupCount * instructionCount));
  }
}
