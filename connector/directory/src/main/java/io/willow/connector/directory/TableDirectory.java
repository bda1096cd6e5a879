package io.willow.connector.directory;

import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.format.FileOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One job's access to the files at a table's location, as of one version of its log. */
final class TableDirectory {
  private final DirectorySnapshot snapshot;
  private final DirectoryWalker walker;
  private final ListedDirectories directories;
  private final List<Node> roots;

  private final long version;
  private final boolean hasStreamingLog;

  /**
   * What is at a location. On an object store it takes one round trip, with requests that may be
   * needless.
   */
  private static final class Probe {
    List<FileEntry> roots = List.of();
    PinnedLog log = PinnedLog.UNREADABLE;
    boolean hasStreamingLog;

    /**
     * All entries, or null. They were not listed after {@code log} was pinned, so they belong to
     * its version only if that is 0.
     */
    @Nullable List<FileEntry> children;

    static Probe run(
        FileStore store, String location, ListedDirectories directories, DirectorySnapshot snapshot)
        throws IOException {
      Probe probe = new Probe();
      ConcurrentIo.Step findRoots =
          () -> probe.roots = PathGlobs.expandLocation(store, location, directories::listDirectory);
      ConcurrentIo.Step readLog =
          () -> probe.log = snapshot.pinLog(store, location, /* isKnownEmpty= */ false);
      ConcurrentIo.Step findStreamingLog =
          () -> probe.hasStreamingLog = ForeignLogs.hasStreamingLog(store, location);
      if (FileStores.isRemote(location) && !PathGlobs.isPattern(location)) {
        ConcurrentIo.runAll(
            findRoots,
            readLog,
            findStreamingLog,
            () -> {
              directories.addDirectory(location);
              List<FileEntry> first =
                  store.listDirectory(location).limit(ListedDirectories.PAGE_ENTRY_COUNT).toList();
              probe.children = first.size() < ListedDirectories.PAGE_ENTRY_COUNT ? first : null;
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
    this(store, location, options, new DirectorySnapshot());
  }

  TableDirectory(FileStore store, String location, FileOptions options, DirectorySnapshot snapshot)
      throws IOException {
    this(store, location, options, snapshot, FileSubset.ALL);
  }

  TableDirectory(
      FileStore store,
      String location,
      FileOptions options,
      DirectorySnapshot snapshot,
      FileSubset subset)
      throws IOException {
    this.snapshot = snapshot;
    String listingKey = subset.formatKey(location);
    directories = new ListedDirectories(store, location, snapshot);
    String nameFilter = options.get("pathglobfilter").orElse("");
    walker =
        new DirectoryWalker(
            store,
            options,
            directory -> directories.listDirectory(directory).filter(subset::containsEntry),
            directory -> snapshot.getListing(listingKey, nameFilter, directory));
    String streamingLog = location + "/" + ForeignLogs.STREAMING_LOG;
    Probe probe = Probe.run(store, location, directories, snapshot);
    version = probe.log.getVersion();
    List<FileEntry> entries =
        snapshot
            .getListing(location)
            .listEntries(location, probe.roots::stream)
            .filter(subset::containsEntry)
            .toList();
    boolean isOneDirectory = entries.equals(List.of(FileEntry.ofDirectory(location)));
    List<FileEntry> children = isOneDirectory && version == 0 ? probe.children : null;
    // One reply without a log or a subdirectory is the whole table at one time.
    boolean isSnapshot = children != null && children.stream().noneMatch(FileEntry::isDirectory);
    if (isOneDirectory && !isSnapshot) {
      directories.setOwnLog(probe.log);
    }
    hasStreamingLog = isOneDirectory && probe.hasStreamingLog;
    if (children != null) {
      walker.setEntries(location, children.stream().filter(subset::containsEntry).toList());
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

  DirectorySnapshot getSnapshot() {
    return snapshot;
  }

  /** See {@link ListedDirectories#omitLaterFiles}. */
  Stream<Node> omitLaterFiles(Stream<Node> files, Predicate<List<PartitionNames.Segment>> isRead) {
    return directories.omitLaterFiles(files, isRead);
  }
}
