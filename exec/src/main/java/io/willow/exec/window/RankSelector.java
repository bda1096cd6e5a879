package io.willow.exec.window;

import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Selects the key of a given rank from a multiset that changes gradually, in constant memory.
 *
 * <p>It counts the keys below, at and above a pivot, and keeps the nearest ones on each side. A
 * rank outside those moves the pivot and reads all keys again. One change shifts a percentile by at
 * most one rank, so that takes about {@link #SIDE_KEYS} changes in the same direction.
 */
final class RankSelector {
  private static final int SIDE_KEYS = 1024;
  private static final int SAMPLE_KEYS = 512;
  static final int BYTES = 2 * SIDE_KEYS * Long.BYTES;

  /** Holds complemented keys, which reverses their order. */
  private final Side lower;

  private final Side upper;
  private final Consumer<LongConsumer> keySource;
  private long pivot;
  private long pivotCount;

  /** {@code keySource} passes every key of the multiset to its argument. */
  RankSelector(long address, Consumer<LongConsumer> keySource) {
    this.lower = new Side(address);
    this.upper = new Side(address + BYTES / 2);
    this.keySource = keySource;
  }

  long getKeyCount() {
    return lower.totalCount + pivotCount + upper.totalCount;
  }

  void clear() {
    lower.clear();
    upper.clear();
    pivotCount = 0;
  }

  void addKey(long key) {
    if (key == pivot) {
      pivotCount++;
    } else if (key < pivot) {
      lower.addKey(~key);
    } else {
      upper.addKey(key);
    }
  }

  void removeKey(long key) {
    if (key == pivot) {
      pivotCount--;
    } else if (key < pivot) {
      lower.removeKey(~key);
    } else {
      upper.removeKey(key);
    }
  }

  /** Returns the key that {@code rank} keys precede. */
  long selectKey(long rank) {
    long minKey = Long.MIN_VALUE;
    long maxKey = Long.MAX_VALUE;
    long minRank = 0;
    long endRank = getKeyCount();
    while (rank < lower.totalCount || rank >= lower.totalCount + pivotCount) {
      boolean isLower = rank < lower.totalCount;
      Side side = isLower ? lower : upper;
      long complement = isLower ? -1 : 0;
      long distance = isLower ? lower.totalCount - 1 - rank : rank - lower.totalCount - pivotCount;
      if (distance < side.nearCount) {
        return side.getKey((int) distance) ^ complement;
      }
      long farthestKey = side.nearCount == 0 ? pivot : side.getKey(side.nearCount - 1) ^ complement;
      if (isLower) {
        maxKey = pivot - 1;
        endRank = lower.totalCount;
      } else {
        minKey = pivot + 1;
        minRank = lower.totalCount + pivotCount;
      }
      pivot =
          distance - side.nearCount < SIDE_KEYS
              ? farthestKey
              : estimateKey(minKey, maxKey, rank - minRank, endRank - minRank);
      clear();
      keySource.accept(this::addKey);
    }
    return pivot;
  }

  /** Estimates from a sample the key of {@code rank} among the {@code keyCount} keys of a range. */
  private long estimateKey(long minKey, long maxKey, long rank, long keyCount) {
    long stride = Math.ceilDiv(keyCount, SAMPLE_KEYS);
    LongStream.Builder sample = LongStream.builder();
    long[] seenCount = {0};
    keySource.accept(
        key -> {
          if (key >= minKey && key <= maxKey && seenCount[0]++ % stride == 0) {
            sample.add(key);
          }
        });
    return sample.build().sorted().toArray()[(int) (rank / stride)];
  }

  /** Counts the keys on one side of the pivot, and keeps the least of them in ascending order. */
  private static final class Side {
    private final long keys;
    private int nearCount;
    private long totalCount;

    Side(long keys) {
      this.keys = keys;
    }

    void clear() {
      nearCount = 0;
      totalCount = 0;
    }

    long getKey(int index) {
      return LongArrays.get(keys, index);
    }

    void addKey(long key) {
      boolean holdsAll = totalCount++ == nearCount && nearCount < SIDE_KEYS;
      if (holdsAll || (nearCount > 0 && key < getKey(nearCount - 1))) {
        int index = countKeysUpTo(key);
        nearCount = Math.min(nearCount + 1, SIDE_KEYS);
        NativeMemory.copy(keys + 8L * index, keys + 8L * (index + 1), 8L * (nearCount - 1 - index));
        LongArrays.set(keys, index, key);
      }
    }

    void removeKey(long key) {
      totalCount--;
      if (nearCount > 0 && key <= getKey(nearCount - 1)) {
        int next = countKeysUpTo(key);
        NativeMemory.copy(keys + 8L * next, keys + 8L * (next - 1), 8L * (nearCount - next));
        nearCount--;
      }
    }

    private int countKeysUpTo(long key) {
      int low = 0;
      int high = nearCount;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getKey(middle) <= key) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
