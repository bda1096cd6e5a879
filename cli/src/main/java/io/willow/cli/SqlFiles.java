package io.willow.cli;

import io.willow.api.RunRequest.JobSource;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads job files. */
final class SqlFiles {
  private SqlFiles() {}

  /**
   * Returns one script per file. A directory contributes the .sql files beneath it in name order.
   */
  static List<JobSource> readJobs(List<Path> paths) throws IOException {
    Set<Path> files = new LinkedHashSet<>();
    for (Path path : paths) {
      try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        entries
            .filter(entry -> !Files.isDirectory(entry))
            .filter(
                entry ->
                    entry.equals(path)
                        || path.relativize(entry)
                            .toString()
                            .matches("(?i)([^./][^/]*/)*[^./][^/]*\\.sql"))
            .sorted()
            .forEach(entry -> files.add(entry.toAbsolutePath()));
      }
    }
    if (files.isEmpty()) {
      throw new IOException("no .sql file is in " + paths);
    }
    List<JobSource> jobs = new ArrayList<>();
    for (Path file : files) {
      jobs.add(
          new JobSource(
              file.getFileName().toString().replaceFirst("(?i)\\.sql$", ""), readStatement(file)));
    }
    return jobs;
  }

  static String readStatement(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException failure) {
      throw new IOException(file + " is not UTF-8 text", failure);
    }
  }
}
