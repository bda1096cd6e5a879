package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the directories of cluster backups, in which jobs delete nothing. */
public final class BackupLocations {
  /** The file that marks the top directory. */
  public static final String MARKER = "willow-backups";

  /** Every subdirectory of the layout in docs/backups.md. Other directories need no request. */
  private static final Pattern SUBDIRECTORY =
      Pattern.compile("(?s)(.*)/(blocks|catalogs|manifests)(/\\d+(/temporary)?)?/*");

  /**
   * The file in a backup's catalog directory that has one line for each metadata file that its
   * tables need outside the backup. Jobs delete neither those nor the files that they name. After
   * the file, a line has its table's directories, each preceded by a tab.
   */
  public static final String METADATA_FILES = "metadata-files";

  /** A version of a table, which may name files in any of {@code directories}. */
  public record MetadataFile(String location, List<String> directories) {
    private static MetadataFile parseLine(String line) {
      List<String> fields = List.of(line.split("\t"));
      return new MetadataFile(fields.getFirst(), fields.subList(1, fields.size()));
    }

    public String formatLine() {
      return Stream.concat(Stream.of(location), directories.stream())
          .collect(Collectors.joining("\t"));
    }
  }

  private BackupLocations() {}

  /** Returns the lines of {@link #METADATA_FILES} of all backups at {@code location}. */
  public static List<MetadataFile> listMetadataFiles(FileStore store, String location)
      throws IOException {
    try {
      if (store.findEntry(location + "/" + MARKER) == null) {
        if (FileStores.isRemote(location)) {
          return List.of();
        }
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "Cannot tell which files the backups at %s need, since this host lacks the file %s there. Mount that file system or, if the backups are deleted, create that file empty"
                .formatted(location, MARKER));
      }
    } catch (WillowException e) {
      // A backup to such a location has failed, or the location is no longer in use.
      if (e.code() == ErrorCode.PERMISSION_DENIED) {
        return List.of();
      }
      throw e;
    }
    return ConcurrentIo.map(
            store.listDirectory(location + "/catalogs").filter(FileEntry::isDirectory),
            backup ->
                Optional.ofNullable(store.findContent(backup.location() + "/" + METADATA_FILES)))
        .flatMap(Optional::stream)
        .flatMap(content -> new String(content, StandardCharsets.UTF_8).lines())
        .map(MetadataFile::parseLine)
        .toList();
  }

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
