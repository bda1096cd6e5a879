package io.willow.exec.function.regex;

import java.util.Map;

/** The successive matches of a regular expression in UTF-8 text. Offsets are in bytes. */
interface RegexMatcher {
  boolean find();

  int groupCount();

  Map<String, Integer> namedGroups();

  /** Returns -1 for a group that took no part in the match, like {@link #end(int)}. */
  int start(int group);

  int end(int group);

  default int start() {
    return start(0);
  }

  default int end() {
    return end(0);
  }
}
