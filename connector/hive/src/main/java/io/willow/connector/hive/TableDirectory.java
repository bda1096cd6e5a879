package io.willow.connector.hive;

import io.willow.connector.hive.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One job's access to the files at a table's location, as of one version of its log. */
final class TableDirectory {
  private final DirectoryWalker walker;
  private final ListedDirectories otherTables;
  private final List<Node> roots;
  private final @Nullable DirectoryLog log;
  private final long version;
  private final boolean hasStreamingLog;

  /**
   * What is at a location. On an object store it takes one round trip, with requests that may be
   * needless.
   */
  private static final class Probe {
    /** Fewer entries than these come in one reply. */
    private static final int PAGE_ENTRY_COUNT = 999;

    List<FileEntry> roots = List.of();
    long version;
    boolean hasStreamingLog;

    /**
     * All entries, or null. They were not listed after {@code version} was read, so they belong to
     * it only if it is 0.
     */
    @Nullable List<FileEntry> children;

    static Probe run(FileStore store, String location, ListedDirectories otherTables)
        throws IOException {
      Probe probe = new Probe();
      ConcurrentIo.Step findRoots =
          () -> probe.roots = PathGlobs.expandLocation(store, location, otherTables::addDirectory);
      ConcurrentIo.Step readLog =
          () -> probe.version = new DirectoryLog(store, location).applyLatestCommit();
      ConcurrentIo.Step findStreamingLog =
          () -> probe.hasStreamingLog = ForeignLogs.hasStreamingLog(store, location);
      if (ExternalStorage.isS3Location(location) && !PathGlobs.isPattern(location)) {
        ConcurrentIo.runAll(
            findRoots,
            readLog,
            findStreamingLog,
            () -> {
              otherTables.addDirectory(location);
              List<FileEntry> first =
                  store.listDirectory(location).limit(PAGE_ENTRY_COUNT).toList();
              probe.children = first.size() < PAGE_ENTRY_COUNT ? first : null;
            });
        return probe;
      }
      findRoots.run();
      if (probe.roots.equals(List.of(FileEntry.ofDirectory(location)))) {
        readLog.run();
        findStreamingLog.run();
      }
      return probe;
    }
  }

  TableDirectory(FileStore store, String location, FileOptions options) throws IOException {
    otherTables = new ListedDirectories(store, location);
    walker = new DirectoryWalker(store, options, otherTables::addDirectory);
    String streamingLog = location + "/" + ForeignLogs.STREAMING_LOG;
    Probe probe = Probe.run(store, location, otherTables);
    List<FileEntry> entries = probe.roots;
    boolean isOneDirectory = entries.equals(List.of(FileEntry.ofDirectory(location)));
    List<FileEntry> children = isOneDirectory && probe.version == 0 ? probe.children : null;
    // One reply without a log or a subdirectory is the whole table at one time.
    boolean isSnapshot = children != null && children.stream().noneMatch(FileEntry::isDirectory);
    log = isOneDirectory && !isSnapshot ? new DirectoryLog(store, location) : null;
    version = probe.version;
    hasStreamingLog = isOneDirectory && probe.hasStreamingLog;
    if (children != null) {
      walker.setEntries(location, children);
    }
    Predicate<String> isCommitted =
        hasStreamingLog ? ForeignLogs.readStreamingLog(store, streamingLog) : _ -> true;
    Optional<String> basePath = options.get("basepath").map(path -> store.normalizeLocation(path));
    roots =
        entries.stream()
            .map(
                entry ->
                    new Node(
                        entry,
                        basePath.map(base -> parseSegments(base, entry)).orElse(List.of()),
                        basePath.orElse(entry.location()),
                        0,
                        isCommitted))
            .toList();
  }

  private static List<PartitionNames.Segment> parseSegments(String basePath, FileEntry root) {
    String path = root.location() + (root.isDirectory() ? "/" : "");
    if (!path.startsWith(basePath + "/")) {
      throw FileOptions.newOptionError("basePath", basePath, "it must contain " + root.location());
    }
    return PartitionNames.parsePath(path.substring(basePath.length(), path.lastIndexOf('/')));
  }

  DirectoryWalker getWalker() {
    return walker;
  }

  long getVersion() {
    return version;
  }

  List<Node> getRoots() {
    return roots;
  }

  boolean hasStreamingLog() {
    return hasStreamingLog;
  }

  /**
   * Throws an error, upon which the job is planned again, if a commit has since changed a directory
   * that {@code isRead} accepts. A listing may then have files from before and after it.
   */
  void checkUnchanged(Predicate<List<PartitionNames.Segment>> isRead) throws IOException {
    otherTables.checkUnchanged();
    if (log != null
        && log.listDirectoriesChangedAfter(version).stream()
            .map(PartitionNames::parsePath)
            .anyMatch(isRead)) {
      throw new IOException(
          "A job has committed to " + roots.getFirst().entry().location() + " while it was listed");
    }
  }
}
