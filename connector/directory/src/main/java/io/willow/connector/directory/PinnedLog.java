package io.willow.connector.directory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The version of a directory's log that a job reads, and what later commits change. Thread-safe.
 */
final class PinnedLog {
  /** When this process first listed each entry. It outlives a job's attempt at planning. */
  private static final Cache<FileEntry, Long> FIRST_SEEN_NANOS =
      Caffeine.newBuilder().maximumSize(10_000).build();

  static final PinnedLog UNREADABLE = new PinnedLog(null, null, 0);

  private final @Nullable DirectoryLog log;
  private final @Nullable FileEntry entry;
  private final Set<String> laterPaths = ConcurrentHashMap.newKeySet();
  private final List<Change> changes = new ArrayList<>();
  private final long startNanos;
  private final long firstSeenNanos;
  private long latestVersion;

  /**
   * A later commit's change of {@code directory}, a relative path that is empty or ends with a
   * slash.
   */
  record Change(String directory, boolean isRemoval, FileEntry record) {}

  /**
   * {@code entry} is the latest one of {@code log}, or null if that is empty. Its listing began at
   * {@code startNanos}.
   */
  PinnedLog(@Nullable DirectoryLog log, @Nullable FileEntry entry, long startNanos) {
    this.startNanos = startNanos;
    firstSeenNanos =
        entry == null ? startNanos : FIRST_SEEN_NANOS.get(entry, _ -> System.nanoTime());
    this.log = log;
    this.entry = entry;
    latestVersion = getVersion();
  }

  long getVersion() {
    return entry == null ? 0 : DirectoryLog.getVersion(entry);
  }

  /** Returns whether the pinned commit may have followed {@code change} of {@code changedLog}. */
  boolean mayFollow(PinnedLog changedLog, Change change) {
    if (entry == null) {
      return false;
    }
    // Different stores have different clocks and precisions.
    return identifyStore(entry).equals(identifyStore(change.record))
        ? entry.modifiedMillis() >= change.record.modifiedMillis()
        : firstSeenNanos - changedLog.startNanos >= 0;
  }

  private static Object identifyStore(FileEntry file) {
    return FileStores.getFactory(file.location()).identifyClock(file.location());
  }

  /** Reads the new records, and returns all changes since the pinned version. */
  synchronized List<Change> readChanges() throws IOException {
    if (log != null) {
      for (FileEntry record : log.listRecordsAfter(latestVersion).reversed()) {
        DirectoryCommit commit = log.readCommit(record);
        commit.markers().forEach(move -> laterPaths.add(move.target()));
        commit.added().forEach(move -> laterPaths.add(move.target()));
        Set<String> reduced = DirectoryLog.listChangedDirectories(List.of(), commit.removed());
        for (String path : DirectoryLog.listChangedDirectories(commit.added(), commit.removed())) {
          changes.add(new Change(path, reduced.contains(path), record));
        }
        // A listing can miss a record that is created during it, and yet have the next one.
        if (DirectoryLog.getVersion(record) == latestVersion + 1) {
          latestVersion++;
        }
      }
    }
    return List.copyOf(changes);
  }

  /** Valid for a file that was listed before the last {@link #readChanges}. */
  boolean isLaterFile(String relativePath) {
    return laterPaths.contains(relativePath);
  }
}
