package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.StoreCapabilities;
import io.willow.spi.Globs;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hadoop's patterns in a table's path: {@code *}, {@code ?}, {@code [a-z]} and alternatives. */
final class PathGlobs {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");
  private static final int MAX_MATCH_COUNT = 100_000;

  private PathGlobs() {}

  static boolean isPattern(String location) {
    return WILDCARD.matcher(location).find();
  }

  /** Returns the directory above the first wildcard, or null if there is no wildcard. */
  private static @Nullable String findBaseDirectory(String location) {
    Matcher wildcard = WILDCARD.matcher(location);
    return wildcard.find()
        ? location.substring(0, location.lastIndexOf('/', wildcard.start()))
        : null;
  }

  /** A store answers the lookup of a pattern that exceeds its limit for names with an error. */
  private static boolean mayBeLiteral(String location) {
    if (!isPattern(location)) {
      return true;
    }
    StoreCapabilities limits = FileStores.getCapabilities(location);
    String path = location.replaceFirst("^\\w+://[^/]*/", "");
    return path.getBytes(UTF_8).length <= limits.maxPathBytes()
        && Stream.of(path.split("/", -1))
            .allMatch(name -> name.getBytes(UTF_8).length <= limits.maxNameBytes());
  }

  /** Returns whether the last segment of {@code location} matches an entry like _SUCCESS. */
  static boolean matchesHiddenEntry(FileStore store, String location) throws IOException {
    int separator = location.lastIndexOf('/');
    if (separator <= 0 || !isPattern(location)) {
      return false;
    }
    Predicate<String> pattern = Globs.compilePattern(location.substring(separator + 1));
    for (FileEntry parent :
        expandLocation(store, location.substring(0, separator), store::listDirectory)) {
      if (parent.isDirectory()
          && store
              .listDirectory(parent.location())
              .map(FileEntry::getName)
              .anyMatch(name -> DirectoryWalker.isHidden(name) && pattern.test(name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the entry at {@code location}, or else those that match it, in name order. */
  static List<FileEntry> expandLocation(
      FileStore store, String location, ConcurrentIo.Mapper<String, Stream<FileEntry>> lister)
      throws IOException {
    if (mayBeLiteral(location) && store.findEntry(location) instanceof FileEntry entry) {
      return List.of(entry);
    }
    if (!(findBaseDirectory(location) instanceof String base)) {
      return List.of();
    }
    Stream<FileEntry> matches = Stream.of(FileEntry.ofDirectory(base));
    for (String segment : location.substring(base.length() + 1).split("/", -1)) {
      Predicate<String> pattern = Globs.compilePattern(segment);
      matches =
          ConcurrentIo.map(
                  matches.filter(FileEntry::isDirectory),
                  parent ->
                      lister
                          .apply(parent.location())
                          .peek(DirectoryLog::rejectMarker)
                          .filter(child -> pattern.test(child.getName()))
                          .filter(child -> !DirectoryWalker.isHidden(child.getName()))
                          .limit(MAX_MATCH_COUNT + 1)
                          .toList())
              .flatMap(List::stream);
    }
    List<FileEntry> entries = matches.limit(MAX_MATCH_COUNT + 1).toList();
    if (entries.size() > MAX_MATCH_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s matches more than %,d paths; name the directory, with option pathGlobFilter"
              .formatted(location, MAX_MATCH_COUNT));
    }
    return entries;
  }
}
