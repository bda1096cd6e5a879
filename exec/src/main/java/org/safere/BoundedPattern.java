package org.safere;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.regex.PatternSyntaxException;

/**
 * A SafeRE pattern whose heap has a limit on any text. It is Willow's code, and is in SafeRE's
 * package because SafeRE has no public option for this. See journal/bugs/regex-state-cache.md.
 */
public final class BoundedPattern {
  private static final int INITIAL_CACHE_BYTES = 32 << 10;

  /** A first text that is long has no predecessor that could have raised the limit. */
  private static final int CACHE_BYTES_PER_TEXT_BYTE = 16;

  /**
   * The forward DFA tells whether a text matches, and the NFA where. The one-pass tables can take
   * 32 MB, the bit-state engine's stack has no limit, and the reverse DFA misplaces some matches.
   */
  private static final EnginePathOptions ENGINES =
      EnginePathOptions.builder().onePass(false).bitState(false).reverseDfa(false).build();

  private final Pattern pattern;
  private final long programBytes;
  private final long maxCacheBytes;
  private WeakReference<Pattern.ThreadCache> limitedThreadCache = new WeakReference<>(null);
  private final DfaStateCache.Limit cacheLimit = new DfaStateCache.Limit();

  /**
   * @param threadCache must stay reachable, or SafeRE may replace it by one without a limit
   */
  public record Search(Utf8Matcher matcher, Object threadCache) {}

  /**
   * @param programBytes the result of {@link #computeProgramBytes}, at most {@code limitBytes}
   */
  public BoundedPattern(String text, long programBytes, long limitBytes) {
    this.programBytes = programBytes;
    maxCacheBytes = limitBytes - programBytes;
    cacheLimit.bytes = INITIAL_CACHE_BYTES;
    pattern = Pattern.compile(text, 0, ENGINES);
  }

  /** Returns the least heap limit for {@code text}, or {@link Long#MAX_VALUE} if none suffices. */
  public static long computeProgramBytes(String text) {
    try {
      return ProgramSizeWalker.computeBytes(Parser.parse(text, Pattern.toParseFlags(0)));
    } catch (PatternSyntaxException _) {
      return Long.MAX_VALUE;
    }
  }

  public Map<String, Integer> getNamedGroups() {
    return pattern.namedGroups();
  }

  /**
   * @param reserveHeap is called with the most heap that the pattern takes during the search
   */
  public Search startSearch(Utf8Input text, LongConsumer reserveHeap) {
    Pattern.ThreadCache threadCache = limitDfa(text, reserveHeap);
    return new Search(pattern.matcher(text), threadCache);
  }

  /**
   * @param onDfaFailure runs if even the largest cache was too small, so that the NFA answered
   */
  public boolean occursIn(Utf8Input text, LongConsumer reserveHeap, Runnable onDfaFailure) {
    Pattern.ThreadCache threadCache = limitDfa(text, reserveHeap);
    try {
      boolean isFound = pattern.find(text);
      if (cacheLimit.wasReached
          && cacheLimit.bytes == maxCacheBytes
          && threadCache.forwardFirstMatchDfa.lastSearchBailed()) {
        onDfaFailure.run();
      }
      return isFound;
    } finally {
      Reference.reachabilityFence(threadCache);
    }
  }

  /** The limit of the DFA states starts small, and doubles after each text that reaches it. */
  private Pattern.ThreadCache limitDfa(Utf8Input text, LongConsumer reserveHeap) {
    long requiredBytes =
        Math.max(
            cacheLimit.wasReached ? 2 * cacheLimit.bytes : cacheLimit.bytes,
            (long) CACHE_BYTES_PER_TEXT_BYTE * text.length());
    cacheLimit.bytes = Math.min(requiredBytes, maxCacheBytes);
    cacheLimit.wasReached = false;
    reserveHeap.accept(programBytes + cacheLimit.bytes + text.length());
    Pattern.ThreadCache threadCache = pattern.getOrCreateThreadCache();
    if (!limitedThreadCache.refersTo(threadCache)) {
      DfaStateCache.installIn(pattern.forwardFirstMatchDfa(threadCache), cacheLimit);
      limitedThreadCache = new WeakReference<>(threadCache);
    }
    return threadCache;
  }
}
