package io.willow.scheduler;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to a fixed number of longs in native memory. When full, it evicts the least recently
 * written key. Values are views, which are valid until the next write.
 */
final class OffHeapLinkedMap {
  private static final int SLOTS_PER_CHUNK = 256;
  private static final int MAX_MEAN_CHAIN_LENGTH = 8;

  /** The slot that ends each bucket's chain, and joins both ends of the list in write order. */
  private static final int SENTINEL = 0;

  private static final int KEY_OFFSET = 0;
  private static final int CHAIN_OFFSET = 1;
  private static final int OLDER_OFFSET = 2;
  private static final int NEWER_OFFSET = 3;
  private static final int VALUE_OFFSET = 4;

  private final int maxSize;
  private final int valueLength;
  private final int[] buckets;
  private final List<LongBuffer> chunks = new ArrayList<>();
  private int size;

  OffHeapLinkedMap(int maxSize, int valueLength) {
    this.maxSize = maxSize;
    this.valueLength = valueLength;
    buckets = new int[Math.ceilDiv(maxSize, MAX_MEAN_CHAIN_LENGTH)];
    addChunk();
  }

  @Nullable LongBuffer findValue(long key) {
    int slot = findSlot(key);
    return slot == SENTINEL ? null : getValue(slot);
  }

  void putValue(long key, long[] value) {
    int slot = findSlot(key);
    if (slot == SENTINEL) {
      slot = size == maxSize ? evictOldestSlot() : allocateSlot();
      setField(slot, KEY_OFFSET, key);
      setField(slot, CHAIN_OFFSET, buckets[getBucket(key)]);
      buckets[getBucket(key)] = slot;
    } else {
      linkSlots(getLink(slot, OLDER_OFFSET), getLink(slot, NEWER_OFFSET));
    }
    linkSlots(getLink(SENTINEL, OLDER_OFFSET), slot);
    linkSlots(slot, SENTINEL);
    getValue(slot).put(value);
  }

  /** Visits the least recently written entry first. */
  void forEachEntry(BiConsumer<Long, LongBuffer> action) {
    for (int slot = getLink(SENTINEL, NEWER_OFFSET);
        slot != SENTINEL;
        slot = getLink(slot, NEWER_OFFSET)) {
      action.accept(getField(slot, KEY_OFFSET), getValue(slot));
    }
  }

  private int findSlot(long key) {
    int slot = buckets[getBucket(key)];
    while (slot != SENTINEL && getField(slot, KEY_OFFSET) != key) {
      slot = getLink(slot, CHAIN_OFFSET);
    }
    return slot;
  }

  private int allocateSlot() {
    if (++size % SLOTS_PER_CHUNK == 0) {
      addChunk();
    }
    return size;
  }

  private int evictOldestSlot() {
    int slot = getLink(SENTINEL, NEWER_OFFSET);
    linkSlots(SENTINEL, getLink(slot, NEWER_OFFSET));
    int bucket = getBucket(getField(slot, KEY_OFFSET));
    if (buckets[bucket] == slot) {
      buckets[bucket] = getLink(slot, CHAIN_OFFSET);
    } else {
      int predecessor = buckets[bucket];
      while (getLink(predecessor, CHAIN_OFFSET) != slot) {
        predecessor = getLink(predecessor, CHAIN_OFFSET);
      }
      setField(predecessor, CHAIN_OFFSET, getLink(slot, CHAIN_OFFSET));
    }
    return slot;
  }

  private void addChunk() {
    int chunkBytes = SLOTS_PER_CHUNK * (VALUE_OFFSET + valueLength) * Long.BYTES;
    chunks.add(ByteBuffer.allocateDirect(chunkBytes).asLongBuffer());
  }

  private void linkSlots(int olderSlot, int newerSlot) {
    setField(olderSlot, NEWER_OFFSET, newerSlot);
    setField(newerSlot, OLDER_OFFSET, olderSlot);
  }

  private int getBucket(long key) {
    return Math.floorMod(key, buckets.length);
  }

  private int getLink(int slot, int offset) {
    return (int) getField(slot, offset);
  }

  private long getField(int slot, int offset) {
    return getChunk(slot).get(getIndex(slot, offset));
  }

  private void setField(int slot, int offset, long value) {
    getChunk(slot).put(getIndex(slot, offset), value);
  }

  private LongBuffer getValue(int slot) {
    return getChunk(slot).slice(getIndex(slot, VALUE_OFFSET), valueLength);
  }

  private LongBuffer getChunk(int slot) {
    return chunks.get(slot / SLOTS_PER_CHUNK);
  }

  private int getIndex(int slot, int offset) {
    return slot % SLOTS_PER_CHUNK * (VALUE_OFFSET + valueLength) + offset;
  }
}
