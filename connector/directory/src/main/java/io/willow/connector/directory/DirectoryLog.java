package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryCommit.Move;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Commits changes to a directory exactly once, whichever writers crash, freeze or resume.
 *
 * <p>A writer stages its files under hidden names. It then creates the record of the next version
 * with an atomic create-if-absent, which is the commit. From then on any process may <em>apply</em>
 * the record, and each does so before it adds another. If a staged file has been deleted, the
 * commit is rolled back instead. A second create-if-absent decides between the two before anything
 * is deleted.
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
  private static final String ROLLBACK_PREFIX = "rollback-";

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

  static boolean isMarker(FileEntry file) {
    return file.getName().startsWith(MARKER_PREFIX);
  }

  /** Throws an error, upon which the job is planned again, if {@code file} is a commit's marker. */
  static void rejectMarker(FileEntry file) {
    if (isMarker(file)) {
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
    return applyLatestEntry().map(DirectoryLog::getVersion).orElse(0L);
  }

  /** Like {@link #applyLatestCommit}, but returns an entry of that version. */
  Optional<FileEntry> applyLatestEntry() throws IOException {
    Optional<FileEntry> latest = listEntries().findFirst();
    if (latest.isPresent() && isRecord(latest.get())) {
      var _ = applyCommit(getVersion(latest.get()), readCommit(latest.get()));
    }
    return latest;
  }

  private static boolean isRecord(FileEntry entry) {
    return entry.getName().endsWith(".commit");
  }

  /**
   * Ensures that the commit {@code id} is applied, or that no earlier attempt can complete it.
   *
   * @param addsFiles whether each attempt needs a staged file
   */
  void fenceAttempts(String id, boolean addsFiles) throws IOException {
    if (tryTakeNextVersion(id)) {
      return;
    }
    // The staged files may be what has exhausted a quota. A commit that loses one is rolled back,
    // so their deletion fences it even if the log takes no further entry.
    store.deleteDirectory(getStagingDirectory(id));
    if (!addsFiles) {
      takeNextVersion(id);
    } else if (!tryTakeNextVersion(id)) {
      var _ = applyLatestCommit();
    }
  }

  /** Returns false if a limit of the store refuses it. */
  private boolean tryTakeNextVersion(String id) throws IOException {
    try {
      takeNextVersion(id);
      return true;
    } catch (WillowException e) {
      if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return false;
    }
  }

  private void takeNextVersion(String id) throws IOException {
    try {
      long version = applyLatestCommit();
      if (!isAppliedAfter(0, id)) {
        // Whoever wins this version, no attempt that began earlier can commit afterwards.
        var _ = tryCommit(version, "fence-" + UUID.randomUUID(), new LinkedHashMap<>(), List.of());
      }
    } catch (WillowException e) {
      // An earlier release's record that has lost a staged file fences all attempts.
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

  /** Returns the records above {@code version}, latest first. */
  List<FileEntry> listRecordsAfter(long version) throws IOException {
    return listEntries()
        .takeWhile(entry -> getVersion(entry) > version)
        .filter(DirectoryLog::isRecord)
        .toList();
  }

  DirectoryCommit readCommit(FileEntry entry) throws IOException {
    return DirectoryCommit.decode(store.readFile(entry.toDataFile()), entry.location());
  }

  private Stream<FileEntry> listEntries() throws IOException {
    return store
        .listDirectory(logDirectory)
        .filter(entry -> ENTRY_NAME.matcher(entry.getName()).matches());
  }

  static long getVersion(FileEntry entry) {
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
    DirectoryCommit commit =
        new DirectoryCommit(id, UUID.randomUUID().toString(), markers, moves, deletions);
    if (!moves.isEmpty() || !deletions.isEmpty()) {
      store.createDirectory(getTrashDirectory(commit));
    }
    long version = baseVersion + 1;
    if (store.writeIfAbsent(getEntryLocation(version, "commit"), commit.encode())) {
      if (!applyCommit(version, commit)) {
        throw new WillowException(
            ErrorCode.FILE_CHANGED,
            "A staged file in %s was deleted before its publication; %s is unchanged"
                .formatted(getStagingDirectory(id), directory));
      }
      return true;
    }
    applyLatestCommit();
    return isAppliedAfter(baseVersion, id);
  }

  /** Returns relative paths that are empty or end with a slash. */
  static SortedSet<String> listChangedDirectories(List<Move> added, List<DataFile> removed) {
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

  /** Returns false if the commit is rolled back. */
  private boolean applyCommit(long version, DirectoryCommit commit) throws IOException {
    SortedSet<String> directories = listChangedDirectories(commit.added(), commit.removed());
    // A marker without a source has been published, and perhaps deleted.
    ConcurrentIo.forEach(
        commit.markers().stream(),
        move -> store.moveFile(resolve(move.source()), resolve(move.target())));
    syncDirectories(directories);
    AtomicBoolean lacksSource = new AtomicBoolean();
    boolean isPublished = publishFiles(commit, lacksSource);
    syncDirectories(directories);
    // The target of a missing source may be a later commit's file, or have been deleted by it.
    if (lacksSource.get() && !isPending(version, commit)) {
      return isAppliedAs(version, commit.id());
    }
    if (!decideOutcome(version, commit, isPublished)) {
      rollBackCommit(version, commit);
      return false;
    }
    finishCommit(version, commit, commit.removed(), commit.id());
    return true;
  }

  /**
   * Returns false if a file is neither staged nor published. Sets {@code lacksSource} if one is not
   * staged.
   */
  private boolean publishFiles(DirectoryCommit commit, AtomicBoolean lacksSource)
      throws IOException {
    AtomicBoolean isComplete = new AtomicBoolean(true);
    ConcurrentIo.Action<Move> publishFile =
        move -> {
          if (!store.moveFile(resolve(move.source()), resolve(move.target()))) {
            lacksSource.set(true);
            if (store.findEntry(resolve(move.target())) == null) {
              isComplete.set(false);
            }
          }
        };
    // An export has no _SUCCESS, but the presence of its first file implies that of all others.
    int lastCount =
        commit.added().isEmpty() || commit.added().getFirst().target().contains(commit.id())
            ? 0
            : 1;
    ConcurrentIo.forEach(commit.added().stream().skip(lastCount), publishFile);
    if (lastCount > 0 && isComplete.get()) {
      publishFile.accept(commit.added().getFirst());
    }
    return isComplete.get();
  }

  /** Returns whether the log ends with this record. A deleted log starts again at version 1. */
  private boolean isPending(long version, DirectoryCommit commit) throws IOException {
    return listEntries().findFirst().orElse(null) instanceof FileEntry latest
        && isRecord(latest)
        && getVersion(latest) == version
        && readCommit(latest).equals(commit);
  }

  /** Returns the {@code isPublished} of the first process that has got this far. */
  private boolean decideOutcome(long version, DirectoryCommit commit, boolean isPublished)
      throws IOException {
    if (commit.token().isEmpty() && !isPublished) {
      // Its writer deletes the replaced files without a decision, so they may be gone.
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          "A staged file was deleted before its publication, so %s is incomplete. Delete %s and the files %s*, and overwrite the affected partitions"
              .formatted(directory, logDirectory, MARKER_PREFIX));
    }
    if (commit.token().isEmpty() || commit.added().isEmpty()) {
      return true;
    }
    String location = getEntryLocation(version, "published-" + commit.token());
    if (store.writeIfAbsent(location, Boolean.toString(isPublished).getBytes(UTF_8))) {
      return isPublished;
    }
    if (store.findContent(location) instanceof byte[] content) {
      return Boolean.parseBoolean(new String(content, UTF_8));
    }
    throw new NoSuchFileException(location);
  }

  private void rollBackCommit(long version, DirectoryCommit commit) throws IOException {
    ConcurrentIo.forEach(commit.added().stream(), move -> store.deleteFile(resolve(move.source())));
    List<DataFile> published =
        ConcurrentIo.map(
                commit.added().stream(),
                move -> Optional.ofNullable(store.findEntry(resolve(move.target()))))
            .flatMap(Optional::stream)
            .map(file -> new DataFile(relativize(file.location()), file.length(), file.version()))
            .toList();
    // Otherwise the files may be a later commit's.
    if (isPending(version, commit)) {
      finishCommit(version, commit, published, ROLLBACK_PREFIX + commit.token());
    }
  }

  /**
   * Deletes {@code deleted} and the markers, and records the version as that of {@code appliedId}.
   */
  private void finishCommit(
      long version, DirectoryCommit commit, List<DataFile> deleted, String appliedId)
      throws IOException {
    SortedSet<String> directories = listChangedDirectories(commit.added(), commit.removed());
    deleteFiles(version, commit, deleted);
    syncDirectories(directories);
    ConcurrentIo.runAll(
        () ->
            ConcurrentIo.forEach(
                commit.markers().stream(), move -> store.deleteFile(resolve(move.target()))),
        () -> store.deleteDirectory(getTrashDirectory(commit)));
    syncDirectories(directories);
    ConcurrentIo.runAll(
        () -> store.writeIfAbsent(getEntryLocation(version, "applied-" + appliedId), new byte[0]),
        () -> store.deleteDirectory(getStagingDirectory(commit.id())));
    for (DataFile file : deleted) {
      deleteEmptyParents(file.location(), directories);
    }
  }

  private void deleteFiles(long version, DirectoryCommit commit, List<DataFile> files)
      throws IOException {
    Queue<DataFile> remaining = new ConcurrentLinkedQueue<>();
    ConcurrentIo.forEach(
        files.stream()
            .map(file -> new DataFile(resolve(file.location()), file.length(), file.version())),
        file -> {
          if (!store.discardVersion(file, getTrashDirectory(commit))) {
            remaining.add(file);
          }
        });
    // The record is an earlier release's, or another program has deleted the trash directory.
    if (!remaining.isEmpty() && isPending(version, commit)) {
      ConcurrentIo.forEach(remaining.stream(), store::deleteVersion);
    }
  }

  /** It is created before the record, and deleted for good before the next record can exist. */
  private String getTrashDirectory(DirectoryCommit commit) {
    return getStagingDirectory(commit.id()) + "/trash-" + commit.token();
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
