package io.willow.coordinator.dependency;

import io.willow.columnar.WillowException;
import io.willow.spi.Globs;
import io.willow.spi.RowScope;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A job's use of files outside the cluster, which other jobs may reach under other names.
 *
 * @param name the table or path by which the job names the files
 * @param location a resolved file, directory or glob
 */
public record LocationLock(String name, String location, boolean isWrite) {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{\\\\]");
  private static final Pattern HIDDEN_SEGMENT = Pattern.compile("/(\\.|_[^/=]*(/|$))");

  private static final Pattern UP_TO_LAST_WILDCARD = Pattern.compile("(?s).*[*?\\]}\\\\]");

  /** Returns the directory that contains every match of {@code location}, with a final slash. */
  public static String getLiteralPrefix(String location) {
    Matcher wildcard = WILDCARD.matcher(location);
    String path = location.endsWith("/") ? location : location + "/";
    return wildcard.find() ? path.substring(0, path.lastIndexOf('/', wildcard.start()) + 1) : path;
  }

  /**
   * How two locations with common files are nested.
   *
   * @param ownRows the rows at the first location that are also at the second
   * @param otherRows the reverse
   * @param isOneTable whether only partition directories lie between the locations. Most tables do
   *     not read other subdirectories
   * @param isExact false if the scopes omit a partition value, such as a pattern, or a plain
   *     subdirectory lies between the locations
   * @param isInner whether the first location is beneath the second
   * @param isInPartition whether the inner location is in a partition directory of the outer one
   */
  public record Overlap(
      RowScope ownRows,
      RowScope otherRows,
      boolean isOneTable,
      boolean isExact,
      boolean isInner,
      boolean isInPartition) {}

  /**
   * Returns null if the locations differ, or the inner one is hidden in the outer one. This is more
   * exact than {@link #mayOverlap}, on whose results the replay of existing logs depends.
   */
  public @Nullable Overlap findOverlap(LocationLock other) {
    List<String> ownSegments = List.of(location.split("/"));
    List<String> otherSegments = List.of(other.location.split("/"));
    int depth = Math.min(ownSegments.size(), otherSegments.size());
    List<String> ownSuffix = ownSegments.subList(depth, ownSegments.size());
    List<String> otherSuffix = otherSegments.subList(depth, otherSegments.size());
    List<String> suffix = ownSuffix.isEmpty() ? otherSuffix : ownSuffix;
    for (int index = 0; index < depth; index++) {
      String ownSegment = ownSegments.get(index);
      String otherSegment = otherSegments.get(index);
      if (maySpanSegments(ownSegment) || maySpanSegments(otherSegment)) {
        return new Overlap(
            RowScope.ALL, RowScope.ALL, location.equals(other.location), false, false, false);
      }
      if (!matchesSegment(ownSegment, otherSegment) && !matchesSegment(otherSegment, ownSegment)) {
        return null;
      }
    }
    if (HIDDEN_SEGMENT.matcher("/" + String.join("/", suffix)).find()) {
      return null;
    }
    List<String> partitions = suffix.stream().filter(segment -> segment.contains("=")).toList();
    RowScope rows = RowScope.parseDirectoryNames(partitions);
    return new Overlap(
        ownSuffix.isEmpty() ? rows : RowScope.ALL,
        ownSuffix.isEmpty() ? RowScope.ALL : rows,
        partitions.size() == suffix.size(),
        partitions.stream().filter(segment -> !segment.endsWith("=*")).count()
                == rows.ranges().size()
            && suffix.stream()
                .allMatch(segment -> segment.contains("=") || segment.startsWith("*")),
        !ownSuffix.isEmpty(),
        !suffix.isEmpty() && suffix.getFirst().contains("="));
  }

  private static boolean matchesSegment(String glob, String segment) {
    try {
      return glob.equals(segment)
          || (mayMatch(glob, segment)
              && (WILDCARD.matcher(segment).find() || Globs.compilePattern(glob).test(segment)));
    } catch (WillowException | IllegalArgumentException reportedByItsJob) {
      return true;
    }
  }

  /**
   * Returns whether this lock's job may list, under another name, the {@code rows} of {@code
   * write}.
   */
  public boolean mayListFiles(LocationLock write, RowScope rows) {
    return !name.equals(write.name)
        && findOverlap(write) instanceof Overlap overlap
        && overlap.otherRows().mayOverlap(rows);
  }

  /** Returns whether one of {@code locks} writes files at this location. */
  public boolean isWrittenBy(List<LocationLock> locks) {
    return locks.stream().anyMatch(lock -> lock.isWrite && findOverlap(lock) != null);
  }

  /** Returns false only if no file can be at or below both locations. */
  public static boolean mayOverlap(String left, String right) {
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
