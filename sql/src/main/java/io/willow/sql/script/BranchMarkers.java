package io.willow.sql.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The comments at the end of a multi-insert's later jobs, by which they find the {@code now()} of
 * its first job. A marker holds either the job's index among the branches, or that time itself. The
 * first job may also have a marker with the later clauses, which it must check.
 */
public final class BranchMarkers {
  /** Without the space, the lexer would join a final star and the slash. */
  private static final Pattern MARKER =
      Pattern.compile(" /\\*willow:(branch|start) (\\d{1,15})\\*/\\z");

  private static final String CONTINUATION_PREFIX = " /*willow:continued";

  /** Distinguishes a list of clauses from the table names in the markers of earlier jobs. */
  private static final String CLAUSES_TAG = "-clauses ";

  private static final Pattern CONTINUATION =
      Pattern.compile(
          Pattern.quote(CONTINUATION_PREFIX) + "((?:[\\w .+-]|\\*(?!/)|%\\p{XDigit}{2})*+)\\*/");
  private static final int MAX_MARKER_LENGTH = 40;

  private BranchMarkers() {}

  /** Replaces the markers of a branch's job. */
  public static String markBranch(String sql, int branchIndex, List<String> laterClauses) {
    String clauses =
        laterClauses.stream()
            .map(clause -> URLEncoder.encode(clause, UTF_8))
            .collect(Collectors.joining(" ", CONTINUATION_PREFIX + CLAUSES_TAG, " */"));
    return removeMarker(sql)
        + (laterClauses.isEmpty() ? "" : clauses)
        + (branchIndex == 0 ? "" : " /*willow:branch " + branchIndex + "*/");
  }

  static List<String> listLaterClauses(String sql) {
    Matcher marker = matchContinuation(removeValue(sql));
    return marker.matches() && marker.group(1).startsWith(CLAUSES_TAG)
        ? Arrays.stream(marker.group(1).split(" "))
            .skip(1)
            .map(clause -> URLDecoder.decode(clause, UTF_8))
            .toList()
        : List.of();
  }

  private static Matcher matchContinuation(String text) {
    return CONTINUATION
        .matcher(text)
        .region(Math.max(0, text.lastIndexOf(CONTINUATION_PREFIX)), text.length());
  }

  /** Returns 0 for the first branch and for any other statement. */
  public static int findIndex(String sql) {
    return (int) findValue(sql, "branch").orElse(0);
  }

  /** Gives the job of {@code sql} that time, unless the job starts earlier. */
  public static String replaceIndexByStart(String sql, long startMillis) {
    return removeValue(sql) + " /*willow:start " + startMillis + "*/";
  }

  public static OptionalLong findStartMillis(String sql) {
    return findValue(sql, "start");
  }

  public static String removeMarker(String sql) {
    String text = removeValue(sql);
    Matcher marker = matchContinuation(text);
    return marker.matches() ? text.substring(0, marker.start()) : text;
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
