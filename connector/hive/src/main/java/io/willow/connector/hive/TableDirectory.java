package io.willow.connector.hive;

import io.willow.connector.hive.DirectoryWalker.Node;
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
  private final List<Node> roots;
  private final @Nullable DirectoryLog log;
  private final long version;
  private final boolean hasStreamingLog;

  TableDirectory(FileStore store, String location, FileOptions options) throws IOException {
    walker = new DirectoryWalker(store, options);
    List<FileEntry> entries = PathGlobs.expandLocation(store, location);
    boolean isOneDirectory = entries.equals(List.of(FileEntry.ofDirectory(location)));
    String streamingLog = location + "/" + ForeignLogs.STREAMING_LOG;
    log = isOneDirectory ? new DirectoryLog(store, location) : null;
    version = log == null ? 0 : log.applyLatestCommit();
    hasStreamingLog = isOneDirectory && store.listDirectory(streamingLog).findAny().isPresent();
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
    if (log != null
        && log.listDirectoriesChangedAfter(version).stream()
            .map(PartitionNames::parsePath)
            .anyMatch(isRead)) {
      throw new IOException(
          "A job has committed to " + roots.getFirst().entry().location() + " while it was listed");
    }
  }
}
