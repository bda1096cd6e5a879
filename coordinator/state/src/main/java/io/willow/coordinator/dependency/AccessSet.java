package io.willow.coordinator.dependency;

import io.willow.spi.RowScope;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * What a job reads and writes.
 *
 * @param readScopes by input; the others are read whole
 * @param locations the files outside the cluster behind the inputs and targets
 */
public record AccessSet(
    List<String> inputs,
    Map<String, RowScope> readScopes,
    List<String> targets,
    RowScope writeScope,
    List<LocationLock> locations) {
  /** A way in which a job may use what a writer changes. */
  public enum Conflict {
    /** It reads one of the writer's targets, whatever the rows. */
    READS_TABLE,
    /** It reads rows that the writer may change, under the same name. */
    READS_ROWS,
    /** It reads a location that is equal to, above or below one that the writer changes. */
    READS_LOCATION,
    /** Narrower than {@link #READS_LOCATION}: it may list the written files under another name. */
    LISTS_FILES,
    /** It may write the same rows, or under another name a directory with the same files. */
    WRITES_ROWS
  }

  /** Returns whether this job has any of the conflicts {@code kinds} with {@code writer}. */
  public boolean conflictsWith(AccessSet writer, Conflict... kinds) {
    return Arrays.stream(kinds).anyMatch(kind -> hasConflict(writer, kind));
  }

  private boolean hasConflict(AccessSet writer, Conflict kind) {
    return switch (kind) {
      case READS_TABLE -> writer.targets.stream().anyMatch(inputs::contains);
      case READS_ROWS ->
          writer.targets.stream()
              .anyMatch(target -> inputs.contains(target) && readsRowsOf(writer, target));
      case READS_LOCATION ->
          matchLocations(
              /* isWrite= */ false,
              writer,
              (read, write) ->
                  LocationLock.mayOverlap(read.location(), write.location())
                      && (!read.name().equals(write.name()) || readsRowsOf(writer, read.name())));
      case LISTS_FILES ->
          matchLocations(
              /* isWrite= */ false,
              writer,
              (read, write) -> read.mayListFiles(write, writer.writeScope));
      case WRITES_ROWS ->
          targets.equals(writer.targets)
              ? writeScope.mayOverlap(writer.writeScope)
              : matchLocations(/* isWrite= */ true, writer, AccessSet::areNested);
    };
  }

  private boolean readsRowsOf(AccessSet writer, String input) {
    return readScopes.getOrDefault(input, RowScope.ALL).mayOverlap(writer.writeScope);
  }

  /** Compares this job's read or written locations with those that {@code writer} writes. */
  private boolean matchLocations(
      boolean isWrite, AccessSet writer, BiPredicate<LocationLock, LocationLock> condition) {
    for (LocationLock own : locations) {
      for (LocationLock other : writer.locations) {
        if (own.isWrite() == isWrite && other.isWrite() && condition.test(own, other)) {
          return true;
        }
      }
    }
    return false;
  }

  /** An overwrite can delete any subdirectory. */
  private static boolean areNested(LocationLock first, LocationLock second) {
    String left = first.location() + "/";
    String right = second.location() + "/";
    return left.startsWith(right) || right.startsWith(left);
  }
}
