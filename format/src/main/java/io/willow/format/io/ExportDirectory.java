package io.willow.format.io;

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

/**
 * Publishes a set of Parquet files so that no reader takes a subset of them for the table.
 *
 * <p>Neither S3 nor a mount point allows renaming a directory, so the files appear one at a time.
 * Meanwhile the directory holds a marker that is named like a Parquet file but is not one, which
 * makes a Parquet reader fail. If the process dies, the marker stays and the next export replaces
 * the files. That export first deletes all staged files, which fences a process that was only
 * paused.
 */
public final class ExportDirectory implements Closeable {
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
    boolean isEmpty = listInterruptedFiles().isEmpty();
    try {
      store.deleteStagedFiles(directory);
    } catch (WillowException e) {
      // Listing S3 uploads needs a permission of its own, which only a replacement must have.
      if (!isEmpty || e.code() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
    }
    interruptedFiles = listInterruptedFiles();
  }

  /** Writes file {@code index} of {@code fileCount} without publishing it. Thread-safe. */
  public void stageFile(int index, int fileCount, InputStream content, long length)
      throws IOException {
    int digitCount = Math.max(5, Integer.toString(fileCount).length());
    String location = directory + ("/part-%0" + digitCount + "d.parquet").formatted(index);
    stagedFiles.put(location, store.stageFile(location, content, length));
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
   * @throws DirectoryNotEmptyException if another process has added a file meanwhile
   */
  public void publishFiles() throws IOException {
    stagedFiles.put(
        markerLocation,
        store.stageFile(
            markerLocation, new ByteArrayInputStream(MARKER_CONTENT), MARKER_CONTENT.length));
    // While this process was paused, its client may have repeated the export through another.
    if (!Set.copyOf(interruptedFiles).containsAll(listFiles())) {
      throw new DirectoryNotEmptyException(directory);
    }
    try {
      publishLastFile(); // The marker.
      needsRollback = true;
      store.syncDirectory(directory);
      deleteFiles(interruptedFiles);
      while (!stagedFiles.isEmpty()) {
        publishLastFile();
      }
    } catch (NoSuchFileException e) {
      needsRollback = false; // This export is fenced: the directory belongs to a later one.
      throw e;
    }
    store.syncDirectory(directory);
    needsRollback = false;
    store.deleteFile(markerLocation);
    store.syncDirectory(directory);
  }

  /** In descending order, the presence of the first file implies that of all others. */
  private void publishLastFile() throws IOException {
    stagedFiles.lastEntry().getValue().publish();
    stagedFiles.pollLastEntry();
  }

  /** Deletes this export's files unless all have been published. */
  @Override
  public void close() throws IOException {
    discardStagedFiles();
    if (needsRollback) {
      List<DataFile> files = listInterruptedFiles();
      if (files.stream()
          .filter(this::isMarker)
          .map(DataFile::location)
          .allMatch(markerLocation::equals)) {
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
