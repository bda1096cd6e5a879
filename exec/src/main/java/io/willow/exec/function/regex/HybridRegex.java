package io.willow.exec.function.regex;

import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.ParsedArgument.Parsed;
import io.willow.exec.function.runtime.Utf8;
import io.willow.memory.HeapLease;
import java.lang.ref.Reference;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.safere.BoundedPattern;
import org.safere.CountedGroups;
import org.safere.Utf8Input;

/**
 * Matches in linear time. The JDK locates matches, as in Spark, until it exceeds a linear budget of
 * reads. SafeRE takes over from there, and tells whether a text matches at all. Only a counted
 * group that can prefer an empty match stays with the JDK, and so can fail a row at its limits.
 */
final class HybridRegex implements Regex {
  private static final Pattern END_ANCHOR = Pattern.compile("\\$|\\\\Z");
  private static final Pattern WORD_BOUNDARY = Pattern.compile("\\\\[bB]");
  private static final int MIN_READS_PER_BYTE = 16;

  /** Applies where SafeRE's result can differ from Spark's. */
  private static final int MIN_READS_PER_BYTE_AT_BOUNDARY = 256;

  /** Fits the lease of every worker, so that all of them choose the same engine. */
  private static final int MAX_BACKTRACKING_HEAP_BYTES = 8 << 20;

  /** Bounds the alternatives that can be tried between two reads. */
  private static final int MAX_GROUP_COUNT = 12;

  /** Without its DFA, SafeRE is about 12 times as slow as the JDK on a list of keywords. */
  private static final int BACKTRACKED_TEXTS_PER_DFA_FAILURE = 32;

  private record LinearMatcher(BoundedPattern pattern, BoundedPattern.Search search)
      implements RegexMatcher {
    @Override
    public boolean find() {
      try {
        return search.matcher().find();
      } finally {
        Reference.reachabilityFence(search.threadCache());
      }
    }

    @Override
    public int groupCount() {
      return search.matcher().groupCount();
    }

    @Override
    public Map<String, Integer> namedGroups() {
      return pattern.getNamedGroups();
    }

    @Override
    public int start(int group) {
      return search.matcher().start(group);
    }

    @Override
    public int end(int group) {
      return search.matcher().end(group);
    }
  }

  private final ParsedArgument<BoundedPattern> linear;
  private final @Nullable BacktrackingRegex backtracking;
  private final int patternLength;
  private final boolean alwaysPrefersBacktracking;
  private final CountedGroups countedGroups;

  /** Replaces SafeRE for a pattern that it would match differently. */
  private final @Nullable BacktrackingRegex exactFallback;

  private final boolean hasEndAnchor;
  private final boolean hasWordBoundary;
  private int remainingBacktrackedTextCount;

  /**
   * @param index the argument that holds {@code pattern}
   * @param avoidsCompilation whether SafeRE takes only the texts that exceed the JDK's budget
   */
  HybridRegex(int index, String pattern, long programBytes, boolean avoidsCompilation) {
    alwaysPrefersBacktracking = avoidsCompilation || pattern.contains("){");
    linear =
        new ParsedArgument<>(
            index,
            pattern,
            (call, text) -> {
              call.reserveHeap(programBytes);
              return new Parsed<>(
                  text,
                  new BoundedPattern(text, programBytes, HeapLease.CAPACITY_BYTES),
                  programBytes);
            });
    backtracking = tryCompileBacktracking(pattern);
    countedGroups = CountedGroups.analyzePattern(pattern);
    exactFallback = countedGroups.affectsCaptures() ? new BacktrackingRegex(pattern) : null;
    patternLength = pattern.length();
    hasEndAnchor = END_ANCHOR.matcher(pattern).find();
    hasWordBoundary = WORD_BOUNDARY.matcher(pattern).find();
  }

