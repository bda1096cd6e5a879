package io.willow.coordinator.state;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps submission idempotent for runs that have left the {@link JobTable}, in 8 bytes per id. A
 * hash collision refuses a new id, and never repeats a run.
 */
public final class ExpiredRunIds {
  private static final int SEGMENT_SIZE = 16_384;

  /** Immutable, so that snapshots share it. {@code hashes} is sorted. */
  record Segment(long[] hashes, long lastAddedMillis) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Segment segment
          && Arrays.equals(hashes, segment.hashes)
          && lastAddedMillis == segment.lastAddedMillis;
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(hashes);
    }
  }

  private final long retentionMillis;
  private final Deque<Segment> fullSegments = new ArrayDeque<>();
  private final long[] openHashes = new long[SEGMENT_SIZE];
  private int openCount;
  private long lastAddedMillis;

  ExpiredRunIds(Duration retention) {
    retentionMillis = retention.toMillis();
  }

  /** Returns the stored form of {@code runIds}. */
  public static List<Segment> createSegments(List<String> runIds, long timeMillis) {
    ExpiredRunIds ids = new ExpiredRunIds(Duration.ZERO);
    runIds.forEach(runId -> ids.addId(runId, timeMillis));
    return ids.createSnapshot();
  }

  boolean containsId(String runId) {
    long hash = TextHash.computeHash(runId);
    return Arrays.binarySearch(openHashes, 0, openCount, hash) >= 0
        || fullSegments.stream()
            .anyMatch(segment -> Arrays.binarySearch(segment.hashes, hash) >= 0);
  }

  void addId(String runId, long timeMillis) {
    long hash = TextHash.computeHash(runId);
    int index = -Arrays.binarySearch(openHashes, 0, openCount, hash) - 1;
    if (index < 0) {
      return;
    }
    System.arraycopy(openHashes, index, openHashes, index + 1, openCount++ - index);
    openHashes[index] = hash;
    lastAddedMillis = Math.max(lastAddedMillis, timeMillis);
    if (openCount == SEGMENT_SIZE) {
      fullSegments.add(new Segment(openHashes.clone(), lastAddedMillis));
      openCount = 0;
    }
  }

  /** Forgets the segments that are past their retention, and the oldest beyond {@code maxCount}. */
  void removeOldIds(long timeMillis, long maxCount) {
    while (hasOldIds(timeMillis) || getCount() > maxCount) {
      fullSegments.remove();
    }
  }

  boolean hasOldIds(long timeMillis) {
    return !fullSegments.isEmpty()
        && timeMillis - fullSegments.element().lastAddedMillis > retentionMillis;
  }

  long getCount() {
    return (long) fullSegments.size() * SEGMENT_SIZE + openCount;
  }

  /** The last segment is the open one. */
  List<Segment> createSnapshot() {
    return Stream.concat(
            fullSegments.stream(),
            Stream.of(new Segment(Arrays.copyOf(openHashes, openCount), lastAddedMillis)))
        .toList();
  }

  void restoreSnapshot(List<Segment> segments) {
    fullSegments.clear();
    fullSegments.addAll(segments);
    Segment open = fullSegments.removeLast();
    openCount = open.hashes.length;
    System.arraycopy(open.hashes, 0, openHashes, 0, openCount);
    lastAddedMillis = open.lastAddedMillis;
  }
}
