package io.willow.filesystem;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a set of Parquet files so that no reader takes a subset of them for the table.
 *
 * <p>Neither S3 nor a mount point allows renaming a directory, so the files appear one at a time.
 * Meanwhile the directory holds a marker that is named like a Parquet file but is not one, which
 * makes a Parquet reader fail. If the process dies, the marker stays and the next export replaces
 * the files. That export first deletes all staged files, which fences a process that was only
 * paused.
 *
 * <p>An export lists the directory after it has published its marker and after it has deleted it,
 * and fails if another export has changed anything. At most one of them therefore succeeds.
 */
public final class ExportDirectory implements Closeable {
  /** Another export to the same directory has started or published files meanwhile. */
  public static final class ConcurrentExportException extends IOException {
    private static final long serialVersionUID = 1;

    ConcurrentExportException(String directory, @Nullable IOException cause) {
      super("Another export or process has written to " + directory + " during this export", cause);
    }
  }

  /** Sorts after the data files, so a deletion in name order removes the marker last. */
  private static final String MARKER_PREFIX = "/part-incomplete-";

  /** Not empty, because Spark skips empty files. */
  private static final byte[] MARKER_CONTENT =
      "The export to this directory is running or was interrupted. Repeat it.\n".getBytes(UTF_8);

  private final FileStore store;
  private final String directory;
  private final String markerLocation;
  private final List<DataFile> interruptedFiles;
  private final NavigableMap<String, StagedFile> stagedFiles = new ConcurrentSkipListMap<>();
  private @Nullable StagedFile stagedMarker;
  private boolean needsRollback;

  /**
   * Starts an export to {@code location}.
   *
   * @throws DirectoryNotEmptyException if it has files other than those of an interrupted export
   */
  public ExportDirectory(FileStore store, String location) throws IOException {
    store.checkAllowed(location);
    this.store = store;
    directory = store.normalizeLocation(location);
    markerLocation = directory + MARKER_PREFIX + UUID.randomUUID() + ".parquet";
    List<String> fencedMarkers = selectMarkers(listInterruptedFiles());
    try {
      store.deleteStagedFiles(directory);
    } catch (WillowException e) {
      // Listing S3 uploads needs a permission of its own, which only a replacement must have.
      if (!fencedMarkers.isEmpty() || e.code() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
    }
    interruptedFiles = listInterruptedFiles();
    checkExclusive(fencedMarkers.containsAll(selectMarkers(interruptedFiles)));
  }

  /** Writes file {@code index} of {@code fileCount} without publishing it. Thread-safe. */
  public void stageFile(int index, int fileCount, InputStream content, long length)
      throws IOException {
    int digitCount = Math.max(5, Integer.toString(fileCount).length());
    String location = directory + ("/part-%0" + digitCount + "d.parquet").formatted(index);
    stageMarker();
    stagedFiles.put(location, store.stageFile(location, content, length));
  }

  /** The marker is staged first, so an export that is fenced while it stages publishes nothing. */
  private synchronized StagedFile stageMarker() throws IOException {
    if (stagedMarker == null) {
      stagedMarker =
          store.stageFile(
              markerLocation, new ByteArrayInputStream(MARKER_CONTENT), MARKER_CONTENT.length);
    }
    return stagedMarker;
  }

  public void discardStagedFiles() throws IOException {
    for (StagedFile file : stagedFiles.values()) {
      file.discard();
    }
    stagedFiles.clear();
  }

  /**
   * Durably publishes the staged files.
   *
   * @throws ConcurrentExportException if another process has changed the directory meanwhile
   */
  public void publishFiles() throws IOException {
    try {
      acquireDirectory();
      needsRollback = true;
      store.syncDirectory(directory);
      replaceFiles();
      store.syncDirectory(directory);
      needsRollback = false;
      releaseDirectory();
    } catch (NoSuchFileException e) {
      needsRollback = false; // This export is fenced: the directory belongs to a later one.
      throw new ConcurrentExportException(directory, e);
    }
  }

  private void acquireDirectory() throws IOException {
    // Without this first check, the marker would briefly make a complete export unreadable.
    checkExclusive(isDirectoryUnchanged());
    stageMarker().publish();
    stagedMarker = null;
    if (!isDirectoryUnchanged()) {
      store.deleteFile(markerLocation);
      throw new ConcurrentExportException(directory, null);
    }
  }

  private void replaceFiles() throws IOException {
    // A fence stops a publication but not a deletion, so files are overwritten where possible.
    Set<String> overwritten = stagedFiles.tailMap(stagedFiles.firstKey(), false).keySet();
    deleteFiles(
        interruptedFiles.stream().filter(file -> !overwritten.contains(file.location())).toList());
    // In descending order, the presence of the first file implies that of all others.
    while (!stagedFiles.isEmpty()) {
      stagedFiles.lastEntry().getValue().publish();
      stagedFiles.pollLastEntry();
    }
  }

  /** Until the marker is gone, another export may take this one for interrupted and replace it. */
  private void releaseDirectory() throws IOException {
    List<DataFile> files = listFiles();
    checkExclusive(selectMarkers(files).equals(List.of(markerLocation)));
    store.deleteFile(markerLocation);
    checkExclusive(listFiles().equals(excludeOwnMarker(files)));
    store.syncDirectory(directory);
  }

  private boolean isDirectoryUnchanged() throws IOException {
    return excludeOwnMarker(listFiles()).equals(interruptedFiles);
  }

  private void checkExclusive(boolean isExclusive) throws ConcurrentExportException {
    if (!isExclusive) {
      throw new ConcurrentExportException(directory, null);
    }
  }

  /** Deletes this export's files unless all have been published. */
  @Override
  public void close() throws IOException {
    discardStagedFiles();
    if (stagedMarker != null) {
      stagedMarker.discard();
    }
    if (needsRollback) {
      List<DataFile> files = listInterruptedFiles();
      if (selectMarkers(files).equals(List.of(markerLocation))) {
        deleteFiles(files);
      }
    }
  }

  private void deleteFiles(List<DataFile> files) throws IOException {
    for (DataFile file : files) {
      store.deleteFile(file.location());
    }
  }

  private List<DataFile> listInterruptedFiles() throws IOException {
    List<DataFile> files = listFiles();
    Predicate<String> isPart =
        Pattern.compile(Pattern.quote(directory) + "/part-\\d+\\.parquet").asMatchPredicate();
    boolean isInterrupted =
        files.stream().anyMatch(this::isMarker)
            && files.stream().allMatch(file -> isMarker(file) || isPart.test(file.location()));
    if (!files.isEmpty() && !isInterrupted) {
      throw new DirectoryNotEmptyException(directory);
    }
    return files;
  }

  private List<DataFile> excludeOwnMarker(List<DataFile> files) {
    return files.stream().filter(file -> !file.location().equals(markerLocation)).toList();
  }

  private List<String> selectMarkers(List<DataFile> files) {
    return files.stream().filter(this::isMarker).map(DataFile::location).toList();
  }

  private boolean isMarker(DataFile file) {
    return file.location().startsWith(directory + MARKER_PREFIX);
  }

  private List<DataFile> listFiles() throws IOException {
    try {
      return store.listFiles(directory);
    } catch (WillowException e) {
      if (e.code() != ErrorCode.FILE_NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }
}
