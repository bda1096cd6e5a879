package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the directories of cluster backups, in which jobs delete nothing. */
public final class BackupLocations {
  /** The file that marks the top directory. */
  public static final String MARKER = "willow-backups";

  /** Every subdirectory of the layout in docs/backups.md. Other directories need no request. */
  private static final Pattern SUBDIRECTORY =
      Pattern.compile("(?s)(.*)/(blocks|catalogs|manifests)(/\\d+(/temporary)?)?/*");

  private BackupLocations() {}

  /** Returns {@code deletedFiles}, as a stream that throws at a file that belongs to backups. */
  public static Stream<FileEntry> rejectBackupFiles(
      FileStore store, Stream<FileEntry> deletedFiles) {
    AtomicReference<String> lastDirectory = new AtomicReference<>("");
    return deletedFiles.map(
        file -> {
          String directory = file.location().substring(0, file.location().lastIndexOf('/') + 1);
          Optional<FileEntry> marker = Optional.empty();
          if (file.getName().equals(MARKER)) {
            marker = Optional.of(file);
          } else if (!lastDirectory.getAndSet(directory).equals(directory)) {
            marker =
                ConcurrentIo.callUnchecked(
                    () -> Optional.ofNullable(findEnclosingMarker(store, directory)));
          }
          if (marker.isPresent()) {
            throw new WillowException(
                ErrorCode.UNSUPPORTED,
                "The file %s marks a location of cluster backups, which jobs cannot replace. Use another directory, or move the backups"
                    .formatted(marker.get().location()));
          }
          return file;
        });
  }

  /** Returns the marker of the backups of which {@code directory} is a subdirectory, or null. */
  public static @Nullable FileEntry findEnclosingMarker(FileStore store, String directory)
      throws IOException {
    Matcher matcher = SUBDIRECTORY.matcher(store.resolveLocation(directory));
    try {
      return matcher.matches() ? store.findEntry(matcher.group(1) + "/" + MARKER) : null;
    } catch (WillowException e) {
      // An allowed path may itself have such a name, but a location of backups is allowed too.
      if (e.code() == ErrorCode.PERMISSION_DENIED) {
        return null;
      }
      throw e;
    }
  }
}
