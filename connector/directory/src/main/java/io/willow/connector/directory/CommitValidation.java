package io.willow.connector.directory;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rejects a commit that could not be applied or would delete files outside its directory. It runs
 * before the commit's record exists, because nothing is rolled back afterwards.
 */
record CommitValidation(FileStore store, String directory, String stagingDirectory) {
  /** {@code added} has the locations of the staged files by their relative final paths. */
  void checkAdditions(Map<String, String> added) throws IOException {
    if (added.isEmpty()) {
      return;
    }
    Set<String> missing = new HashSet<>(added.values());
    for (String parent : listParents(added.values().stream())) {
      store.listDirectory(parent).forEach(entry -> missing.remove(entry.location()));
    }
    if (!missing.isEmpty()) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          "The staged file %s was deleted, or is not on every host; %s is unchanged"
              .formatted(missing.iterator().next(), directory));
    }
  }

  /** Checks each directory that gains or loses a file. */
  void checkDirectories(Set<String> addedPaths, List<DataFile> removed) throws IOException {
    Set<String> parents = listParents(removed.stream().map(DataFile::location));
    String realDirectory = store.resolveLocation(directory);
    for (String parent : parents) {
      String realParent = store.resolveLocation(parent);
      if (!realParent.equals(realDirectory + parent.substring(directory.length()))) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Overwriting %s would delete the files of %s through a symbolic link. Remove the link, or overwrite its target"
                .formatted(parent, realParent));
      }
    }
    ConcurrentIo.forEach(
        removed.stream()
            .map(DataFile::location)
            .collect(Collectors.groupingBy(CommitValidation::getParent, Collectors.toSet()))
            .entrySet()
            .stream(),
        files -> store.checkRemovable(files.getKey(), files.getValue()));
    if (!removed.isEmpty()) {
      probeVersionedDeletion();
    }
    if (addedPaths.isEmpty()) {
      probeFreeSpace();
    }
    parents.addAll(listParents(addedPaths.stream().map(path -> directory + "/" + path)));
    ConcurrentIo.forEach(parents.stream(), this::probeDirectory);
  }

  /**
   * Performs a commit's operations on a hidden file, which tests name lengths, devices and
   * permissions alike.
   */
  private void probeDirectory(String parent) throws IOException {
    // Longer than the name of any data file or marker.
    String name = ".probe-" + UUID.randomUUID().toString().repeat(3);
    String source = stagingDirectory + "/" + name;
    store.writeFile(source, InputStream.nullInputStream());
    try {
      var _ = store.moveFile(source, parent + "/" + name);
      store.deleteFile(parent + "/" + name);
    } catch (FileSystemException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot move files into %s, so %s is unchanged: %s"
              .formatted(parent, directory, requireNonNullElse(e.getReason(), e.toString())),
          e);
    }
  }

  /**
   * A commit's record and a fence have content, for which HDFS needs quota for a whole block.
   * Without a staged file to delete, {@link DirectoryLog#fenceAttempts} could not free any.
   */
  private void probeFreeSpace() throws IOException {
    String location = stagingDirectory + "/.probe-" + UUID.randomUUID();
    store.writeFile(location, new ByteArrayInputStream(new byte[1]));
    store.deleteFile(location);
  }

  /** An object store may refuse this request although it allows a plain deletion. */
  private void probeVersionedDeletion() throws IOException {
    if (FileStores.isRemote(directory)) {
      String location = stagingDirectory + "/.probe-" + UUID.randomUUID();
      store.writeFile(location, InputStream.nullInputStream());
      if (store.findEntry(location) instanceof FileEntry probe) {
        store.deleteVersion(probe.toDataFile());
      }
    }
  }

  private static Set<String> listParents(Stream<String> locations) {
    return locations
        .map(CommitValidation::getParent)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }
}
