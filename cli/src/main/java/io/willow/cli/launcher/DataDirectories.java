package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Where a host's workers keep their files: in a subdirectory of each of {@code disks}. */
record DataDirectories(ClusterDirectory cluster, List<Path> disks) {
  private static final String OWNER_FILE = "cluster-directory";

  /** The default directory stays in use while it holds table files from before {@code disks}. */
  List<Path> listDirectories(String workerId) throws IOException {
    List<Path> directories = new ArrayList<>();
    disks.forEach(disk -> directories.add(disk.resolve(workerId)));
    Path defaultDirectory = cluster.getDataDirectory(workerId);
    if (disks.isEmpty() || hasEntries(defaultDirectory.resolve("blocks"))) {
      directories.add(defaultDirectory);
    }
    return directories.stream().distinct().toList();
  }

  private static boolean hasEntries(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.findAny().isPresent();
    }
  }

  /** A worker deletes the files that its catalog does not name, so no two clusters may share. */
  void claimDirectories(String workerId) {
    for (Path disk : disks) {
      Path ownerFile = disk.resolve(workerId).resolve(OWNER_FILE);
      try {
        Path owner = Files.exists(ownerFile) ? Path.of(Files.readString(ownerFile)) : null;
        if (owner != null
            && new ClusterDirectory(owner).isInitialized()
            && !Files.isSameFile(owner, cluster.path())) {
          throw new IllegalArgumentException(
              "data-dir " + disk + " belongs to the cluster in " + owner);
        }
        createPrivateDirectory(disk.resolve(workerId));
        ClusterDirectory.writeFile(ownerFile, cluster.path().toString());
      } catch (IOException e) {
        System.err.println("warning: " + workerId + " cannot use data-dir " + disk + ": " + e);
      }
    }
  }

  static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  boolean isAnyMemoryBacked(String workerId) throws IOException {
    for (Path directory : listDirectories(workerId)) {
      if (Files.isDirectory(directory) && ClusterDirectory.isMemoryBacked(directory)) {
        return true;
      }
    }
    return false;
  }

  /** Deletes what a killed worker has spilled. A directory may be a link or a mount point. */
  void deleteSpillFiles(String nodeId) throws IOException {
    for (Path directory : listDirectories(nodeId)) {
      if (Files.isWritable(directory.resolve("spill"))) {
        try (DirectoryStream<Path> files =
            Files.newDirectoryStream(directory.resolve("spill"), "*.spill")) {
          for (Path file : files) {
            Files.delete(file);
          }
        }
      }
    }
  }

  /** Returns patterns for the directories of all workers, including those that are added later. */
  List<Path> listWorkerPatterns() {
    return disks.stream().map(disk -> disk.resolve("worker-*")).toList();
  }
}
