package io.willow.connector.directory;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * An invertible Bloom filter of a set of hashes. Its size is constant, and it yields the exact
 * difference from another set if that has at most about 3,500 hashes. It is stored in the log.
 */
final class ListingSketch {
  /** Each hash is in one cell of each segment. */
  private static final int SEGMENT_COUNT = 4;

  private static final int SEGMENT_CELL_COUNT = 1250;
  private static final int CELL_COUNT = SEGMENT_COUNT * SEGMENT_CELL_COUNT;

  private ListingSketch() {}

  /** Returns two values for each cell: the XOR of its hashes, and that of their checksums. */
  static long[] createSketch(LongStream hashes) {
    long[] cells = new long[2 * CELL_COUNT];
    hashes.forEach(hash -> toggleHash(cells, hash));
    return cells;
  }

  /** Returns the hashes that only one of the arguments has, unless they are too many. */
  static Optional<Set<Long>> findDifference(long[] sketch, LongStream hashes) {
    long[] cells = sketch.clone();
    hashes.forEach(hash -> toggleHash(cells, hash));
    Set<Long> difference = new HashSet<>();
    for (int previousSize = -1; previousSize < difference.size(); ) {
      previousSize = difference.size();
      for (int index = 0; index < cells.length; index += 2) {
        // The checksum matches if the cell has exactly one hash.
        long hash = cells[index];
        if (cells[index + 1] == new SplittableRandom(hash).nextLong() && difference.add(hash)) {
          toggleHash(cells, hash);
        }
      }
    }
    return LongStream.of(cells).allMatch(value -> value == 0)
        ? Optional.of(difference)
        : Optional.empty();
  }

  private static void toggleHash(long[] cells, long hash) {
    SplittableRandom random = new SplittableRandom(hash);
    long checksum = random.nextLong();
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      int cell =
          segment * SEGMENT_CELL_COUNT + Math.floorMod(random.nextLong(), SEGMENT_CELL_COUNT);
      cells[2 * cell] ^= hash;
      cells[2 * cell + 1] ^= checksum;
    }
  }
}
