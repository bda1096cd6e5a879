package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** Where a host's workers keep their files: in a subdirectory of each of {@code disks}. */
record DataDirectories(ClusterDirectory cluster, List<Path> disks) {
  private static final String OWNER_FILE = "cluster-directory";
  private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(10);

  /** Works even if other saved settings are invalid. */
  static DataDirectories readSaved(ClusterDirectory cluster) throws IOException {
    return new DataDirectories(
        cluster,
        HostSettings.parseDirectories(
            HostSettings.readProperties(cluster).getProperty("data-dir", "")));
  }

  /**
   * The default directory stays in use while it holds table files from before {@code disks}. All
   * workers then use it, since two without it could not keep their copies on different disks.
   */
  List<Path> listDirectories(String workerId) throws IOException {
    List<Path> directories = new ArrayList<>();
    disks.forEach(disk -> directories.add(disk.resolve(workerId)));
    Path defaultDirectory = cluster.getDataDirectory(workerId);
    if (disks.isEmpty() || hasTableFiles(cluster.getDataRoot())) {
      directories.add(defaultDirectory);
    }
    return directories.stream().distinct().toList();
  }

  private static boolean hasTableFiles(Path disk) throws IOException {
    String[] names = disk.toFile().list((_, name) -> name.startsWith("worker-"));
    for (String name : names == null ? new String[0] : names) {
      if (hasEntries(disk.resolve(name).resolve("blocks"))) {
        return true;
      }
    }
    return false;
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
  void claimDirectories(String workerId) throws IOException {
    Properties mountPoints = readMountPoints();
    for (Path disk : disks) {
      if (isUnmounted(disk, mountPoints)) {
        System.err.printf(
            "warning: %s cannot use data-dir %s, because %s is not mounted. If that is intended, remove its line from %s.%n",
            workerId, disk, mountPoints.get(disk.toString()), cluster.getMountPointsFile());
        continue;
      }
      Path ownerFile = disk.resolve(workerId).resolve(OWNER_FILE);
      try {
        Path owner = Files.exists(ownerFile) ? Path.of(Files.readString(ownerFile)) : null;
        if (owner != null
            && new ClusterDirectory(owner).isInitialized()
            && !Files.isSameFile(owner, cluster.path())) {
          throw new IllegalArgumentException(
              "data-dir " + disk + " belongs to the cluster in " + owner);
        }
        // A write to a hung disk would block the start of every node.
        if (!cluster.path().equals(owner)) {
          createPrivateDirectory(disk.resolve(workerId));
          ClusterDirectory.writeFile(ownerFile, cluster.path().toString());
        }
        mountPoints.setProperty(disk.toString(), findMountPoint(disk).toString());
      } catch (IOException e) {
        System.err.println("warning: " + workerId + " cannot use data-dir " + disk + ": " + e);
      }
    }
    if (!mountPoints.equals(readMountPoints())) {
      HostSettings.writeProperties(cluster.getMountPointsFile(), mountPoints);
    }
  }

  List<Path> listUnmountedDirectories(String workerId) throws IOException {
    Properties mountPoints = readMountPoints();
    return disks.stream()
        .filter(disk -> isUnmounted(disk, mountPoints))
        .map(disk -> disk.resolve(workerId))
        .toList();
  }

  private Properties readMountPoints() throws IOException {
    return HostSettings.readProperties(cluster.getMountPointsFile());
  }

  /** Returns whether {@code disk} has fallen back to a file system that encloses its former one. */
  private static boolean isUnmounted(Path disk, Properties mountPoints) {
    Path former = Path.of(mountPoints.getProperty(disk.toString(), "/"));
    try {
      Path current = findMountPoint(disk);
      return former.startsWith(current) && !former.equals(current);
    } catch (IOException _) {
      return false; // The worker reports a disk that fails.
    }
  }

  private static Path findMountPoint(Path path) throws IOException {
    while (!Files.exists(path) && path.getParent() != null) {
      path = path.getParent();
    }
    path = path.toRealPath();
    Object device = Files.getAttribute(path, "unix:dev");
    while (path.getParent() != null
        && device.equals(Files.getAttribute(path.getParent(), "unix:dev"))) {
      path = path.getParent();
    }
    return path;
  }

  /** Throws if replacing {@code disks} by {@code newDisks} would hide table files. */
  void checkReplaceable(List<Path> newDisks) throws IOException {
    for (Path disk : disks) {
      if (!newDisks.contains(disk) && hasTableFiles(disk)) {
        throw new IllegalArgumentException(
            "--data-dir replaces the saved list, but omits %s, which holds table files. Name it too; or, to stop using it, remove it from %s"
                .formatted(disk, cluster.getSettingsFile()));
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

  /**
   * Deletes what a killed worker has spilled. A directory may be a link or a mount point. A child
   * process does that, since a thread that waits for a hung disk would keep this one from exiting.
   */
  void deleteSpillFiles(String nodeId) throws IOException, InterruptedException {
    for (Path disk : Stream.concat(disks.stream(), Stream.of(cluster.getDataRoot())).toList()) {
      Path directory = disk.resolve(nodeId).resolve("spill");
      if (Files.isWritable(directory)) {
        Process deletion =
            new ProcessBuilder("sh", "-c", "exec rm -f -- \"$0\"/*.spill", directory.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        if (!deletion.waitFor(DELETION_TIMEOUT) || deletion.exitValue() != 0) {
          deletion.destroyForcibly();
          System.err.println("warning: cannot delete the spill files in " + directory);
        }
      }
    }
  }

  /** Returns patterns for the directories of all workers, including those that are added later. */
  List<Path> listWorkerPatterns() {
    return disks.stream().map(disk -> disk.resolve("worker-*")).toList();
  }
}
