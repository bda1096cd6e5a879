package io.willow.exec.join;

import static io.willow.memory.NativeMemory.getInt;

import io.willow.columnar.Selection;
import io.willow.exec.hash.RowArena;
import io.willow.memory.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A long chain that many rows of one probe batch lead to. Their columns can be gathered once for
 * the whole chain, and the columns of each build row are constants.
 *
 * @param positions the ascending indexes of those rows in the batch's list of chains
 */
record HotChain(int headId, long positions, int count) {
  /** Smaller batches cost the later operators more than the constants save. */
  private static final int MIN_PROBE_ROWS = 256;

  private static final int MIN_BUILD_ROWS = 4;
  private static final int SAMPLE_COUNT = 32;

  /** Returns such a chain among {@code ids}, with up to {@code maxCount} of its rows, or null. */
  static @Nullable HotChain find(
      RowArena arena, long ids, int idCount, int maxCount, Scratch scratch) {
    int headId = Math.min(idCount, maxCount) < MIN_PROBE_ROWS ? 0 : sampleFrequentId(ids, idCount);
    int id = headId;
    for (int length = 1; length < MIN_BUILD_ROWS && id != 0; length++) {
      id = getInt(arena.getAddress(id));
    }
    if (id == 0) {
      return null;
    }
    long positions = scratch.allocate(4L * idCount);
    int count = listPositions(ids, idCount, headId, positions);
    return count < MIN_PROBE_ROWS
        ? null
        : new HotChain(headId, positions, Math.min(count, maxCount));
  }

  /** Returns the most frequent id of a sample, or 0 if it is unlikely to have enough rows. */
  private static int sampleFrequentId(long ids, int idCount) {
    int[] sample = new int[SAMPLE_COUNT];
    Arrays.setAll(sample, index -> Selection.get(ids, index * idCount / SAMPLE_COUNT));
    Arrays.sort(sample);
    int frequentId = 0;
    int distance = MIN_PROBE_ROWS * SAMPLE_COUNT / idCount - 1;
    for (int end = distance; end < SAMPLE_COUNT; end++) {
      if (sample[end] == sample[end - distance]) {
        frequentId = sample[end];
        distance++;
      }
    }
    return frequentId;
  }

  private static int listPositions(long ids, int idCount, int id, long positions) {
    int count = 0;
    for (int i = 0; i < idCount; i++) {
      int difference = Selection.get(ids, i) ^ id;
      Selection.set(positions, count, i);
      count += ~(difference | -difference) >>> 31;
    }
    return count;
  }

  /** Moves the rows of this chain to {@code id} in the batch's list {@code ids}. */
  void setId(long ids, int id) {
    for (int i = 0; i < count; i++) {
      Selection.set(ids, Selection.get(positions, i), id);
    }
  }
}
