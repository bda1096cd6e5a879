package io.willow.connector.directory;

import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.spi.Globs;
import io.willow.spi.LinkFinder;
import io.willow.spi.RowScope;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds where the symbolic links beneath a location, and among its wildcards' matches, lead. */
final class PartitionLinks implements LinkFinder {
  /** Each target becomes a lock in the log record of a job. */
  private static final int MAX_TARGET_COUNT = 256;

  private record Request(String location, RowScope rows, boolean isWrite) {}

  private final FileStore storage;
  private final Map<Request, List<String>> cachedTargets = new HashMap<>();

  PartitionLinks(FileStore storage) {
    this.storage = storage;
  }

  @Override
  public List<String> listTargets(String location, RowScope rows, boolean isWrite) {
    return cachedTargets.computeIfAbsent(new Request(location, rows, isWrite), this::findTargets);
  }

  private List<String> findTargets(Request request) {
    if (FileStores.isRemote(request.location)) {
      return List.of();
    }
    Set<String> targets = new LinkedHashSet<>();
    Predicate<String> mayBeUsed =
        name ->
            name.contains("=")
                ? RowScope.parseDirectoryNames(List.of(name)).mayOverlap(request.rows)
                : !request.isWrite;
    try {
      List<Path> level = expandWildcards(Path.of(request.location), targets);
      // Links may form a cycle.
      Set<Path> visited = new HashSet<>(level);
      while (!level.isEmpty()) {
        level = listChildren(level, mayBeUsed, targets).stream().filter(visited::add).toList();
      }
    } catch (WillowException | InvalidPathException reportedByItsJob) {
      return List.of();
    }
    return mergeTargets(List.copyOf(targets));
  }

  /** Replaces the deepest targets by their parents, whose locks cover them. */
  private static List<String> mergeTargets(List<String> targets) {
    List<String> merged = targets;
    while (merged.size() > MAX_TARGET_COUNT) {
      int maxDepth = merged.stream().mapToInt(PartitionLinks::getDepth).max().orElseThrow();
      merged =
          merged.stream()
              .map(target -> getDepth(target) < maxDepth ? target : getParent(target))
              .distinct()
              .toList();
    }
    return merged;
  }

  private static int getDepth(String location) {
    return Path.of(location).getNameCount();
  }

  private static String getParent(String location) {
    return location.substring(0, Math.max(1, location.lastIndexOf('/')));
  }

  private List<Path> expandWildcards(Path location, Set<String> targets) {
    return location.getParent() instanceof Path parent
            && PathGlobs.isPattern(location.toString())
            && !Files.exists(location)
        ? listChildren(
            expandWildcards(parent, targets),
            Globs.compilePattern(String.valueOf(location.getFileName())),
            targets)
        : List.of(location);
  }

  /**
   * Returns the subdirectories and resolved links, and adds the links' targets to {@code targets}.
   */
  private List<Path> listChildren(
      List<Path> parents, Predicate<String> nameFilter, Set<String> targets) {
    List<Path> children = new ArrayList<>();
    for (Path parent : parents) {
      for (LinkListings.Entry entry : listEntries(parent)) {
        if (nameFilter.test(entry.name())) {
          Path child = parent.resolve(entry.name());
          if (entry.isLink()) {
            child = Path.of(storage.resolveLocation(child.toString()));
            targets.add(child.toString());
          }
          children.add(child);
        }
      }
    }
    return children.stream().distinct().toList();
  }

  private List<LinkListings.Entry> listEntries(Path directory) {
    try {
      storage.checkAllowed(directory.toString());
      return LinkListings.listEntries(directory);
    } catch (IOException | DirectoryIteratorException | WillowException reportedByItsJob) {
      return List.of();
    }
  }
}
