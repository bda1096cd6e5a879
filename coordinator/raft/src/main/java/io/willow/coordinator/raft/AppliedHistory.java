package io.willow.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Identifies the entries that a node has applied in its latest terms. A restored backup continues
 * with the same terms and indexes as the log that it replaces, so Raft cannot tell them apart.
 *
 * @param replicatedIndex an index that every member is known to have committed
 */
record AppliedHistory(List<TermRange> ranges, long replicatedIndex) {
  static final AppliedHistory EMPTY = new AppliedHistory(List.of(), RaftLog.INVALID_LOG_INDEX);

  private static final int MAX_RANGE_COUNT = 128;
  private static final int RANGE_BYTES = 3 * Long.BYTES + Integer.BYTES;

  record TermRange(long term, long firstIndex, long lastIndex, int firstEntryHash) {
    boolean contradicts(TermRange other) {
      return term == other.term
          ? firstIndex == other.firstIndex && firstEntryHash != other.firstEntryHash
          : term < other.term ? lastIndex >= other.firstIndex : other.lastIndex >= firstIndex;
    }
  }

  long getLastIndex() {
    return ranges.isEmpty() ? RaftLog.INVALID_LOG_INDEX : ranges.getLast().lastIndex();
  }

  AppliedHistory withEntry(long term, long index, byte[] entry) {
    List<TermRange> extended = new ArrayList<>(ranges);
    if (!ranges.isEmpty() && ranges.getLast().term() == term) {
      TermRange last = extended.removeLast();
      extended.add(new TermRange(term, last.firstIndex(), index, last.firstEntryHash()));
    } else {
      extended.add(new TermRange(term, index, index, Arrays.hashCode(entry)));
    }
    return new AppliedHistory(
        extended.subList(Math.max(0, extended.size() - MAX_RANGE_COUNT), extended.size()),
        replicatedIndex);
  }

  AppliedHistory withReplicatedIndex(long index) {
    return new AppliedHistory(ranges, Math.max(replicatedIndex, index));
  }

  AppliedHistory truncateAfter(long index) {
    return new AppliedHistory(
        ranges.stream()
            .filter(range -> range.firstIndex <= index)
            .map(
                range ->
                    new TermRange(
                        range.term,
                        range.firstIndex,
                        Math.min(range.lastIndex, index),
                        range.firstEntryHash))
            .toList(),
        Math.min(replicatedIndex, index));
  }

  /** Returns whether this history may have dropped terms up to {@code term}. */
  boolean hasForgotten(long term) {
    return ranges.size() == MAX_RANGE_COUNT && term <= ranges.getFirst().term();
  }

  /** Returns true only if no single log can have committed both histories. */
  boolean contradicts(AppliedHistory other) {
    return ranges.stream().anyMatch(range -> other.ranges.stream().anyMatch(range::contradicts));
  }

  byte[] encode() {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES + ranges.size() * RANGE_BYTES).putLong(replicatedIndex);
    for (TermRange range : ranges) {
      bytes
          .putLong(range.term)
          .putLong(range.firstIndex)
          .putLong(range.lastIndex)
          .putInt(range.firstEntryHash);
    }
    return bytes.array();
  }

  static AppliedHistory decode(ByteBuffer bytes) {
    long replicatedIndex = bytes.getLong();
    List<TermRange> ranges = new ArrayList<>();
    while (bytes.hasRemaining()) {
      ranges.add(new TermRange(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getInt()));
    }
    return new AppliedHistory(ranges, replicatedIndex);
  }
}
