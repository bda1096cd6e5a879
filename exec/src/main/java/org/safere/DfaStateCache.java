package org.safere;

import java.lang.reflect.Field;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/**
 * The states of one of SafeRE's DFAs, limited by their bytes instead of their number. SafeRE clears
 * a full cache, or continues with its NFA, which takes linear time too.
 */
@SuppressWarnings("serial")
final class DfaStateCache extends HashMap<Object, Object> {
  private static final Field CACHE = findField("Dfa", "cache");
  private static final Field CLASS_COUNT = findField("Dfa", "numClasses");
  private static final Field INSTRUCTIONS = findField("Dfa$State", "insts");

  /** A state with its key, map entry and array headers. */
  private static final int STATE_BYTES = 176;

  /** A transition takes 9 bytes in tables that grow by doubling, and never shrink. */
  private static final int TABLE_BYTES_PER_TRANSITION = 3 * 9;

  /** Must not reference the pattern, whose thread-local variable holds this cache. */
  static final class Limit {
    long bytes;
    boolean wasReached;
  }

  private final Limit limit;

  /** A state has a transition for each character class. */
  private final long classCount;

  private long stateBytes;
  private int peakStateCount;

  private DfaStateCache(int classCount, Limit limit) {
    this.classCount = classCount;
    this.limit = limit;
  }

  /** Replaces the cache of {@code dfa}, which must not have searched yet. */
  static void installIn(Dfa dfa, Limit limit) {
    try {
      CACHE.set(dfa, new DfaStateCache(CLASS_COUNT.getInt(dfa), limit));
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot replace " + CACHE, e);
    }
  }

  private static int countInstructions(Object state) {
    try {
      return ((int[]) INSTRUCTIONS.get(state)).length;
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read " + INSTRUCTIONS, e);
    }
  }

  private static Field findField(String className, String name) {
    try {
      Field field = Class.forName("org.safere." + className).getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("SafeRE's " + className + " has no field " + name, e);
    }
  }

  @Override
  public @Nullable Object put(Object key, Object state) {
    stateBytes += STATE_BYTES + Integer.BYTES * (classCount + countInstructions(state));
    peakStateCount = Math.max(peakStateCount, super.size() + 1);
    return super.put(key, state);
  }

  /** At its limit, the cache reports the size at which SafeRE adds no further state. */
  @Override
  public int size() {
    long tableRowCount = Math.max(peakStateCount, super.size() + 1);
    if (stateBytes + tableRowCount * classCount * TABLE_BYTES_PER_TRANSITION < limit.bytes) {
      return super.size();
    }
    limit.wasReached = true;
    return Pattern.MAX_DFA_STATES;
  }

  @Override
  public void clear() {
    super.clear();
    stateBytes = 0;
  }
}
