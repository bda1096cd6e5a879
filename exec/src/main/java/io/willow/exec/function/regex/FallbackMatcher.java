package io.willow.exec.function.regex;

import io.willow.exec.function.runtime.RowException;
import java.util.Map;
import java.util.function.Supplier;

/** Backtracks until that exceeds a limit, and then continues with the linear-time matcher. */
final class FallbackMatcher implements RegexMatcher {
  private final Supplier<RegexMatcher> linearFactory;
  private RegexMatcher current;
  private int matchCount;

  FallbackMatcher(BacktrackingMatcher backtracking, Supplier<RegexMatcher> linearFactory) {
    this.current = backtracking;
    this.linearFactory = linearFactory;
  }

  @Override
  public boolean find() {
    try {
      boolean isFound = current.find();
      matchCount++;
      return isFound;
    } catch (RowException _) {
      current = linearFactory.get();
      for (int index = 0; index < matchCount; index++) {
        current.find();
      }
      return current.find();
    }
  }

  @Override
  public int groupCount() {
    return current.groupCount();
  }

  @Override
  public Map<String, Integer> namedGroups() {
    return current.namedGroups();
  }

  @Override
  public int start(int group) {
    return current.start(group);
  }

  @Override
  public int end(int group) {
    return current.end(group);
  }
}
