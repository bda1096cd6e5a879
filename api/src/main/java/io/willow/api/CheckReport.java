package io.willow.api;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which scripts of a {@link CheckRequest} would run.
 *
 * @param files in the order of the request
 * @param blockers the causes of the blocked files, the most frequent first
 */
public record CheckReport(
    int readyCount,
    int blockedCount,
    int skippedCount,
    List<Blocker> blockers,
    List<FileResult> files) {
  public enum State {
    READY,
    BLOCKED,
    /** Has no error of its own, but depends on a blocked file. */
    SKIPPED
  }

  /**
   * @param error the first error of a blocked file, with its position
   * @param cause {@code error} without the details that differ between files
   * @param blockedBy the blocked file on which a skipped one depends
   */
  public record FileResult(
      String name,
      State state,
      @Nullable String error,
      @Nullable String cause,
      @Nullable String blockedBy) {}

  /** {@code skippedCount} counts the files that depend on those with this cause. */
  public record Blocker(String cause, int blockedCount, int skippedCount, String firstFile) {}

  public static CheckReport summarizeFiles(List<FileResult> files) {
    Map<String, Long> skippedCounts =
        files.stream()
            .map(FileResult::blockedBy)
            .filter(Objects::nonNull)
            .collect(groupingBy(name -> name, counting()));
    List<Blocker> blockers =
        files.stream()
            .filter(file -> file.state == State.BLOCKED)
            .collect(groupingBy(file -> requireNonNull(file.cause)))
            .entrySet()
            .stream()
            .map(
                group ->
                    new Blocker(
                        group.getKey(),
                        group.getValue().size(),
                        group.getValue().stream()
                            .mapToInt(file -> skippedCounts.getOrDefault(file.name, 0L).intValue())
                            .sum(),
                        group.getValue().get(0).name))
            .sorted(
                Comparator.comparingInt(Blocker::blockedCount)
                    .reversed()
                    .thenComparing(Blocker::cause))
            .toList();
    return new CheckReport(
        countFiles(files, State.READY),
        countFiles(files, State.BLOCKED),
        countFiles(files, State.SKIPPED),
        blockers,
        files);
  }

  private static int countFiles(List<FileResult> files, State state) {
    return (int) files.stream().filter(file -> file.state == state).count();
  }
}