  private static @Nullable BacktrackingRegex tryCompileBacktracking(String pattern) {
    try {
      return pattern.chars().filter(c -> c == '(').count() <= MAX_GROUP_COUNT
          ? new BacktrackingRegex(pattern)
          : null;
    } catch (IllegalArgumentException _) {
      // The JDK's compiler overflows the stack on a long sequence.
      return null;
    }
  }

  @Override
  public RegexMatcher createMatcher(Invocation call, byte[] text, int start, int end) {
    return createMatcher(call, text, start, end, exactFallback);
  }

  /** {@code exact} is null if SafeRE gives the JDK's result. */
  private RegexMatcher createMatcher(
      Invocation call, byte[] text, int start, int end, @Nullable BacktrackingRegex exact) {
    Utf8Input input = Utf8Input.trusted(text, start, end - start);
    Supplier<RegexMatcher> fallbackFactory =
        () -> {
          // A text without a match is still rejected in linear time.
          if (exact != null && occursInLinearTime(call, input)) {
            return exact.createMatcher(call, text, start, end);
          }
          BoundedPattern pattern = linear.get(call);
          return new LinearMatcher(pattern, pattern.startSearch(input, call::reserveHeap));
        };
    boolean hasDisputedBoundary = hasDisputedBoundary(call.getData(0) + start, input.length());
    BacktrackingRegex regex = getBacktrackingRegex(input.length(), hasDisputedBoundary);
    // The JDK is slowest on a long text without a match, which the DFA rejects at once.
    if (regex == null
        || !(hasDisputedBoundary
            || prefersBacktracking()
            || input.length() <= BacktrackingRegex.MAX_SHORT_TEXT_LENGTH
            || occursInLinearTime(call, input))) {
      return fallbackFactory.get();
    }
    remainingBacktrackedTextCount = Math.max(0, remainingBacktrackedTextCount - 1);
    int readsPerByte =
        patternLength + (hasDisputedBoundary ? MIN_READS_PER_BYTE_AT_BOUNDARY : MIN_READS_PER_BYTE);
    return new FallbackMatcher(
        regex.createMatcher(call, start, end, readsPerByte * (input.length() + 1L)),
        fallbackFactory);
  }

  @Override
  public boolean occursIn(Invocation call, byte[] text) {
    boolean hasDisputedBoundary = hasDisputedBoundary(call.getData(0), text.length);
    boolean backtracks =
        (hasDisputedBoundary || prefersBacktracking())
            && getBacktrackingRegex(text.length, hasDisputedBoundary) != null;
    BacktrackingRegex exact = countedGroups.affectsMatching() ? exactFallback : null;
    return (backtracks || exact != null)
        ? createMatcher(call, text, 0, text.length, exact).find()
        : occursInLinearTime(call, Utf8Input.trusted(text));
  }

  private boolean occursInLinearTime(Invocation call, Utf8Input input) {
    return linear
        .get(call)
        .occursIn(
            input,
            call::reserveHeap,
            () -> remainingBacktrackedTextCount = BACKTRACKED_TEXTS_PER_DFA_FAILURE);
  }

  /** Checks of the stack depth make the JDK far slower than the NFA. */
  private @Nullable BacktrackingRegex getBacktrackingRegex(
      int textBytes, boolean allowsDepthChecks) {
    return backtracking != null
            && backtracking.computeHeapBytes(textBytes) <= MAX_BACKTRACKING_HEAP_BYTES
            && (allowsDepthChecks || !backtracking.checksDepth(textBytes))
        ? backtracking
        : null;
  }

  private boolean prefersBacktracking() {
    return alwaysPrefersBacktracking || remainingBacktrackedTextCount > 0;
  }

  /** The libraries disagree about {@code $} before a line terminator, and {@code \b} at a mark. */
  private boolean hasDisputedBoundary(long data, int length) {
    return (hasEndAnchor && length > 0 && endsWithLineTerminator(data, length))
        || (hasWordBoundary && containsCombiningMark(data, length));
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
}
