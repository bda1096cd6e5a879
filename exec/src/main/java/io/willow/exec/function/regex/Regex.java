package io.willow.exec.function.regex;

import io.willow.exec.function.runtime.Invocation;

/** A compiled regular expression. */
@FunctionalInterface
interface Regex {
  /** Matches in bytes {@code start} to {@code end} of argument 0, whose copy is {@code text}. */
  RegexMatcher createMatcher(Invocation call, byte[] text, int start, int end);

  default RegexMatcher createMatcher(Invocation call, byte[] text) {
    return createMatcher(call, text, 0, text.length);
  }

  default boolean occursIn(Invocation call, byte[] text) {
    return createMatcher(call, text).find();
  }
}
