package io.willow.exec.function.regex;

import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.ParsedArgument.Parsed;
import io.willow.memory.HeapLease;
import java.util.regex.Pattern;
import org.safere.BoundedPattern;

/** Chooses the engine of a regular expression, within the heap of a lease. */
final class RegexCompiler {
  /** The most heap of either library's syntax tree, apart from Unicode classes. */
  private static final int TREE_BYTES_PER_CHARACTER = 128;

  private static final int UNICODE_CLASS_BYTES = 8 << 10;
  private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP]");

  /** With this flag, the predefined classes are Unicode classes. */
  private static final Pattern UNICODE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*U");

  private static final Pattern NAMED_CLASS = Pattern.compile("\\\\[pPwWdD]");

  /** Repetitions can expand a short pattern to megabytes, and few such programs fit the heap. */
  private static final int MAX_EXPANSION_BYTES = 256 << 10;

  private RegexCompiler() {}

  static ParsedArgument<Regex> createArgument(int index, String defaultText) {
    return new ParsedArgument<>(
        index, defaultText, (call, pattern) -> compileRegex(call, index, pattern));
  }

  private static Parsed<Regex> compileRegex(Invocation call, int index, String pattern) {
    long treeBytes = (long) TREE_BYTES_PER_CHARACTER * pattern.length();
    if (treeBytes > HeapLease.CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "The regular expression exceeds %d characters, the limit for this --worker-memory,"
              .formatted(HeapLease.CAPACITY_BYTES / TREE_BYTES_PER_CHARACTER));
    }
    // SafeRE's tree lists the ranges of each Unicode class. The JDK's does not.
    Pattern unicodeClass = UNICODE_FLAG.matcher(pattern).find() ? NAMED_CLASS : UNICODE_CLASS;
    long linearTreeBytes =
        treeBytes + UNICODE_CLASS_BYTES * unicodeClass.matcher(pattern).results().count();
    call.reserveHeap(linearTreeBytes);
    long programBytes =
        linearTreeBytes > HeapLease.CAPACITY_BYTES
            ? linearTreeBytes
            : BoundedPattern.computeProgramBytes(pattern);
    boolean changesPerRow =
        index < call.getArgumentCount() && !call.getArgument(index).isConstant();
    Regex regex =
        programBytes > HeapLease.CAPACITY_BYTES
            ? new BacktrackingRegex(pattern)
            : new HybridRegex(
                index,
                pattern,
                programBytes,
                changesPerRow || programBytes > MAX_EXPANSION_BYTES + 4 * treeBytes);
    return new Parsed<>(pattern, regex, treeBytes);
  }
}
