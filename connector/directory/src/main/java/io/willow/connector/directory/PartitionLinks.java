package io.willow.connector.directory;

import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.spi.Globs;
import io.willow.spi.RowScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds where the symbolic links among a location's partition directories, and among the matches of
 * its wildcards, lead. It does not examine each file, because a submission waits for it.
 */
final class PartitionLinks {
  /** Each target becomes a lock in the log record of a job. */
  private static final int MAX_TARGET_COUNT = 256;

  private static final int MAX_PARTITION_DEPTH = 16;

  /** Bounds the time and heap of one search. */
  private static final int MAX_ENTRIES_PER_LEVEL = 100_000;

  private record Request(String location, RowScope rows) {}

  private final FileStore storage;
  private final Map<Request, List<String>> cachedTargets = new HashMap<>();

  PartitionLinks(FileStore storage) {
    this.storage = storage;
  }

  /** Omits the partitions outside {@code rows}. */
  List<String> listTargets(String location, RowScope rows) {
    return cachedTargets.computeIfAbsent(new Request(location, rows), this::findTargets);
  }

  private List<String> findTargets(Request request) {
    List<String> targets = new ArrayList<>();
    try {
      if (FileStores.getCapabilities(request.location).hasSymbolicLinks()) {
        List<Path> level = expandWildcards(Path.of(request.location), targets);
        // A table's partitions have one depth, so one directory with files ends the search.
        for (int depth = 0;
            depth < MAX_PARTITION_DEPTH && (depth == 0 || hasPartitions(level));
            depth++) {
          level =
              listChildren(
                  level,
                  name ->
                      name.contains("=")
                          && RowScope.parseDirectoryNames(List.of(name)).mayOverlap(request.rows),
                  targets);
        }
      }
    } catch (WillowException | InvalidPathException reportedByItsJob) {
      return List.of();
    }
    return targets.size() <= MAX_TARGET_COUNT
        ? targets
        : targets.reversed().stream()
            .map(target -> target.replaceFirst("(/[^/=]+=[^/]*)+$", ""))
            .distinct()
            .limit(MAX_TARGET_COUNT)
            .toList();
  }

  private List<Path> expandWildcards(Path location, List<String> targets) {
    return location.getParent() instanceof Path parent
            && PathGlobs.isPattern(location.toString())
            && !Files.exists(location)
        ? listChildren(
            expandWildcards(parent, targets),
            Globs.compilePattern(String.valueOf(location.getFileName())),
            targets)
        : List.of(location);
  }

  private boolean hasPartitions(List<Path> directories) {
    return directories.stream()
        .map(directory -> listNames(directory, _ -> true, MAX_ENTRIES_PER_LEVEL))
        .filter(names -> !names.isEmpty())
        .limit(1)
        .flatMap(List::stream)
        .anyMatch(name -> name.contains("="));
  }

  /**
   * Returns the children with their links resolved, and adds the links' targets to {@code targets}.
   */
  private List<Path> listChildren(
      List<Path> parents, Predicate<String> nameFilter, List<String> targets) {
    List<Path> children = new ArrayList<>();
    for (Path parent : parents) {
      for (String name : listNames(parent, nameFilter, MAX_ENTRIES_PER_LEVEL - children.size())) {
        Path child = parent.resolve(name);
        if (Files.isSymbolicLink(child)) {
          targets.add(storage.resolveLocation(child.toString()));
          child = Path.of(targets.getLast());
        }
        children.add(child);
      }
    }
    return children.stream().distinct().toList();
  }

  private List<String> listNames(Path directory, Predicate<String> nameFilter, int maxCount) {
    if (maxCount == 0 || !Files.isDirectory(directory)) {
      return List.of();
    }
    try {
      storage.checkAllowed(directory.toString());
      try (Stream<Path> children = Files.list(directory)) {
        return children
            .map(child -> String.valueOf(child.getFileName()))
            .filter(name -> !DirectoryWalker.isHidden(name) && nameFilter.test(name))
            .limit(maxCount)
            .sorted()
            .toList();
      }
    } catch (IOException | UncheckedIOException | WillowException reportedByItsJob) {
      return List.of();
    }
  }
}
