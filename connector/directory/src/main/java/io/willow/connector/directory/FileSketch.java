package io.willow.connector.directory;

import io.willow.columnar.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An invertible Bloom filter of 6 KB over the hashes of files. It recovers the files that it was
 * built from out of a superset with up to about 500 others.
 */
final class FileSketch {
  /** With this many other hashes, about one recovery in 15,000 fails. */
  static final int RECOVERABLE_HASH_COUNT = 400;

  private static final int PARTITION_COUNT = 4;
  private static final int PARTITION_CELL_COUNT = 192;

  /** Each is the XOR of its hashes. A hash is in one cell of each partition. */
  private final long[] cells = new long[PARTITION_COUNT * PARTITION_CELL_COUNT];

  private FileSketch(Collection<Long> hashes) {
    hashes.forEach(this::toggleHash);
  }

  static String encodeHashes(Set<Long> hashes) {
    long[] cells = new FileSketch(hashes).cells;
    ByteBuffer bytes = ByteBuffer.allocate(cells.length * Long.BYTES);
    bytes.asLongBuffer().put(cells);
    return Base64.getUrlEncoder().encodeToString(bytes.array());
  }

  /**
   * Returns the hashes that {@code text} encodes. Returns null if {@code candidates} lack one of
   * them, or have too many others.
   */
  static @Nullable Set<Long> recoverHashes(String text, Set<Long> candidates) {
    FileSketch difference = new FileSketch(candidates);
    ByteBuffer encoded = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    for (int index = 0;
        index < difference.cells.length && encoded.remaining() >= Long.BYTES;
        index++) {
      difference.cells[index] ^= encoded.getLong();
    }
    // A cell that equals a candidate has only that one left, whose removal may expose others.
    Set<Long> hashes = new HashSet<>(candidates);
    int previousCount;
    do {
      previousCount = hashes.size();
      for (long cell : difference.cells) {
        if (hashes.remove(cell)) {
          difference.toggleHash(cell);
        }
      }
    } while (hashes.size() < previousCount);
    return Arrays.stream(difference.cells).allMatch(cell -> cell == 0) ? hashes : null;
  }

  private void toggleHash(long hash) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int offset = Math.floorMod(Hashing.hashLong(hash + partition), PARTITION_CELL_COUNT);
      cells[partition * PARTITION_CELL_COUNT + offset] ^= hash;
    }
  }
}
