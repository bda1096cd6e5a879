package io.willow.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The comments at the end of a multi-insert's later jobs, by which they find the {@code now()} of
 * its first job. A marker holds either the job's index among the branches, or that time itself.
 */
public final class BranchMarkers {
  /** Without the space, the lexer would join a final star and the slash. */
  private static final Pattern MARKER =
      Pattern.compile(" /\\*willow:(branch|start) (\\d{1,15})\\*/\\z");

  private static final String CONTINUATION_PREFIX = " /*willow:continued";
  private static final Pattern CONTINUATION =
      Pattern.compile(
          Pattern.quote(CONTINUATION_PREFIX) + "((?:[\\w .+-]|\\*(?!/)|%\\p{XDigit}{2})*+)\\*/");
  private static final int MAX_MARKER_LENGTH = 40;

  private BranchMarkers() {}

  static String appendIndex(String sql, int branchIndex) {
    return branchIndex == 0 ? sql : sql + " /*willow:branch " + branchIndex + "*/";
  }

  /** Marks a branch other than the last one with the names that later branches read. */
  static String appendContinuation(String sql, Collection<String> laterInputs) {
    return laterInputs.stream()
        .map(name -> " " + URLEncoder.encode(name, UTF_8))
        .collect(Collectors.joining("", sql + CONTINUATION_PREFIX, " */"));
  }

  public static List<String> listLaterInputs(String sql) {
    Matcher marker = matchContinuation(removeValue(sql));
    return marker.matches()
        ? Arrays.stream(marker.group(1).split(" "))
            .filter(name -> !name.isEmpty())
            .map(name -> URLDecoder.decode(name, UTF_8))
            .toList()
        : List.of();
  }

  private static Matcher matchContinuation(String text) {
    return CONTINUATION
        .matcher(text)
        .region(Math.max(0, text.lastIndexOf(CONTINUATION_PREFIX)), text.length());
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
