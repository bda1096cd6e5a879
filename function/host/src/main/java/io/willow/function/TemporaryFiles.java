package io.willow.function;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The files that a child process writes to its temporary directory. */
final class TemporaryFiles {
  static final long MAX_BYTES = 1L << 30;

  /** Makes the limit one of 16,384 files too, which bounds the time of a listing. */
  private static final long MIN_FILE_BYTES = 64 << 10;

  private TemporaryFiles() {}

  /**
   * Also counts the files that the process {@code pid} has deleted but still holds. A path that
   * cannot be measured, because it is too long or unreadable, exceeds the limit.
   */
  static boolean exceedLimit(Path directory, long pid) {
    Path process = Path.of("/proc/" + pid);
    long[] totalBytes = {0};
    try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
      totalBytes[0] = descriptors.mapToLong(TemporaryFiles::readDeletedBytes).sum();
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
              return visitFile(path, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
              return addBytes(Math.max(attributes.size(), MIN_FILE_BYTES));
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException cause) {
              boolean isDeleted =
                  cause instanceof NoSuchFileException || cause instanceof NotDirectoryException;
              return addBytes(isDeleted ? 0 : MAX_BYTES + 1);
            }

            private FileVisitResult addBytes(long bytes) {
              totalBytes[0] += bytes;
              return totalBytes[0] > MAX_BYTES
                  ? FileVisitResult.TERMINATE
                  : FileVisitResult.CONTINUE;
            }
          });
      // Only a privileged node could read the size of a file that is only mapped.
      return totalBytes[0] > MAX_BYTES
          || (mapsDeletedFile(process, directory) && readWrittenBytes(process) > MAX_BYTES);
    } catch (IOException | UncheckedIOException hasExited) {
      return false;
    }
  }

  /** Returns an upper bound of the disk space of all files that the process has written. */
  private static long readWrittenBytes(Path process) throws IOException {
    long bytes = 0;
    for (String line : Files.readAllLines(process.resolve("io"))) {
      String value = line.substring(line.indexOf(' ') + 1);
      if (line.startsWith("write_bytes:")) {
        bytes += Long.parseLong(value);
      } else if (line.startsWith("cancelled_write_bytes:")) {
        bytes -= Long.parseLong(value);
      }
    }
    return bytes;
  }

  private static boolean mapsDeletedFile(Path process, Path directory) throws IOException {
    String name = "/" + directory.getFileName() + "/";
    try (Stream<String> lines = Files.lines(process.resolve("maps"), StandardCharsets.ISO_8859_1)) {
      return lines.anyMatch(line -> line.endsWith(" (deleted)") && line.contains(name));
    }
  }

  private static long readDeletedBytes(Path descriptor) {
    try {
      Map<String, Object> attributes = Files.readAttributes(descriptor, "unix:nlink,size");
      return Integer.valueOf(0).equals(attributes.get("nlink"))
              && attributes.get("size") instanceof Long size
          ? Math.min(size, MAX_BYTES + 1)
          : 0;
    } catch (IOException isClosed) {
      return 0;
    }
  }

  /**
   * Deletes a directory that no process uses, without following links. Each subdirectory first
   * moves to the top, since its path may be too long for the kernel.
   */
  static void deleteDirectory(Path root) {
    Deque<Path> directories = new ArrayDeque<>(List.of(root));
    try {
      while (directories.poll() instanceof Path directory) {
        for (Path entry : listEntries(directory)) {
          if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
            Files.setPosixFilePermissions(entry, PosixFilePermissions.fromString("rwx------"));
            directories.add(Files.move(entry, root.resolve(UUID.randomUUID().toString())));
          } else {
            Files.delete(entry);
          }
        }
        if (!directory.equals(root)) {
          Files.delete(directory);
        }
      }
      Files.delete(root);
    } catch (IOException | UncheckedIOException isMissingOrUnwritable) {
      // The node's next start tries again.
    }
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
