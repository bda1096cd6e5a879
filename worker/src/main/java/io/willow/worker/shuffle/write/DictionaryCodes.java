package io.willow.worker.shuffle.write;

import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.worker.shuffle.chunk.StageDictionary;
import org.jspecify.annotations.Nullable;

/**
 * Caches, for each column of one writer, the stage dictionary's codes of its current dictionary.
 */
final class DictionaryCodes {
  /** A cached entry that was not looked up yet. Others have a code above a length byte. */
  static final int UNKNOWN = 0;

  /** A cached entry whose string got no code. Like {@link #UNKNOWN}, its code and length are 0. */
  private static final int LITERAL = Integer.MIN_VALUE;

  /** Bounds the heap of one task. Larger dictionaries would not fit the stage dictionary anyway. */
  private static final int MAX_CACHED_ENTRIES = 16 << 10;

  /** Shorter strings do not repay their lookups, unless they repeat often. */
  static final int MIN_MEAN_LENGTH = 16;

  /** Shorter strings get codes only if their column has this few. */
  private static final int MAX_SHORT_ENTRIES = 256;

  /**
   * A literal byte is buffered, encoded and perhaps spilled before it is sent, whereas a dictionary
   * byte is only sent, and once for all of a reader's partitions.
   */
  private static final int LITERAL_COST_FACTOR = 8;

  /** A worker fetches a dictionary once. {@link StageDictionary} limits it among more hosts. */
  private static final int MAX_FETCH_COUNT = 64;

  private static final int LENGTH_SAMPLE_SIZE = 64;

  private static final class Cache {
    final int[] codes;
    final int meanLength;

    /** The {@link StageDictionary#getGrowthBytes} above which refused strings are offered again. */
    long retryBytes;

    Cache(int[] codes, int meanLength) {
      this.codes = codes;
      this.meanLength = meanLength;
    }
  }

  private final StageDictionary dictionary;
  private final int partitionCount;
  private final long[] dictionaryIds;
  private final @Nullable Cache[] caches;
  private int cachedEntryCount;

  DictionaryCodes(StageDictionary dictionary, int columnCount, int partitionCount) {
    this.dictionary = dictionary;
    this.partitionCount = partitionCount;
    this.dictionaryIds = new long[columnCount];
    this.caches = new Cache[columnCount];
  }

  StageDictionary getDictionary() {
    return dictionary;
  }

  /**
   * Returns the entries by value index for {@code rowCount} more rows, or null to copy the strings.
   */
  int @Nullable [] prepareCodes(int column, Vector vector, int rowCount) {
    if (vector.dictionaryId() == Vector.TRANSIENT_DICTIONARY) {
      return null;
    }
    if (dictionaryIds[column] != vector.dictionaryId()) {
      dictionaryIds[column] = vector.dictionaryId();
      replaceCache(column, vector);
    }
    Cache cache = caches[column];
    // Before the dictionary is worth fetching, lookups would fail, and their results stay cached.
    if (cache == null || !offerStrings((long) rowCount * cache.meanLength)) {
      return null;
    }
    // The frequent strings come first, when the stage dictionary has the least room.
    long growthBytes = dictionary.getGrowthBytes();
    if (growthBytes > cache.retryBytes) {
      cache.retryBytes = 2 * growthBytes;
      forgetLiterals(cache.codes);
    }
    return cache.codes;
  }

  private static void forgetLiterals(int[] codes) {
    for (int index = 0; index < codes.length; index++) {
      codes[index] = codes[index] == LITERAL ? UNKNOWN : codes[index];
    }
  }

  static int getCode(int entry) {
    return (entry >>> Byte.SIZE) & 0xFFFF;
  }

  static int getLength(int entry) {
    return entry & 0xFF;
  }

  /** Returns the entry to cache for a string. */
  int lookUpEntry(int column, long data, int length) {
    int code = dictionary.findOrAdd(column, data, length);
    return code == StageDictionary.NO_CODE ? LITERAL : code << Byte.SIZE | length;
  }

  /** Lets the dictionary grow for {@code bytes} of strings, and returns whether it is in use. */
  boolean offerStrings(long bytes) {
    dictionary.addBudget(
        bytes, bytes * LITERAL_COST_FACTOR / Math.min(partitionCount, MAX_FETCH_COUNT));
    return dictionary.isWorthFetching();
  }

  private void replaceCache(int column, Vector vector) {
    Cache previous = caches[column];
    cachedEntryCount -= previous == null ? 0 : previous.codes.length;
    caches[column] = null;
    int meanLength = estimateMeanLength(vector);
    if ((meanLength >= MIN_MEAN_LENGTH || (vector.dictionarySize() <= MAX_SHORT_ENTRIES))
        && vector.dictionarySize() <= MAX_CACHED_ENTRIES - cachedEntryCount) {
      int[] codes = new int[vector.dictionarySize()];
      caches[column] = new Cache(codes, meanLength);
      cachedEntryCount += codes.length;
    }
  }

  private static int estimateMeanLength(Vector vector) {
    Vector entries = vector.entries();
    int count = Math.min(vector.dictionarySize(), LENGTH_SAMPLE_SIZE);
    long totalLength = 0;
    for (int index = 0; index < count; index++) {
      totalLength += entries.isNull(index) ? 0 : StringView.length(entries.valueAddress(index));
    }
    return (int) (totalLength / Math.max(count, 1));
  }
}
