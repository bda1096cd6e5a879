package io.willow.sql.parser;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The comments at the end of a multi-insert's later jobs, by which they find the {@code now()} of
 * its first job. A marker holds either the job's index among the branches, or that time itself.
 */
public final class BranchMarkers {
  /** Without the space, the lexer would join a final star and the slash. */
  private static final Pattern MARKER =
      Pattern.compile(" /\\*willow:(branch|start) (\\d{1,15})\\*/\\z");

  private static final String CONTINUATION = " /*willow:continued*/";
  private static final int MAX_MARKER_LENGTH = 40;

  private BranchMarkers() {}

  static List<Supplier<String>> appendMarkers(List<Supplier<String>> branches) {
    return IntStream.range(0, branches.size())
        .<Supplier<String>>mapToObj(
            index ->
                () ->
                    branches.get(index).get()
                        + (index < branches.size() - 1 ? CONTINUATION : "")
                        + (index == 0 ? "" : " /*willow:branch " + index + "*/"))
        .toList();
  }

  /** Returns whether {@code sql} is a branch other than the last one. */
  public static boolean hasLaterBranch(String sql) {
    return removeValue(sql).endsWith(CONTINUATION);
  }

  /** Returns 0 for the first branch and for any other statement. */
  public static long findIndex(String sql) {
    return findValue(sql, "branch").orElse(0);
  }

  public static String replaceIndexByStart(String sql, long startMillis) {
    return removeValue(sql) + " /*willow:start " + startMillis + "*/";
  }

  public static OptionalLong findStartMillis(String sql) {
    return findValue(sql, "start");
  }

  public static String removeMarker(String sql) {
    String text = removeValue(sql);
    return text.endsWith(CONTINUATION)
        ? text.substring(0, text.length() - CONTINUATION.length())
        : text;
  }

  private static String removeValue(String sql) {
    Matcher marker = createMatcher(sql);
    return marker.find() ? sql.substring(0, marker.start()) : sql;
  }

  private static OptionalLong findValue(String sql, String name) {
    Matcher marker = createMatcher(sql);
    return marker.find() && marker.group(1).equals(name)
        ? OptionalLong.of(Long.parseLong(marker.group(2)))
        : OptionalLong.empty();
  }

  private static Matcher createMatcher(String sql) {
    return MARKER.matcher(sql).region(Math.max(0, sql.length() - MAX_MARKER_LENGTH), sql.length());
  }
}
