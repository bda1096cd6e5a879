package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.spi.RowScope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map from job ids to scopes, in arrays. A run can have millions of locks, and a tree's
 * cache misses took most of the time in which it was queued or skipped.
 */
final class SortedScopes {
  private long[] ids = new long[1];
  private @Nullable RowScope[] scopes = new RowScope[1];

  /** A removal only clears a bit, until half of the slots are unused. */
  private final BitSet usedSlots = new BitSet();

  private int slotCount;
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  /**
   * Returns the previous scope. Takes linear time if {@code jobId} precedes an earlier addition.
   */
  @Nullable RowScope putScope(long jobId, RowScope scope) {
    int slot = findSlotAfter(jobId) - 1;
    if (slot < 0 || ids[slot] != jobId) {
      if (slotCount == ids.length || slot + 1 < slotCount) {
        compactSlots();
        slot = findSlotAfter(jobId) - 1;
      }
      slot++;
      System.arraycopy(ids, slot, ids, slot + 1, slotCount - slot);
      System.arraycopy(scopes, slot, scopes, slot + 1, slotCount - slot);
      ids[slot] = jobId;
      scopes[slot] = null;
      usedSlots.set(slotCount++);
    }
    RowScope previous = scopes[slot];
    scopes[slot] = scope;
    usedSlots.set(slot);
    size += previous == null ? 1 : 0;
    return previous;
  }

  @Nullable RowScope removeScope(long jobId) {
    int slot = Arrays.binarySearch(ids, 0, slotCount, jobId);
    if (slot < 0 || !(scopes[slot] instanceof RowScope scope)) {
      return null;
    }
    scopes[slot] = null;
    usedSlots.clear(slot);
    if (--size < slotCount / 2) {
      compactSlots();
    }
    return scope;
  }

  /** Removes the unused slots, and leaves room for at least one more. */
  private void compactSlots() {
    long[] keptIds = new long[size + size / 2 + 1];
    @Nullable RowScope[] keptScopes = new RowScope[keptIds.length];
    slotCount = 0;
    for (int slot = usedSlots.nextSetBit(0); slot >= 0; slot = usedSlots.nextSetBit(slot + 1)) {
      keptIds[slotCount] = ids[slot];
      keptScopes[slotCount++] = scopes[slot];
    }
    ids = keptIds;
    scopes = keptScopes;
    usedSlots.clear();
    usedSlots.set(0, size);
  }

  /** Returns the first slot, used or not, whose id exceeds {@code jobId}, or {@link #slotCount}. */
  private int findSlotAfter(long jobId) {
    if (slotCount == 0 || ids[slotCount - 1] <= jobId) {
      return slotCount;
    }
    int slot = Arrays.binarySearch(ids, 0, slotCount, jobId);
    return slot >= 0 ? slot + 1 : -slot - 1;
  }

  @Nullable Long findPreviousId(long jobId) {
    int slot = usedSlots.previousSetBit(findSlotAfter(jobId - 1) - 1);
    return slot < 0 ? null : ids[slot];
  }

  /** Returns {@link Long#MAX_VALUE} if no id exceeds {@code jobId}. */
  long findNextId(long jobId) {
    int slot = usedSlots.nextSetBit(findSlotAfter(jobId));
    return slot < 0 ? Long.MAX_VALUE : ids[slot];
  }

  /**
   * Returns the last id before {@code jobId} whose scope may overlap {@code scope}, or else the one
   * before {@code maxSkippedCount} others.
   */
  @Nullable Long findPreviousOverlap(long jobId, RowScope scope, int maxSkippedCount) {
    int slot = findSlotAfter(jobId - 1);
    for (int skippedCount = 0; (slot = usedSlots.previousSetBit(slot - 1)) >= 0; skippedCount++) {
      if (skippedCount == maxSkippedCount || requireNonNull(scopes[slot]).mayOverlap(scope)) {
        return ids[slot];
      }
    }
    return null;
  }

  /** Returns the ids above {@code afterId}, in order. The map must not change meanwhile. */
  LongStream streamIds(long afterId) {
    return streamSlots(afterId).mapToLong(slot -> ids[slot]);
  }

  void visitScopes(long afterId, BiConsumer<Long, RowScope> visitor) {
    streamSlots(afterId).forEach(slot -> visitor.accept(ids[slot], requireNonNull(scopes[slot])));
  }

  private IntStream streamSlots(long afterId) {
    return IntStream.iterate(
        usedSlots.nextSetBit(findSlotAfter(afterId)),
        slot -> slot >= 0,
        slot -> usedSlots.nextSetBit(slot + 1));
  }
}
