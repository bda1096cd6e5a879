package io.willow.format.parquet.write;

import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.memory.NativeMemory;

/** Builds the string dictionary of a column chunk, and buffers one page of indices into it. */
final class DictionaryEncoder {
  private static final int FIELD_BITS = 20;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int HASH_SHIFT = 2 * FIELD_BITS;
  private static final int MAX_DICTIONARY_BYTES = 1 << FIELD_BITS;

  /** From this size on, a dictionary stops growing unless a quarter of the values repeat. */
  private static final int MIN_CHECKED_SIZE = 8192;

  private static final int MIN_SLOT_COUNT = 512;

  /** The entries, PLAIN-encoded, which is the body of the dictionary page. */
  private final Buffer strings;

  /** An open-addressing table of longs: 0, or a hash, an offset in strings and an index plus 1. */
  private Buffer slots;

  private Buffer spareSlots;

  /** Keeps the JIT compiler from removing the loads that only prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** Per entry of the input's dictionary, an int: its index here plus one, or 0. */
  private final Buffer translations;

  private final Buffer indices;
  private long stringBytes;
  private int size;
  private int slotCount;
  private long translatedDictionaryId;
  private int indexCount;
  private long totalValueCount;

  DictionaryEncoder(BufferAllocator allocator) {
    strings = allocator.newBuffer();
    spareSlots = allocator.newBuffer();
    slots = allocator.newBuffer();
    translations = allocator.newBuffer();
    indices = allocator.newBuffer();
  }

  /** Like {@link ValueEncoder#append}. If it takes fewer values, the dictionary is complete. */
  int append(Vector vector, long indexes, int count) {
    if (!indices.tryEnsureCapacity(4L * (indexCount + count), 4L * indexCount)
        || (slotCount == 0 && !tryResizeTable(MIN_SLOT_COUNT))) {
      return 0;
    }
    long target = indices.getAddress() + 4L * indexCount;
    totalValueCount += count;
    int acceptedCount =
        prepareTranslations(vector)
            ? translateValues(vector.values(), indexes, count, target)
            : encodeValues(vector.values(), indexes, count, target);
    indexCount += acceptedCount;
    return acceptedCount;
  }

  private boolean prepareTranslations(Vector vector) {
    if (vector.dictionaryId() == Vector.TRANSIENT_DICTIONARY) {
      return false;
    }
    if (vector.dictionaryId() != translatedDictionaryId) {
      if (!translations.tryEnsureCapacity(4L * vector.dictionarySize(), 0)) {
        return false;
      }
      NativeMemory.fill(translations.getAddress(), 4L * vector.dictionarySize(), (byte) 0);
      translatedDictionaryId = vector.dictionaryId();
    }
    return true;
  }

  private int translateValues(long views, long indexes, int count, long target) {
    long cache = translations.getAddress();
    for (int position = 0; position < count; position++) {
      int inputIndex = Selection.get(indexes, position);
      int index = Selection.get(cache, inputIndex) - 1;
      if (index < 0) {
        long view = views + (long) StringView.BYTES * inputIndex;
        index = findOrInsert(view, hashView(view));
        if (index < 0) {
          return position;
        }
        Selection.set(cache, inputIndex, index + 1);
      }
      Selection.set(target, position, index);
    }
    return count;
  }

  /** Works in passes without unpredictable branches, so that the cache misses of rows overlap. */
  private int encodeValues(long views, long indexes, int count, long target) {
    hashValues(views, indexes, count, target);
    prefetchedBits |= prefetchCandidates(target, count);
    for (int position = 0; position < count; position++) {
      long view = views + (long) StringView.BYTES * Selection.get(indexes, position);
      int index = findOrInsert(view, Selection.get(target, position));
      if (index < 0) {
        return position;
      }
      Selection.set(target, position, index);
    }
    return count;
  }

  private static void hashValues(long views, long indexes, int count, long hashes) {
    for (int position = 0; position < count; position++) {
      long view = views + (long) StringView.BYTES * Selection.get(indexes, position);
      Selection.set(hashes, position, hashView(view));
    }
  }

  private static int hashView(long view) {
    return (int) (Hashing.hashView(view) >>> HASH_SHIFT);
  }

