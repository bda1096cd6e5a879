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
  private static final int MAX_DICTIONARY_BYTES = 1 << 20;

  /** From this size on, a dictionary stops growing unless a quarter of the values repeat. */
  private static final int PROBATION_SIZE = 8192;

  private static final int MIN_SLOT_COUNT = 512;

  /** The entries, PLAIN-encoded, which is the body of the dictionary page. */
  private final Buffer strings;

  /** Per entry, two ints: its offset in {@code strings} and its hash. */
  private final Buffer entries;

  /** An open-addressing table of ints: an entry's index plus one, or 0. */
  private final Buffer slots;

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
    entries = allocator.newBuffer();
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
    long target = indices.address() + 4L * indexCount;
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
      NativeMemory.fill(translations.address(), 4L * vector.dictionarySize(), (byte) 0);
      translatedDictionaryId = vector.dictionaryId();
    }
    return true;
  }

  private int translateValues(long views, long indexes, int count, long target) {
    long cache = translations.address();
    for (int position = 0; position < count; position++) {
      int inputIndex = Selection.get(indexes, position);
      int index = Selection.get(cache, inputIndex) - 1;
      if (index < 0) {
        index = findOrInsert(views + (long) StringView.BYTES * inputIndex);
        if (index < 0) {
          return position;
        }
        Selection.set(cache, inputIndex, index + 1);
      }
      Selection.set(target, position, index);
    }
    return count;
  }

  private int encodeValues(long views, long indexes, int count, long target) {
    for (int position = 0; position < count; position++) {
      int index = findOrInsert(views + (long) StringView.BYTES * Selection.get(indexes, position));
      if (index < 0) {
        return position;
      }
      Selection.set(target, position, index);
    }
    return count;
  }

  /** Returns the string's index, or -1 if it is new and the dictionary cannot grow. */
  private int findOrInsert(long view) {
    int hash = (int) Hashing.hashView(view);
    for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
      int index = Selection.get(slots.address(), slot) - 1;
      if (index < 0) {
        return insert(view, hash);
      }
      long entry = entries.address() + 8L * index;
      if (NativeMemory.getInt(entry + 4) == hash) {
        long string = strings.address() + NativeMemory.getInt(entry);
        int length = StringView.length(view);
        if (NativeMemory.getInt(string) == length
            && NativeMemory.equals(string + 4, StringView.dataAddress(view), length)) {
          return index;
        }
      }
    }
  }

  private int insert(long view, int hash) {
    long requiredBytes = stringBytes + Integer.BYTES + StringView.length(view);
    if (requiredBytes > MAX_DICTIONARY_BYTES
        || (size >= PROBATION_SIZE && 4L * size > 3 * totalValueCount)
        || !strings.tryEnsureCapacity(requiredBytes, stringBytes)
        || !entries.tryEnsureCapacity(8L * (size + 1), 8L * size)
        || (4 * size >= slotCount && !tryResizeTable(2 * slotCount))) {
      return -1;
    }
    NativeMemory.putLong(entries.address() + 8L * size, ((long) hash << 32) | stringBytes);
    stringBytes += PlainStringEncoder.encodeString(view, strings.address() + stringBytes);
    linkEntry(size);
    return size++;
  }

  private void linkEntry(int index) {
    int slot = NativeMemory.getInt(entries.address() + 8L * index + 4) & (slotCount - 1);
    while (Selection.get(slots.address(), slot) != 0) {
      slot = (slot + 1) & (slotCount - 1);
    }
    Selection.set(slots.address(), slot, index + 1);
  }

  private boolean tryResizeTable(int newSlotCount) {
    if (!slots.tryEnsureCapacity(4L * newSlotCount, 0)) {
      return false;
    }
    slotCount = newSlotCount;
    NativeMemory.fill(slots.address(), 4L * slotCount, (byte) 0);
    for (int index = 0; index < size; index++) {
      linkEntry(index);
    }
    return true;
  }

  boolean hasBufferedIndices() {
    return indexCount > 0;
  }

  /** Encodes and removes the buffered indices, and returns the address after the output. */
  long encodePage(long target) {
    int width = Math.max(1, BitPacker.getBitWidth(size - 1));
    NativeMemory.putByte(target, (byte) width);
    long end = BitPacker.encodeHybrid(indices.address(), indexCount, width, target + 1);
    indexCount = 0;
    return end;
  }

  int size() {
    return size;
  }

  long getStringsAddress() {
    return strings.address();
  }

  long getStringBytes() {
    return stringBytes;
  }

  /** Frees the buffers and empties the dictionary. */
  void reset() {
    strings.free();
    entries.free();
    slots.free();
    translations.free();
    indices.free();
    stringBytes = 0;
    size = 0;
    slotCount = 0;
    translatedDictionaryId = Vector.TRANSIENT_DICTIONARY;
    totalValueCount = 0;
  }
}
