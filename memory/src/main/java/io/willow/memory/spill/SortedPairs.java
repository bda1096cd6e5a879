package io.willow.memory.spill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lexicographically sorted set of pairs in chunks of primitives. It takes a third of the heap of
 * a TreeMap, which matters because a spill file can have as many free ranges as pages.
 */
final class SortedPairs {
  private static final int MAX_CHUNK_PAIRS = 256;
  private static final int RESIZE_STEP_PAIRS = 16;

  record Pair(long first, long second) {}

  /** Only a sole chunk is ever empty. */
  private final List<Chunk> chunks = new ArrayList<>(List.of(new Chunk(new long[0])));

  void add(long first, long second) {
    int chunkIndex = findChunkIndex(first, second);
    Chunk chunk = chunks.get(chunkIndex);
    chunk.insertPair(chunk.findCeilingIndex(first, second), first, second);
    if (chunk.size > MAX_CHUNK_PAIRS) {
      chunks.set(chunkIndex, chunk.copyRange(0, chunk.size / 2));
      chunks.add(chunkIndex + 1, chunk.copyRange(chunk.size / 2, chunk.size));
    }
  }

  /** Removes a pair that is in the set. */
  void remove(long first, long second) {
    int chunkIndex = findChunkIndex(first, second);
    Chunk chunk = chunks.get(chunkIndex);
    chunk.removePair(chunk.findCeilingIndex(first, second));
    if (chunk.size == 0 && chunks.size() > 1) {
      chunks.remove(chunkIndex);
    }
  }

  /** Returns the smallest pair that is not less than the given one. */
  @Nullable Pair findCeiling(long first, long second) {
    Chunk chunk = chunks.get(findChunkIndex(first, second));
    int index = chunk.findCeilingIndex(first, second);
    return index == chunk.size ? null : chunk.getPair(index);
  }

  Pair getLast() {
    Chunk chunk = chunks.getLast();
    return chunk.getPair(chunk.size - 1);
  }

  /** Returns the first chunk that has the pair's ceiling, or else the last chunk. */
  private int findChunkIndex(long first, long second) {
    int low = 0;
    for (int high = chunks.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      Chunk chunk = chunks.get(middle);
      if (chunk.isLess(chunk.size - 1, first, second)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static final class Chunk {
    long[] values;
    int size;

    Chunk(long[] values) {
      this.values = values;
      this.size = values.length / 2;
    }

    Pair getPair(int index) {
      return new Pair(values[2 * index], values[2 * index + 1]);
    }

    boolean isLess(int index, long first, long second) {
      return values[2 * index] == first
          ? values[2 * index + 1] < second
          : values[2 * index] < first;
    }

    int findCeilingIndex(long first, long second) {
      int index = 0;
      for (int step = Integer.highestOneBit(size); step > 0; step >>= 1) {
        if (index + step <= size && isLess(index + step - 1, first, second)) {
          index += step;
        }
      }
      return index;
    }

    void insertPair(int index, long first, long second) {
      if (2 * size == values.length) {
        resizeValues();
      }
      System.arraycopy(values, 2 * index, values, 2 * index + 2, 2 * (size++ - index));
      values[2 * index] = first;
      values[2 * index + 1] = second;
    }

    void removePair(int index) {
      System.arraycopy(values, 2 * index + 2, values, 2 * index, 2 * (--size - index));
      if (values.length > 2 * (size + 2 * RESIZE_STEP_PAIRS)) {
        resizeValues();
      }
    }

    private void resizeValues() {
      values = Arrays.copyOf(values, 2 * (size + RESIZE_STEP_PAIRS));
    }

    Chunk copyRange(int start, int end) {
      return new Chunk(Arrays.copyOfRange(values, 2 * start, 2 * end));
    }
  }
}
