package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.stream.Stream;

/** Where a host's workers keep their files: in a subdirectory of each of {@code disks}. */
record DataDirectories(
    ClusterDirectory cluster, List<Path> disks, Map<Path, Boolean> isHungByDirectory) {
  private static final String OWNER_FILE = "cluster-directory";
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

  DataDirectories(ClusterDirectory cluster, List<Path> disks) {
    this(cluster, disks, new HashMap<>());
  }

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
    // Two links can lead to one directory.
    Map<Path, Path> directoriesByTarget = new LinkedHashMap<>();
    directories.forEach(
        directory -> directoriesByTarget.putIfAbsent(resolveLinks(directory), directory));
    return List.copyOf(directoriesByTarget.values());
  }

  private Path resolveLinks(Path directory) {
    try {
      return isHung(directory) ? directory : directory.toRealPath();
    } catch (IOException _) {
      return directory;
    }
  }

  /** Returns whether {@link #probeDirectory} has timed out on a worker's {@code directory}. */
  private boolean isHung(Path directory) {
    return isHungByDirectory.getOrDefault(directory, false);
  }

  /** Returns false if reads of {@code directory} hang. The worker then checks the disk itself. */
  private boolean probeDirectory(Path directory) throws IOException, InterruptedException {
    if (!isHungByDirectory.containsKey(directory)) {
      String script = "test -e \"$0/spill\"; exec cat \"$0/" + OWNER_FILE + "\"";
      boolean isDiskHung =
          isHungByDirectory.keySet().stream()
              .anyMatch(
                  other ->
                      isHung(other) && Objects.equals(other.getParent(), directory.getParent()));
      isHungByDirectory.put(directory, isDiskHung || runScript(script, directory).isEmpty());
      if (isHung(directory)) {
        warnAboutTimeout(directory);
      }
    }
    return !isHung(directory);
  }

  /**
   * Returns the exit code, or nothing after a timeout. A thread that waits for a hung disk would
   * keep this process from exiting.
   */
  private static OptionalInt runScript(String script, Path argument)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-c", script, argument.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (process.waitFor(DISK_TIMEOUT)) {
      return OptionalInt.of(process.exitValue());
    }
    process.destroyForcibly();
    return OptionalInt.empty();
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
  void claimDirectories(String workerId) throws IOException, InterruptedException {
    Properties mountPoints = readMountPoints();
    for (Path disk : disks) {
      if (!probeDirectory(disk.resolve(workerId))) {
        continue;
      }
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
        .filter(disk -> !isHung(disk.resolve(workerId)) && isUnmounted(disk, mountPoints))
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
            "--data-dir replaces the saved list, but omits %s, which holds table files. Name it too; or, to stop using it, follow \"Retire a disk\" in docs/operations.md"
                .formatted(disk));
      }
    }
  }

  /**
   * Throws if {@code former}, a directory of the worker's last start, is no longer on one of {@code
   * disks} and has a table file that none of {@code hostWorkerIds} keeps. Copies on other hosts do
   * not count, since those may be retiring their disks too. A disk that fails can be removed.
   */
  void checkKeepsTableFiles(Path former, String workerId, List<String> hostWorkerIds)
      throws IOException, InterruptedException {
    if (disks.contains(former.getParent())
        || former.equals(cluster.getDataDirectory(workerId))
        || !probeDirectory(former)) {
      return;
    }
    List<Path> remaining = new ArrayList<>();
    for (String id : hostWorkerIds) {
      for (Path disk : disks) {
        var _ = probeDirectory(disk.resolve(id));
      }
      listDirectories(id).stream().filter(kept -> !isHung(kept)).forEach(remaining::add);
    }
    if (hasFileWithoutCopy(former, remaining)) {
      throw new IllegalArgumentException(
          ("%1$s has table files that no remaining disk of this host has. To retire it, run %2$s with"
                  + " that disk and the remaining ones, and 'cluster drain %2$s'; a single worker"
                  + " first needs a second, and two need --force. Then stop %2$s, rename %1$s, remove the disk from %3$s,"
                  + " and start and undrain %2$s. Without the drain, those files can be lost")
              .formatted(former, workerId, cluster.getSettingsFile()));
    }
  }

  /** Returns false if {@code directory} is unreadable, hangs or belongs to another cluster. */
  private boolean hasFileWithoutCopy(Path directory, List<Path> others)
      throws IOException, InterruptedException {
    try {
      if (!Files.isSameFile(
          Path.of(Files.readString(directory.resolve(OWNER_FILE))), cluster.path())) {
        return false;
      }
    } catch (IOException _) {
      return false;
    }
    Path listing = Files.createTempFile(cluster.path(), "blocks", null);
    try {
      if (!tryWriteListing(directory.resolve("blocks"), listing)) {
        return false;
      }
      try (Stream<String> names = Files.lines(listing)) {
        return names
            .filter(name -> !name.startsWith("."))
            .map(name -> Path.of("blocks", name))
            .anyMatch(
                file -> others.stream().noneMatch(other -> Files.exists(other.resolve(file))));
      }
    } finally {
      Files.delete(listing);
    }
  }

  /** Uses a process, as {@link #runScript} does, which may take long while it makes progress. */
  private static boolean tryWriteListing(Path directory, Path listing)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("ls", "-f", directory + "/")
            .redirectOutput(listing.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    for (long sizeBytes = 0; !process.waitFor(DISK_TIMEOUT); sizeBytes = Files.size(listing)) {
      if (Files.size(listing) == sizeBytes) {
        process.destroyForcibly();
        warnAboutTimeout(directory);
        return false;
      }
    }
    return process.exitValue() == 0;
  }

  private static void warnAboutTimeout(Path directory) {
    System.err.printf(
        "warning: %s did not answer within %d s.%n", directory, DISK_TIMEOUT.toSeconds());
  }

  static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  boolean isAnyMemoryBacked(String workerId) throws IOException {
    for (Path directory : listDirectories(workerId)) {
      if (!isHung(directory)
          && Files.isDirectory(directory)
          && ClusterDirectory.isMemoryBacked(directory)) {
        return true;
      }
    }
    return false;
  }

  /** Deletes what a killed worker has spilled. A directory may be a link or a mount point. */
  void deleteSpillFiles(String nodeId) throws IOException, InterruptedException {
    for (Path disk : Stream.concat(disks.stream(), Stream.of(cluster.getDataRoot())).toList()) {
      Path directory = disk.resolve(nodeId).resolve("spill");
      if ((!disks.contains(disk) || probeDirectory(disk.resolve(nodeId)))
          && Files.isWritable(directory)
          && runScript("exec rm -f -- \"$0\"/*.spill", directory).orElse(1) != 0) {
        System.err.println("warning: cannot delete the spill files in " + directory);
      }
    }
  }

  /** Returns patterns for the directories of all workers, including those that are added later. */
  List<Path> listWorkerPatterns() {
    return disks.stream().map(disk -> disk.resolve("worker-*")).toList();
  }
}
