package io.willow.cli;

import static java.util.Objects.requireNonNull;

import io.willow.api.RunRequest.JobSource;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads job files. */
final class SqlFiles {
  private SqlFiles() {}

  /**
   * Returns one script per file, named by its path from the directory that contains all {@code
   * paths}. A directory contributes the .sql files beneath it in name order.
   */
  static List<JobSource> readJobs(List<Path> paths) throws IOException {
    Map<Path, Path> filesByIdentity = new LinkedHashMap<>();
    for (Path path : paths) {
      try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        List<Path> files =
            entries
                .filter(entry -> !Files.isDirectory(entry))
                .filter(
                    entry ->
                        entry.equals(path)
                            || path.relativize(entry)
                                .toString()
                                .matches("(?i)([^./][^/]*/)*[^./][^/]*\\.sql"))
                .sorted()
                .toList();
        for (Path file : files) {
          filesByIdentity.putIfAbsent(resolveEntry(file), file);
        }
      }
    }
    if (filesByIdentity.isEmpty()) {
      throw new IOException("no .sql file is in " + paths);
    }
    List<JobSource> jobs = new ArrayList<>();
    Path root = findCommonDirectory(paths);
    for (Path file : filesByIdentity.values()) {
      jobs.add(
          new JobSource(
              root.relativize(file.toAbsolutePath().normalize())
                  .toString()
                  .replaceFirst("(?i)\\.sql$", ""),
              readStatement(file)));
    }
    return jobs;
  }

  /** Identifies a directory entry. A link to another file is a script of its own. */
  private static Path resolveEntry(Path file) throws IOException {
    return Files.isRegularFile(file)
        ? requireNonNull(file.toAbsolutePath().getParent()).toRealPath().resolve(file.getFileName())
        : file;
  }

  private static Path findCommonDirectory(List<Path> paths) {
    Path first = paths.getFirst().toAbsolutePath().normalize();
    Path directory = Files.isDirectory(first) ? first : requireNonNull(first.getParent());
    for (Path path : paths) {
      while (!path.toAbsolutePath().normalize().startsWith(directory)) {
        directory = requireNonNull(directory.getParent());
      }
    }
    return directory;
  }

  static String readStatement(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException failure) {
      throw new IOException(file + " is not UTF-8 text", failure);
    }
  }
}
