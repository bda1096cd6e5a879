package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Creates a child of the caller's own cgroup in which the kernel enforces a memory limit. */
final class MemoryCgroup {
  private MemoryCgroup() {}

  /** Returns the new cgroup's directory, or empty if the caller may not create one. */
  static Optional<Path> create(String name, long limitBytes) throws IOException {
    Optional<String> version1Path = findOwnPath("memory");
    Path directory = findOwnDirectory().resolve(name);
    try {
      Files.createDirectory(directory);
    } catch (IOException notPermitted) {
      return Optional.empty();
    }
    Path limitFile =
        directory.resolve(version1Path.isPresent() ? "memory.limit_in_bytes" : "memory.max");
    if (!Files.isWritable(limitFile)) {
      Files.delete(directory);
      return Optional.empty();
    }
    Files.writeString(limitFile, Long.toString(limitBytes));
    // Version 1 limits memory plus swap; version 2 limits swap alone.
    Path swapFile =
        directory.resolve(
            version1Path.isPresent() ? "memory.memsw.limit_in_bytes" : "memory.swap.max");
    if (Files.exists(swapFile)) {
      Files.writeString(swapFile, Long.toString(version1Path.isPresent() ? limitBytes : 0));
    }
    return Optional.of(directory);
  }

  /** Removes the cgroup. It stays busy until the last thread of its killed process has exited. */
  static void remove(Path directory) throws IOException, InterruptedException {
    if (!Polling.waitUntil(
        Duration.ofSeconds(30), () -> !Files.exists(directory) || directory.toFile().delete())) {
      throw new IOException("cannot remove the cgroup " + directory);
    }
  }

  /** Returns the lowest memory limit of the caller's cgroup and its ancestors. */
  static long readEnclosingLimitBytes() throws IOException {
    return readLowestLimitBytes(findOwnDirectory());
  }

  /**
   * A container may mount its own cgroup as the root, so that the deeper directories are absent.
   */
  static long readLowestLimitBytes(Path cgroup) throws IOException {
    long limitBytes = Long.MAX_VALUE;
    for (Path directory = cgroup; directory != null; directory = directory.getParent()) {
      for (String name : List.of("memory.limit_in_bytes", "memory.max")) {
        String text =
            Files.isReadable(directory.resolve(name))
                ? Files.readString(directory.resolve(name)).strip()
                : "max";
        limitBytes = text.equals("max") ? limitBytes : Math.min(limitBytes, Long.parseLong(text));
      }
    }
    return limitBytes;
  }

  private static Path findOwnDirectory() throws IOException {
    Optional<String> version1Path = findOwnPath("memory");
    return version1Path.isPresent()
        ? Path.of("/sys/fs/cgroup/memory", version1Path.get())
        : Path.of("/sys/fs/cgroup", findOwnPath("").orElse("/"));
  }

  private static Optional<String> findOwnPath(String controller) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
        .map(line -> line.split(":", 3))
        .filter(fields -> List.of(fields[1].split(",")).contains(controller))
        .map(fields -> fields[2])
        .findFirst();
  }
}
