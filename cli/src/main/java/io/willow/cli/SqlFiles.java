package io.willow.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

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
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds and reads job files. */
final class SqlFiles {
  private static final Pattern JOB_EXTENSION = Pattern.compile("(?i)\\.[sh]ql$");
  private static final Pattern HIDDEN_PATH = Pattern.compile("(^|/)\\.");
  private static final int MAX_EXAMPLE_COUNT = 3;

  /** {@code name} is the path from the directory that contains all arguments, without extension. */
  record JobFile(Path path, String name) {
    JobSource readSource() throws IOException {
      return new JobSource(name, readStatement(path));
    }
  }

  /**
   * @param omitted the other files in the directories, except hidden ones without a job's extension
   */
  record Listing(List<JobFile> jobs, List<Path> omitted) {
    /** Returns a line for each extension, so that many data files cannot hide one job file. */
    List<String> formatWarnings() {
      return omitted.stream()
          .collect(groupingBy(SqlFiles::describeOmission, TreeMap::new, toList()))
          .entrySet()
          .stream()
          .map(group -> formatWarning(group.getKey(), group.getValue()))
          .toList();
    }
  }

  private SqlFiles() {}

  /** Returns one script per job file, and warns of the omitted files. */
  static List<JobSource> readJobs(List<Path> paths) throws IOException {
    Listing listing = listFiles(paths);
    listing.formatWarnings().forEach(System.err::println);
    List<JobSource> jobs = new ArrayList<>();
    for (JobFile file : listing.jobs()) {
      jobs.add(file.readSource());
    }
    return jobs;
  }

  /** A directory contributes the .sql and .hql files beneath it in name order. */
  static Listing listFiles(List<Path> paths) throws IOException {
    Map<Path, Path> jobsByIdentity = new LinkedHashMap<>();
    Map<Path, Path> omittedByIdentity = new LinkedHashMap<>();
    for (Path path : paths) {
      try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : entries.filter(entry -> !Files.isDirectory(entry)).sorted().toList()) {
          String relativePath = path.relativize(file).toString();
          boolean isHidden = HIDDEN_PATH.matcher(relativePath).find();
          boolean hasJobExtension = JOB_EXTENSION.matcher(relativePath).find();
          if (file.equals(path) || (hasJobExtension && !isHidden)) {
            jobsByIdentity.putIfAbsent(resolveEntry(file), file);
          } else if (hasJobExtension || !isHidden) {
            omittedByIdentity.putIfAbsent(resolveEntry(file), file);
          }
        }
      }
    }
    if (jobsByIdentity.isEmpty()) {
      throw new IOException(
          "no .sql or .hql file is in " + paths + "; pass a file with another extension by name");
    }
    omittedByIdentity.keySet().removeAll(jobsByIdentity.keySet());
    Path root = findCommonDirectory(paths);
    return new Listing(
        jobsByIdentity.values().stream()
            .map(file -> new JobFile(file, deriveJobName(root, file)))
            .toList(),
        List.copyOf(omittedByIdentity.values()));
  }

  private static String deriveJobName(Path root, Path file) {
    return JOB_EXTENSION
        .matcher(root.relativize(file.toAbsolutePath().normalize()).toString())
        .replaceFirst("");
  }

  private static String describeOmission(Path file) {
    String name = String.valueOf(file.getFileName());
    if (JOB_EXTENSION.matcher(name).find()) {
      return "with a hidden path";
    }
    return name.contains(".")
        ? "with the extension " + name.substring(name.lastIndexOf('.'))
        : "without an extension";
  }

  private static String formatWarning(String reason, List<Path> files) {
    return "warning: omitted %d %s %s: %s%s"
        .formatted(
            files.size(),
            files.size() == 1 ? "file" : "files",
            reason,
            files.stream().limit(MAX_EXAMPLE_COUNT).map(Path::toString).collect(joining(", ")),
            files.size() > MAX_EXAMPLE_COUNT ? ", ..." : "");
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
      String text = Files.readString(file);
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException failure) {
      throw new IOException(file + " is not UTF-8 text", failure);
    }
  }
}
