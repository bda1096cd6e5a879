package io.willow.connector.hive;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects the commits to other tables whose files a job lists: through a pattern, a partition's
 * location, or a directory above or below theirs. A table's own name may look like a partition's,
 * so a directory's log may be in it or in any ancestor up to the first with a plain name.
 */
final class ListedDirectories {
  private final FileStore store;
  private final String ownLocation;

  /** By a log's directory, its version before the first listing. Empty if it is unreadable. */
  private final Map<String, OptionalLong> versions = new ConcurrentHashMap<>();

  private final Set<String> directories = ConcurrentHashMap.newKeySet();

  /** The caller checks the log of {@code ownLocation} itself. */
  ListedDirectories(FileStore store, String ownLocation) {
    this.store = store;
    this.ownLocation = ownLocation;
  }

  /** Must precede each listing of {@code directory}. It completes an interrupted commit. */
  void addDirectory(String directory) {
    List<String> roots = new ArrayList<>();
    for (String path = directory; ; path = path.substring(0, path.lastIndexOf('/'))) {
      if (path.equals(ownLocation)) {
        // The directories so far are the caller's own partitions.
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
      versions.computeIfAbsent(root, key -> ConcurrentIo.callUnchecked(() -> readVersion(key)));
      directories.add(directory);
    }
  }

  private OptionalLong readVersion(String root) throws IOException {
    try {
      return OptionalLong.of(new DirectoryLog(store, root).applyLatestCommit());
    } catch (WillowException e) {
      // Only the partition may be allowed. Markers still reveal a commit that is in progress.
      if (e.code() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }

  /** Throws if a commit has since changed files at or beneath a listed directory. */
  void checkUnchanged() throws IOException {
    ConcurrentIo.forEach(
        versions.entrySet().stream().filter(entry -> entry.getValue().isPresent()),
        entry -> checkLog(entry.getKey(), entry.getValue().getAsLong()));
  }

  private void checkLog(String root, long version) throws IOException {
    for (String path : new DirectoryLog(store, root).listDirectoriesChangedAfter(version)) {
      String changed = root + "/" + path;
      for (int end = root.length(); end >= 0; end = changed.indexOf('/', end + 1)) {
        if (directories.contains(changed.substring(0, end))) {
          throw new IOException("A job has committed to " + root + " while it was listed");
        }
      }
    }
  }
}
