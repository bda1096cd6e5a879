package io.willow.coordinator.state;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A job's use of files outside the cluster, which other jobs may reach under other names.
 *
 * @param name the table or path by which the job names the files
 * @param location a resolved file, directory or glob
 */
public record LocationLock(String name, String location, boolean isWrite) {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{\\\\]");
  private static final Pattern HIDDEN_SEGMENT = Pattern.compile("/(\\.|_[^/=]*(/|$))");
  private static final Pattern FIRST_ALTERNATIVES =
      Pattern.compile("(?s)([^{\\\\]*+)\\{([^{}\\[\\\\]*+)}(.*)");
  private static final Pattern UP_TO_LAST_WILDCARD = Pattern.compile("(?s).*[*?\\]}\\\\]");

  /** Returns the directory that contains every match of {@code location}, with a final slash. */
  static String getLiteralPrefix(String location) {
    Matcher wildcard = WILDCARD.matcher(location);
    String path = location.endsWith("/") ? location : location + "/";
    return wildcard.find() ? path.substring(0, path.lastIndexOf('/', wildcard.start()) + 1) : path;
  }

  public boolean hasSameLocation(LocationLock other) {
    return location.equals(other.location);
  }

  /** Returns whether this location is beneath {@code parent}, whose listings skip it. */
  public boolean isHiddenIn(LocationLock parent) {
    return location.startsWith(parent.location + "/")
        && HIDDEN_SEGMENT.matcher(location).find(parent.location.length());
  }

  /** Returns a lock for each alternative in the first braces of the location, or else this one. */
  public Stream<LocationLock> expandAlternatives() {
    Matcher braces = FIRST_ALTERNATIVES.matcher(location);
    return braces.matches()
        ? Stream.of(braces.group(2).split(",", -1))
            .map(
                choice ->
                    new LocationLock(name, braces.group(1) + choice + braces.group(3), isWrite))
        : Stream.of(this);
  }

  /** Returns false only if no file can be at or below both locations. */
  static boolean mayOverlap(String left, String right) {
    String[] leftSegments = left.split("/", -1);
    String[] rightSegments = right.split("/", -1);
    for (int index = 0; index < Math.min(leftSegments.length, rightSegments.length); index++) {
      String leftSegment = leftSegments[index];
      String rightSegment = rightSegments[index];
      if (maySpanSegments(leftSegment) || maySpanSegments(rightSegment)) {
        return true;
      }
      if (!mayMatch(leftSegment, rightSegment) && !mayMatch(rightSegment, leftSegment)) {
        return left.equals("/") || right.equals("/");
      }
    }
    return true;
  }

  private static boolean maySpanSegments(String segment) {
    return segment.lastIndexOf('{') > segment.lastIndexOf('}');
  }

  /** Compares only the text before the first wildcard and after the last one. */
  private static boolean mayMatch(String glob, String segment) {
    Matcher wildcard = WILDCARD.matcher(glob);
    if (!wildcard.find()) {
      return glob.equals(segment);
    }
    return WILDCARD.matcher(segment).find()
        || (segment.startsWith(glob.substring(0, wildcard.start()))
            && segment.endsWith(UP_TO_LAST_WILDCARD.matcher(glob).replaceFirst("")));
  }
}
