package io.willow.connector.hive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.hive.DirectoryCommit.Move;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Commits changes to a directory exactly once, whichever writers crash, freeze or resume.
 *
 * <p>A writer stages its files under hidden names. It then creates the record of the next version
 * with an atomic create-if-absent, which is the commit. From then on any process may <em>apply</em>
 * the record, and each does so before it adds another. Nothing is ever rolled back.
 *
 * <p>Every step takes effect at most once: a move needs its staged source, and a deletion names one
 * version of a file that the commit replaces. A process that resumes in the middle of an old record
 * therefore changes nothing.
 */
final class DirectoryLog {
  static final String DIRECTORY_NAME = ".willow";

  /** Names count down from this, so the first page of a listing has the latest version. */
  private static final long NAME_ORIGIN = 9_999_999_999L;

  private static final Pattern ENTRY_NAME = Pattern.compile("(\\d{10})\\.(applied-.+|commit)");
  private static final String MARKER_PREFIX = "part-incomplete-";

  /** Not Parquet, and not empty, because Spark skips empty files. */
  private static final byte[] MARKER_CONTENT =
      "Willow is changing the files of this directory. Read it again later.\n".getBytes(UTF_8);

  private final FileStore store;
  private final String directory;
  private final String logDirectory;

  DirectoryLog(FileStore store, String directory) {
    this.store = store;
    this.directory = directory;
    logDirectory = directory + "/" + DIRECTORY_NAME + "/log";
  }

  /** Throws an error, upon which the job is planned again, if {@code file} is a commit's marker. */
  static void rejectMarker(FileEntry file) {
    if (file.getName().startsWith(MARKER_PREFIX)) {
      throw new UncheckedIOException(
          new IOException(file.location() + " marks a write that is running or was interrupted"));
    }
  }

  /** Returns the parent of the staging directories, which are named by commit id. */
  String getStagingRoot() {
    return directory + "/" + DIRECTORY_NAME + "/staged";
  }

  String getStagingDirectory(String commitId) {
    return getStagingRoot() + "/" + commitId;
  }

  /** Applies the latest commit unless that is complete, and returns its version, or 0. */
  long applyLatestCommit() throws IOException {
    Optional<FileEntry> latest = listEntries().findFirst();
    if (latest.isEmpty()) {
      return 0;
    }
    long version = getVersion(latest.get());
    if (latest.get().getName().endsWith(".commit")) {
      applyCommit(version, readCommit(latest.get()));
    }
    return version;
  }

  /** Ensures that the commit {@code id} is applied, or that no earlier attempt can complete it. */
  void fenceAttempts(String id) throws IOException {
    try {
      long version = applyLatestCommit();
      if (!isAppliedAfter(0, id)) {
        // Whoever wins this version, no attempt that began earlier can commit afterwards.
        var _ = tryCommit(version, "fence-" + UUID.randomUUID(), new LinkedHashMap<>(), List.of());
      }
    } catch (WillowException e) {
      // A record that has lost a staged file can never be applied, so it fences all attempts.
      if (e.code() != ErrorCode.FILE_CHANGED) {
        throw e;
      }
    }
  }

  /** Returns whether the commit {@code id} has been applied as a version above {@code version}. */
  boolean isAppliedAfter(long version, String id) throws IOException {
    return listEntries()
        .takeWhile(entry -> getVersion(entry) > version)
        .anyMatch(entry -> entry.getName().endsWith(".applied-" + id));
  }

  boolean isAppliedAs(long version, String id) throws IOException {
    return store.findEntry(getEntryLocation(version, "applied-" + id)) != null;
  }

  /** Returns the directories, as relative paths, that the commits after {@code version} change. */
  Set<String> listDirectoriesChangedAfter(long version) throws IOException {
    Set<String> directories = new HashSet<>();
    for (FileEntry entry : listEntries().takeWhile(entry -> getVersion(entry) > version).toList()) {
      if (entry.getName().endsWith(".commit")) {
        DirectoryCommit commit = readCommit(entry);
        directories.addAll(listChangedDirectories(commit.added(), commit.removed()));
      }
    }
    return directories;
  }

  private DirectoryCommit readCommit(FileEntry entry) throws IOException {
    return DirectoryCommit.decode(store.readFile(entry.toDataFile()), entry.location());
  }

  private Stream<FileEntry> listEntries() throws IOException {
    return store
        .listDirectory(logDirectory)
        .filter(entry -> ENTRY_NAME.matcher(entry.getName()).matches());
  }

  private static long getVersion(FileEntry entry) {
    return NAME_ORIGIN - Long.parseLong(entry.getName().substring(0, 10));
  }

  private String getEntryLocation(long version, String suffix) {
    return "%s/%010d.%s".formatted(logDirectory, NAME_ORIGIN - version, suffix);
  }