  private int prefetchCandidates(long hashes, int count) {
    int bits = 0;
    for (int position = 0; position < count; position++) {
      long string = getString(loadSlot(Selection.get(hashes, position)));
      bits |= NativeMemory.getByte(string) | NativeMemory.getByte(string + 63);
    }
    return bits;
  }

  private long loadSlot(int slot) {
    return NativeMemory.getLong(slots.getAddress() + 8L * (slot & (slotCount - 1)));
  }

  private long getString(long entry) {
    return strings.getAddress() + ((entry >>> FIELD_BITS) & FIELD_MASK);
  }

  /** Returns the string's index, or -1 if it is new and the dictionary cannot grow. */
  private int findOrInsert(long view, int hash) {
    int length = StringView.length(view);
    for (int slot = hash; loadSlot(slot) != 0; slot++) {
      long entry = loadSlot(slot);
      if (entry >>> HASH_SHIFT == hash
          && NativeMemory.getInt(getString(entry)) == length
          && NativeMemory.equals(getString(entry) + 4, StringView.dataAddress(view), length)) {
        return (int) (entry & FIELD_MASK) - 1;
      }
    }
    return insert(view, hash);
  }

  private int insert(long view, int hash) {
    long requiredBytes = stringBytes + Integer.BYTES + StringView.length(view);
    if (requiredBytes > MAX_DICTIONARY_BYTES
        || (size >= MIN_CHECKED_SIZE && 4L * size > 3 * totalValueCount)
        || !strings.tryEnsureCapacity(requiredBytes, stringBytes)
        || (4 * size >= slotCount && !tryResizeTable(2 * slotCount))) {
      return -1;
    }
    linkEntry(((long) hash << HASH_SHIFT) | (stringBytes << FIELD_BITS) | (size + 1));
    stringBytes += PlainStringEncoder.encodeString(view, strings.getAddress() + stringBytes);
    return size++;
  }

  private void linkEntry(long entry) {
    int slot = (int) (entry >>> HASH_SHIFT);
    while (loadSlot(slot) != 0) {
      slot++;
    }
    NativeMemory.putLong(slots.getAddress() + 8L * (slot & (slotCount - 1)), entry);
  }

  private boolean tryResizeTable(int newSlotCount) {
    // An empty slot points at the start of strings, which must therefore exist.
    if (!strings.tryEnsureCapacity(stringBytes, stringBytes)
        || !spareSlots.tryEnsureCapacity(8L * newSlotCount, 0)) {
      return false;
    }
    Buffer oldSlots = slots;
    int oldSlotCount = slotCount;
    slots = spareSlots;
    spareSlots = oldSlots;
    slotCount = newSlotCount;
    NativeMemory.fill(slots.getAddress(), 8L * slotCount, (byte) 0);
    for (int slot = 0; slot < oldSlotCount; slot++) {
      long entry = NativeMemory.getLong(oldSlots.getAddress() + 8L * slot);
      if (entry != 0) {
        linkEntry(entry);
      }
    }
    oldSlots.free();
    return true;
  }

  boolean hasBufferedIndices() {
    return indexCount > 0;
  }

  /** Encodes and removes the buffered indices, and returns the address after the output. */
  long encodePage(long target) {
    int width = Math.max(1, BitPacker.getBitWidth(size - 1));
    NativeMemory.putByte(target, (byte) width);
    long end = BitPacker.encodeHybrid(indices.getAddress(), indexCount, width, target + 1);
    indexCount = 0;
    return end;
  }

  int size() {
    return size;
  }

  long getStringsAddress() {
    return strings.getAddress();
  }

  long getStringBytes() {
    return stringBytes;
  }

  /** Frees the buffers of an empty dictionary. */
  void freeBuffers() {
    strings.free();
    slots.free();
    translations.free();
    indices.free();
    slotCount = 0;
  }

  void clear() {
    NativeMemory.fill(slots.getAddress(), 8L * slotCount, (byte) 0);
    stringBytes = 0;
    size = 0;
    translatedDictionaryId = Vector.TRANSIENT_DICTIONARY;
    totalValueCount = 0;
  }
}
