package io.willow.connector.directory;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherer;
import java.util.stream.Stream;

/**
 * Lists a table's directories as of one version of each log that governs them. Besides its own,
 * those are the logs of other tables that it reaches through a pattern, a partition's location, or
 * a directory above or below theirs. A table's name may look like a partition's, so a directory's
 * log may be in it or in any ancestor up to the first with a plain name.
 */
final class ListedDirectories {
  /** Fewer entries than these come in one reply. */
  static final int PAGE_ENTRY_COUNT = 999;

  /** So many listed files share one read of their logs. */
  private static final int BATCH_FILE_COUNT = 10_000;

  private final FileStore store;
  private final String ownLocation;
  private final DirectorySnapshot snapshot;

  /** By the directory that has the log. Each is pinned before a listing that it governs. */
  private final Map<String, PinnedLog> logs = new ConcurrentHashMap<>();

  private final Set<String> directories = ConcurrentHashMap.newKeySet();

  ListedDirectories(FileStore store, String ownLocation, DirectorySnapshot snapshot) {
    this.store = store;
    this.ownLocation = ownLocation;
    this.snapshot = snapshot;
  }

  void setOwnLog(PinnedLog log) {
    logs.put(ownLocation, log);
  }

  /** Pins the logs of {@code directory}, except those of the own location and its partitions. */
  void addDirectory(String directory) throws IOException {
    List<String> roots = new ArrayList<>();
    for (String path = directory; ; path = path.substring(0, path.lastIndexOf('/'))) {
      if (path.equals(ownLocation)) {
        roots.clear();
      } else {
        roots.add(path);
      }
      int separator = path.lastIndexOf('/');
      if (separator <= 0 || PartitionNames.parseName(path.substring(separator + 1)) == null) {
        break;
      }
    }
    for (String root : roots.reversed()) {
      addLog(root, /* isKnownEmpty= */ false);
      directories.add(directory);
    }
  }

  private void addLog(String root, boolean isKnownEmpty) throws IOException {
    try {
      if (!logs.containsKey(root)) {
        logs.put(root, snapshot.pinLog(store, root, isKnownEmpty));
      }
    } catch (WillowException e) {
      // Only the partition may be allowed. Markers still reveal a commit that is in progress.
      if (e.code() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      logs.put(root, PinnedLog.UNREADABLE);
    }
  }

  /** Omits the markers of later commits. {@link #omitLaterFiles} omits their data files. */
  Stream<FileEntry> listDirectory(String directory) throws IOException {
    addDirectory(directory);
    boolean isPinned = logs.containsKey(directory) || directory.equals(ownLocation);
    return (isPinned ? store.listDirectory(directory) : listPartition(directory))
        .filter(entry -> !DirectoryLog.isMarker(entry) || !isLaterMarker(entry));
  }

  /** Few partitions have a log of their own, so the listing itself looks for it. */
  private Stream<FileEntry> listPartition(String directory) throws IOException {
    List<FileEntry> page = store.listDirectory(directory).limit(PAGE_ENTRY_COUNT).toList();
    boolean mayHaveLog =
        page.size() == PAGE_ENTRY_COUNT
            || page.stream().anyMatch(entry -> entry.getName().equals(DirectoryLog.DIRECTORY_NAME));
    // A first commit may happen before the subdirectories are listed.
    if (mayHaveLog || page.stream().anyMatch(FileEntry::isDirectory)) {
      addLog(directory, !mayHaveLog);
      directories.add(directory);
    }
    return mayHaveLog ? store.listDirectory(directory) : page.stream();
  }

  private boolean isLaterMarker(FileEntry marker) {
    readLogs(Stream.of(marker));
    return isLaterFile(marker);
  }

  private void readLogs(Stream<FileEntry> files) {
    ConcurrentIo.map(
            files.flatMap(file -> findLogs(file).keySet().stream()).distinct(),
            PinnedLog::readChanges)
        .forEach(_ -> {});
  }

  /** Returns the logs above {@code file}, each with the file's relative path. */
  private Map<PinnedLog, String> findLogs(FileEntry file) {
    Map<PinnedLog, String> paths = new HashMap<>();
    String location = file.location();
    for (int end = location.lastIndexOf('/'); end > 0; end = location.lastIndexOf('/', end - 1)) {
      if (logs.get(location.substring(0, end)) instanceof PinnedLog log) {
        paths.put(log, location.substring(end + 1));
      }
    }
    return paths;
  }

  private boolean isLaterFile(FileEntry file) {
    return findLogs(file).entrySet().stream()
        .anyMatch(entry -> entry.getKey().isLaterFile(entry.getValue()));
  }

  /**
   * Returns {@code files} without those of later commits. The stream fails, upon which the job is
   * planned again, if that does not undo a change of a partition that {@code isRead} accepts.
   */
  Stream<Node> omitLaterFiles(Stream<Node> files, Predicate<List<PartitionNames.Segment>> isRead) {
    return files.gather(
        Gatherer.<Node, List<Node>, Node>ofSequential(
            ArrayList::new,
            (batch, file, downstream) -> {
              batch.add(file);
              if (batch.size() == BATCH_FILE_COUNT) {
                readLogs(batch.stream().map(Node::entry));
                pushBatch(batch, downstream);
              }
              return true;
            },
            (batch, downstream) -> {
              ConcurrentIo.map(
                      logs.keySet().stream(), root -> Map.entry(root, hasConflict(root, isRead)))
                  .forEach(
                      entry -> {
                        if (entry.getValue()) {
                          String message =
                              "A job has committed to " + entry.getKey() + " while it was listed";
                          throw new UncheckedIOException(message, new IOException(message));
                        }
                      });
              pushBatch(batch, downstream);
            }));
  }

  private void pushBatch(List<Node> batch, Gatherer.Downstream<? super Node> downstream) {
    for (Node file : batch) {
      if (isLaterFile(file.entry())) {
        snapshot.omitFile(file.entry());
      } else {
        var _ = downstream.push(file);
      }
    }
    batch.clear();
  }

  private boolean hasConflict(String root, Predicate<List<PartitionNames.Segment>> isRead)
      throws IOException {
    PinnedLog log = requireNonNull(logs.get(root));
    List<PinnedLog.Change> changes =
        log.readChanges().stream()
            .filter(change -> isScanned(root, change.directory(), isRead))
            .toList();
    return changes.stream().anyMatch(PinnedLog.Change::isRemoval)
        || (!changes.isEmpty() && snapshot.hasCommitAfter(log, changes.getFirst()));
  }

  /** Returns whether {@code path} is at or beneath a listed directory, and not pruned. */
  private boolean isScanned(
      String root, String path, Predicate<List<PartitionNames.Segment>> isRead) {
    if (root.equals(ownLocation)) {
      return isRead.test(PartitionNames.parsePath(path));
    }
    String changed = root + "/" + path;
    for (int end = root.length(); end >= 0; end = changed.indexOf('/', end + 1)) {
      if (directories.contains(changed.substring(0, end))) {
        return true;
      }
    }
    return false;
  }
}