  /**
   * Commits a change as the successor of {@code baseVersion}, a result of {@link
   * #applyLatestCommit}. Returns whether a commit with {@code id}, which may be that of another
   * attempt, is complete now. After an exception the staged files must stay, because the commit may
   * have happened.
   *
   * @param added the locations of the staged files by their final paths, relative to the directory
   */
  boolean tryCommit(
      long baseVersion, String id, SequencedMap<String, String> added, List<DataFile> removed)
      throws IOException {
    List<Move> moves = new ArrayList<>();
    added.forEach((target, source) -> moves.add(new Move(relativize(source), target)));
    List<DataFile> deletions =
        removed.stream()
            .map(file -> new DataFile(relativize(file.location()), file.length(), file.version()))
            .toList();
    List<Move> markers =
        moves.size() + deletions.size() > 1 ? stageMarkers(id, moves, deletions) : List.of();
    DirectoryCommit commit = new DirectoryCommit(id, markers, moves, deletions);
    long version = baseVersion + 1;
    if (store.writeIfAbsent(getEntryLocation(version, "commit"), commit.encode())) {
      applyCommit(version, commit);
      return true;
    }
    applyLatestCommit();
    return isAppliedAfter(baseVersion, id);
  }

  /** Returns relative paths that are empty or end with a slash. */
  private static SortedSet<String> listChangedDirectories(
      List<Move> added, List<DataFile> removed) {
    return Stream.concat(added.stream().map(Move::target), removed.stream().map(DataFile::location))
        .map(path -> path.substring(0, path.lastIndexOf('/') + 1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<Move> stageMarkers(String id, List<Move> added, List<DataFile> removed)
      throws IOException {
    Set<String> directories = listChangedDirectories(added, removed);
    // A reader of text would take the marker for a row, unless it fails to decompress it.
    String file = added.isEmpty() ? removed.getFirst().location() : added.getFirst().target();
    String suffix = file.endsWith(".parquet") ? ".parquet" : ".gz";
    return ConcurrentIo.map(
            directories.stream().map(path -> path + MARKER_PREFIX + id + suffix),
            target -> {
              String location = getStagingDirectory(id) + "/" + UUID.randomUUID();
              return new Move(
                  relativize(store.writeStagedFile(location, resolve(target), MARKER_CONTENT)),
                  target);
            })
        .toList();
  }

  private void applyCommit(long version, DirectoryCommit commit) throws IOException {
    SortedSet<String> directories = listChangedDirectories(commit.added(), commit.removed());
    // A marker without a source has been published, and perhaps deleted.
    ConcurrentIo.forEach(
        commit.markers().stream(),
        move -> store.moveFile(resolve(move.source()), resolve(move.target())));
    syncDirectories(directories);
    // An export has no _SUCCESS, but the presence of its first file implies that of all others.
    int lastCount =
        commit.added().isEmpty() || commit.added().getFirst().target().contains(commit.id())
            ? 0
            : 1;
    ConcurrentIo.forEach(
        commit.added().stream().skip(lastCount), move -> publishFile(version, commit.id(), move));
    if (lastCount > 0) {
      publishFile(version, commit.id(), commit.added().getFirst());
    }
    syncDirectories(directories);
    ConcurrentIo.forEach(
        commit.removed().stream(),
        file ->
            store.deleteVersion(
                new DataFile(resolve(file.location()), file.length(), file.version())));
    syncDirectories(directories);
    ConcurrentIo.forEach(
        commit.markers().stream(), move -> store.deleteFile(resolve(move.target())));
    syncDirectories(directories);
    ConcurrentIo.runAll(
        () -> store.writeIfAbsent(getEntryLocation(version, "applied-" + commit.id()), new byte[0]),
        () -> store.deleteDirectory(getStagingDirectory(commit.id())));
    for (DataFile file : commit.removed()) {
      deleteEmptyParents(file.location(), directories);
    }
  }

  private void publishFile(long version, String id, Move move) throws IOException {
    if (!store.moveFile(resolve(move.source()), resolve(move.target()))
        && store.findEntry(resolve(move.target())) == null
        && !isAppliedAfter(version - 1, id)) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          ("The staged file %s was deleted before its publication, so %s is incomplete. Delete %s"
                  + " and the files %s*, and overwrite the affected partitions")
              .formatted(resolve(move.source()), directory, logDirectory, MARKER_PREFIX));
    }
  }

  /** Visits each of {@code pendingDirectories} once. */
  private void deleteEmptyParents(String path, Set<String> pendingDirectories) throws IOException {
    int end = path.lastIndexOf('/');
    if (pendingDirectories.remove(path.substring(0, end + 1))) {
      for (; end > 0; end = path.lastIndexOf('/', end - 1)) {
        store.deleteEmptyDirectory(resolve(path.substring(0, end)));
      }
    }
  }

  private void syncDirectories(Set<String> paths) throws IOException {
    ConcurrentIo.forEach(paths.stream(), path -> store.syncDirectory(resolve(path)));
  }

  private String resolve(String path) {
    return directory + "/" + path;
  }

  private String relativize(String location) {
    return location.substring(directory.length() + 1);
  }
}
