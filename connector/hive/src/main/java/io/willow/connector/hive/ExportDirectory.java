package io.willow.connector.hive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * One attempt to fill an empty directory with numbered Parquet files. Of all attempts of all
 * exports, one commits through the {@link DirectoryLog}; the others publish nothing.
 */
public final class ExportDirectory implements Closeable {
  private static final String ID_PREFIX = "export-";

  private final FileStore store;
  private final String directory;
  private final DirectoryLog log;
  private final String commitId;
  private final long baseVersion;
  private final boolean isComplete;
  private final NavigableMap<String, String> stagedFiles = new ConcurrentSkipListMap<>();

  /**
   * Starts an attempt, after completing any export that was interrupted after its commit.
   *
   * @param key equal for the attempts of one export
   * @throws DirectoryNotEmptyException if {@code location} has files of anything but this export
   */
  public ExportDirectory(FileStore store, String location, String key) throws IOException {
    this.store = store;
    directory = store.normalizeLocation(location);
    log = new DirectoryLog(store, directory);
    commitId = ID_PREFIX + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    baseVersion = log.applyLatestCommit();
    boolean isEmpty = isDirectoryEmpty();
    // Another attempt may have committed since the log was read.
    log.applyLatestCommit();
    isComplete = log.isAppliedAfter(0, commitId);
    if (!isEmpty && !isComplete) {
      throw new DirectoryNotEmptyException(directory);
    }
  }

  private boolean isDirectoryEmpty() throws IOException {
    return DirectoryWalker.listAllFiles(store, directory).findAny().isEmpty();
  }

  /** Returns whether an earlier attempt has published this export. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Writes file {@code index} of {@code fileCount} without publishing it. Thread-safe. */
  public void stageFile(int index, int fileCount, InputStream content, long length)
      throws IOException {
    int digitCount = Math.max(5, Integer.toString(fileCount).length());
    String name = ("part-%0" + digitCount + "d.parquet").formatted(index);
    String location = log.getStagingDirectory(commitId) + "/" + UUID.randomUUID();
    stagedFiles.put(name, location);
    long writtenBytes = store.writeFile(location, content);
    if (writtenBytes != length) {
      throw new EOFException(
          "Received %d bytes for %s, expected %d".formatted(writtenBytes, name, length));
    }
  }

  /**
   * Durably publishes the staged files, unless another attempt has published its own.
   *
   * @throws DirectoryNotEmptyException if another export has committed meanwhile
   */
  public void publishFiles() throws IOException {
    // These exports started at the base version or earlier, so this commit excludes theirs.
    List<FileEntry> competitors =
        store
            .listDirectory(log.getStagingRoot())
            .filter(entry -> entry.getName().startsWith(ID_PREFIX))
            .toList();
    SequencedMap<String, String> files = new TreeMap<>(stagedFiles);
    stagedFiles.clear();
    if (!log.tryCommit(baseVersion, commitId, files, List.of())) {
      stagedFiles.putAll(files);
      throw new DirectoryNotEmptyException(directory);
    }
    ConcurrentIo.forEach(
        Stream.concat(
                competitors.stream().map(FileEntry::location),
                Stream.of(log.getStagingDirectory(commitId)))
            .distinct(),
        store::deleteDirectory);
  }

  public void discardStagedFiles() throws IOException {
    ConcurrentIo.forEach(stagedFiles.values().stream(), store::deleteFile);
    stagedFiles.clear();
  }

  /** Deletes the staged files, unless they may have been committed. */
  @Override
  public void close() throws IOException {
    discardStagedFiles();
  }
}
