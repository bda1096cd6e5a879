package io.willow.spi;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Selects the small files of the partitions that have several of them. */
public final class CompactionSelector {
  /** The option of a compaction that must move no file to the current partition spec. */
  public static final String KEEP_EARLIER_SPECS = "willow.keep-earlier-specs";

  /** The option that stands for those which the planner could not evaluate. */
  public static final String UNEVALUATED_OPTIONS = "willow.unevaluated-options";

  private static final long SMALL_FILE_BYTES = 32 << 20;

  /** Bounds the heap. A further compaction takes the remaining files. */
  private static final int MAX_FILE_COUNT = 500_000;

  private final Map<Object, String> firstFiles = new HashMap<>();
  private final Set<String> locations = new HashSet<>();

  /** A file with deleted rows is selected at any size. */
  public void addFile(Object partition, String location, long sizeBytes, boolean hasDeletes) {
    if (locations.size() >= MAX_FILE_COUNT) {
      return;
    }
    if (hasDeletes) {
      locations.add(location);
    }
    if (sizeBytes < SMALL_FILE_BYTES
        && firstFiles.putIfAbsent(partition, location) instanceof String first) {
      locations.add(first);
      locations.add(location);
    }
  }

  /** Selects the file at {@code location}, whatever its size and partition. */
  public void selectFile(String location) {
    if (locations.size() < MAX_FILE_COUNT) {
      locations.add(location);
    }
  }

  public Set<String> getLocations() {
    return locations;
  }
}
