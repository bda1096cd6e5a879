package io.willow.sql.parser;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The comments at the end of a multi-insert's later jobs, by which they find the {@code now()} of
 * its first job. A marker holds either the job's index among the branches, or that time itself.
 */
public final class BranchMarkers {
  /** Without the space, the lexer would join a final star and the slash. */
  private static final Pattern MARKER =
      Pattern.compile(" /\\*willow:(branch|start) (\\d{1,15})\\*/\\z");

  private static final int MAX_MARKER_LENGTH = 40;

  private BranchMarkers() {}

  static String appendIndex(String sql, int branchIndex) {
    return branchIndex == 0 ? sql : sql + " /*willow:branch " + branchIndex + "*/";
  }

  /** Returns 0 for the first branch and for any other statement. */
  public static long findIndex(String sql) {
    return findValue(sql, "branch").orElse(0);
  }

  public static String replaceIndexByStart(String sql, long startMillis) {
    return removeMarker(sql) + " /*willow:start " + startMillis + "*/";
  }

  public static OptionalLong findStartMillis(String sql) {
    return findValue(sql, "start");
  }

  public static String removeMarker(String sql) {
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
